package io.leeway.server.http;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Audience;
import io.leeway.core.answer.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The open streams, indexed by query. News that nobody watches is not even encoded. */
final class WatchStreams implements Audience {
  private static final int MAX_STREAMS = 10_000;

  /** Each may cost an entry here and one in its stream: about 200 bytes in all. */
  static final int MAX_SUBSCRIPTIONS = 500_000;

  private final Map<WatchStream, Set<String>> subscriptions = new HashMap<>();

  /** Its keys are read on the coordinator's thread too. */
  private final Map<String, List<WatchStream>> byQuery = new ConcurrentHashMap<>();

  private final List<WatchStream> watchingAll = new ArrayList<>();
  private final Set<WatchStream> unflushed = new HashSet<>();
  private int namedQueries;
  private int queryCount;

  /** Adds a stream. No queries means all. */
  void add(WatchStream stream, Set<String> queries) {
    int wanted = queries.isEmpty() ? queryCount : queries.size();
    if (subscriptions.size() >= MAX_STREAMS || watched() + wanted > MAX_SUBSCRIPTIONS) {
      throw ApiException.unavailable("this coordinator serves as many watches as it can");
    }
    namedQueries += queries.size();
    subscriptions.put(stream, queries);
    if (queries.isEmpty()) {
      watchingAll.add(stream);
    }
    queries.forEach(query -> byQuery.computeIfAbsent(query, q -> new ArrayList<>(1)).add(stream));
  }

  void remove(WatchStream stream) {
    Set<String> queries = Objects.requireNonNullElse(subscriptions.remove(stream), Set.of());
    namedQueries -= queries.size();
    watchingAll.remove(stream);
    for (String query : queries) {
      byQuery.computeIfPresent(
          query, (q, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
    }
  }

  /** A watch of all queries grows with their number, so the newest may no longer fit. */
  void setQueryCount(int count) {
    queryCount = count;
    while (watched() > MAX_SUBSCRIPTIONS) {
      WatchStream newest = watchingAll.get(watchingAll.size() - 1);
      remove(newest);
      newest.close();
    }
  }

  int count() {
    return subscriptions.size();
  }

  void closeAll() {
    List.copyOf(subscriptions.keySet()).forEach(WatchStream::close);
  }

  void onHeartbeat(Event heartbeat) {
    subscriptions.keySet().forEach(stream -> stream.offerHeartbeat(heartbeat));
    unflushed.addAll(subscriptions.keySet());
    flush();
  }

  /** Any thread may ask. A watch of all queries favours none. */
  @Override
  public Stream<String> watchedQueries() {
    return byQuery.keySet().stream();
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      List<WatchStream> watchers = watchersOf(answer.query());
      if (!watchers.isEmpty()) {
        offerState(watchers, answer.query(), Event.answer(answer));
      }
    }
    flush();
  }

  @Override
  public void onNotice(Notice notice) {
    List<WatchStream> watchers = watchersOf(notice.query());
    if (!watchers.isEmpty()) {
      Event event = Event.notice(notice);
      watchers.forEach(stream -> stream.offerNotice(event));
      unflushed.addAll(watchers);
      flush();
    }
  }

  @Override
  public void onDeleted(String query) {
    List<WatchStream> watchers = watchersOf(query);
    if (!watchers.isEmpty()) {
      offerState(watchers, query, Event.deleted(query));
      flush();
    }
  }

  private long watched() {
    return namedQueries + (long) watchingAll.size() * queryCount;
  }

  /** A copy, because an offer can close a stream and so remove it. */
  private List<WatchStream> watchersOf(String query) {
    List<WatchStream> named = byQuery.getOrDefault(query, List.of());
    if (watchingAll.isEmpty()) {
      return List.copyOf(named);
    }
    List<WatchStream> watchers = new ArrayList<>(watchingAll);
    watchers.addAll(named);
    return watchers;
  }

  private void offerState(List<WatchStream> watchers, String query, Event event) {
    watchers.forEach(stream -> stream.offerState(query, event));
    unflushed.addAll(watchers);
  }

  private void flush() {
    unflushed.forEach(WatchStream::flush);
    unflushed.clear();
  }
}
