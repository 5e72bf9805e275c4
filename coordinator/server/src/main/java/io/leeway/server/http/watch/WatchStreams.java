package io.leeway.server.http.watch;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.http.request.ApiException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The open streams, indexed by query. An event that nobody watches is not even encoded. */
public final class WatchStreams implements AnswerListener {
  private static final int MAX_STREAMS = 10_000;

  /** Each may cost an entry here and one in its stream: about 200 bytes in all. */
  static final int MAX_SUBSCRIPTIONS = 500_000;

  private record Subscription(String owner, Set<String> queries) {}

  private record Shared(Answer answer, Event event) {}

  /** Oldest first. */
  private final Map<WatchStream, Subscription> subscriptions = new LinkedHashMap<>();

  /** The coordinator's thread reads its keys, and whether the next is empty. */
  private final Map<String, List<WatchStream>> byQuery = new ConcurrentHashMap<>();

  private final List<WatchStream> watchingAll = new CopyOnWriteArrayList<>();

  /**
   * The named queries that exist. The coordinator's thread reads it, so ids of queries that do not
   * exist are left out.
   */
  private final Set<String> answered = ConcurrentHashMap.newKeySet();

  /** The latest answer of each watched query, so that a stream that opens encodes none again. */
  private final Map<String, Shared> latest = new HashMap<>();

  private final Set<WatchStream> unflushed = new HashSet<>();
  private int namedQueries;
  private int queryCount;
  private final Executor loop;
  private boolean isFlushQueued;

  public WatchStreams(Executor loop) {
    this.loop = loop;
  }

  /** Adds a stream. No queries means all. If there is no room, an owner with more may lose some. */
  void add(String owner, WatchStream stream, Set<String> queries) {
    while (subscriptions.size() >= MAX_STREAMS) {
      makeRoom(owner, queries, any -> 1);
    }
    while (watched() + sizeOf(queries) > MAX_SUBSCRIPTIONS) {
      makeRoom(owner, queries, this::sizeOf);
    }
    namedQueries += queries.size();
    subscriptions.put(stream, new Subscription(owner, queries));
    if (queries.isEmpty()) {
      watchingAll.add(stream);
    }
    queries.forEach(query -> byQuery.computeIfAbsent(query, q -> new ArrayList<>(1)).add(stream));
  }

  void remove(WatchStream stream) {
    Subscription removed = subscriptions.remove(stream);
    Set<String> queries = removed == null ? Set.of() : removed.queries();
    namedQueries -= queries.size();
    watchingAll.remove(stream);
    for (String query : queries) {
      byQuery.computeIfPresent(
          query, (q, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
      if (!byQuery.containsKey(query)) {
        answered.remove(query);
      }
    }
    if (subscriptions.isEmpty()) {
      latest.clear();
    }
  }

  /** A watch of all queries grows with their number, so not every watch may still fit. */
  void setQueryCount(int count) {
    queryCount = count;
    while (watched() > MAX_SUBSCRIPTIONS) {
      closeNewestOf(largestOf(sharesBy(this::sizeOf)).getKey());
    }
  }

  /** Returns the event that all streams share for an answer of a query that is watched. */
  @SuppressWarnings("ReferenceEquality")
  Event eventOf(Answer answer) {
    Shared shared = latest.get(answer.query());
    if (shared == null || shared.answer() != answer) {
      shared = new Shared(answer, Event.answer(answer));
      latest.put(answer.query(), shared);
    }
    return shared.event();
  }

  public int count() {
    return subscriptions.size();
  }

  public void closeAll() {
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
    return answered.stream();
  }

  /** Any thread may ask. */
  @Override
  public boolean isWatched(String query) {
    return !watchingAll.isEmpty() || byQuery.containsKey(query);
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      List<WatchStream> watchers = watchersOf(answer.query());
      if (!watchers.isEmpty()) {
        offerState(watchers, answer.query(), eventOf(answer));
      } else {
        latest.remove(answer.query());
      }
      if (byQuery.containsKey(answer.query())) {
        answered.add(answer.query());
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
  public void onEstimates(List<Estimate> estimates) {
    for (Estimate estimate : estimates) {
      List<WatchStream> watchers = watchersOf(estimate.query());
      if (!watchers.isEmpty()) {
        Event event = Event.estimate(estimate);
        watchers.forEach(
            stream -> stream.offerEstimate(estimate.query(), estimate.labels(), event));
        unflushed.addAll(watchers);
      }
    }
    flush();
  }

  @Override
  public void onDeleted(String query) {
    latest.remove(query);
    answered.remove(query);
    List<WatchStream> watchers = watchersOf(query);
    if (!watchers.isEmpty()) {
      offerState(watchers, query, Event.deleted(query));
      flush();
    }
  }

  /**
   * Closes the newest stream of the owner that has most, if that is more than this one asks for.
   */
  private void makeRoom(String owner, Set<String> queries, ToLongFunction<Set<String>> cost) {
    Map<String, Long> shares = sharesBy(cost);
    long wanted = shares.merge(owner, cost.applyAsLong(queries), Long::sum);
    Map.Entry<String, Long> largest = largestOf(shares);
    if (largest.getValue() <= wanted) {
      throw ApiException.unavailable("this coordinator serves as many watches as it can");
    }
    closeNewestOf(largest.getKey());
  }

  private Map<String, Long> sharesBy(ToLongFunction<Set<String>> cost) {
    Map<String, Long> shares = new HashMap<>();
    subscriptions
        .values()
        .forEach(one -> shares.merge(one.owner(), cost.applyAsLong(one.queries()), Long::sum));
    return shares;
  }

  private static Map.Entry<String, Long> largestOf(Map<String, Long> shares) {
    return Collections.max(shares.entrySet(), Map.Entry.comparingByValue());
  }

  private void closeNewestOf(String owner) {
    WatchStream newest =
        subscriptions.entrySet().stream()
            .filter(one -> one.getValue().owner().equals(owner))
            .reduce((older, newer) -> newer)
            .orElseThrow()
            .getKey();
    remove(newest);
    newest.close();
  }

  private long sizeOf(Set<String> queries) {
    return queries.isEmpty() ? queryCount : queries.size();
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

  /** Writes after the news that is already queued, since a write costs more than its events. */
  private void flush() {
    if (!isFlushQueued && !unflushed.isEmpty()) {
      isFlushQueued = true;
      loop.execute(this::flushNow);
    }
  }

  private void flushNow() {
    isFlushQueued = false;
    // A token's turns may run out, and it must not always be the same streams that go without.
    unflushed.stream()
        .sorted(Comparator.comparingLong(WatchStream::writtenAtUs))
        .forEach(WatchStream::flush);
    unflushed.clear();
  }
}
