package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answers that clients held over time: each answer stands until the next one arrives. */
final class HeldAnswers {
  /** How long after its timestamp a bounded answer is of use. */
  private static final long FRESH_US = 3_000_000;

  /** How long a new query or a new bound may take before it counts against the system. */
  private static final long SETTLING_US = 5_000_000;

  private static final Span NO_TIME = new Span(0, 0);

  private HeldAnswers() {}

  private record HeldAnswer(ReceivedAnswer answer, Span held) {
    Span fresh() {
      return held.within(new Span(0, answer.timestampUs() + FRESH_US));
    }
  }

  /** The share of the time in these windows for which clients held a fresh bounded answer. */
  static @Nullable Double boundedShare(Collection<QueryHistory> queries, List<Span> windows) {
    return share(Quality.BOUNDED, queries, query -> windows);
  }

  /** The same for answers of any quality, and windows that differ from query to query. */
  static @Nullable Double share(
      Quality quality,
      Collection<QueryHistory> queries,
      Function<QueryHistory, List<Span>> windows) {
    double heldUs = 0;
    double owedUs = 0;
    for (QueryHistory query : queries) {
      List<Span> owed =
          windows.apply(query).stream()
              .flatMap(w -> w.without(excused(query, query.firstAckUs())).stream())
              .toList();
      for (List<ReceivedAnswer> stream : query.streams()) {
        List<HeldAnswer> good =
            heldAnswers(stream).stream().filter(b -> quality.isMetBy(query, b.answer())).toList();
        for (Span span : owed) {
          owedUs += span.lengthUs();
          heldUs += good.stream().mapToLong(b -> b.fresh().within(span).lengthUs()).sum();
        }
      }
    }
    return owedUs == 0 ? null : heldUs / owedUs;
  }

  /**
   * Returns how long the clients of a query were owed an answer in each second of the window, and
   * how long they held a fresh one of this quality. A query that was refused is owed answers too.
   */
  static TimeShares bySecond(Quality quality, QueryHistory query, Span window) {
    long putUs = query.firstAckUs() == Span.NEVER ? query.puts.get(0).sentUs() : query.firstAckUs();

    TimeShares shares = new TimeShares(window);
    for (Span owed : window.without(excused(query, putUs))) {
      for (List<ReceivedAnswer> stream : query.streams()) {
        shares.owe(owed);
        heldAnswers(stream).stream()
            .filter(
                held ->
                    held.fresh().within(owed).lengthUs() > 0
                        && quality.isMetBy(query, held.answer()))
            .forEach(held -> shares.hold(held.fresh().within(owed)));
      }
    }
    return shares;
  }

  /** How far into the window 99% of the clients first held an answer that was not bounded. */
  static @Nullable Double secondsUntilFlagged(Collection<QueryHistory> queries, Span window) {
    return secondsUntilMost(
        queries, window, (query, b) -> b.answer().bounded() ? NO_TIME : b.held());
  }

  /**
   * How far into the window 99% first held a fresh answer of a quality, stamped after an instant.
   */
  static @Nullable Double secondsUntil(
      Quality quality, Collection<QueryHistory> queries, Span window, long stampedAfterUs) {
    return secondsUntilMost(
        queries,
        window,
        (query, b) ->
            b.answer().timestampUs() > stampedAfterUs && quality.isMetBy(query, b.answer())
                ? b.fresh()
                : NO_TIME);
  }

  /**
   * Each client owes 99 points while it watches, and earns 100 while it meets the condition. So 99%
   * meet it whenever somebody earns and the balance is not negative.
   */
  private static @Nullable Double secondsUntilMost(
      Collection<QueryHistory> queries,
      Span window,
      BiFunction<QueryHistory, HeldAnswer, Span> meeting) {
    TreeMap<Long, Integer> changes = new TreeMap<>();
    long lastWatchedUs = window.fromUs();
    for (QueryHistory query : queries) {
      Span watched = window.within(new Span(0, query.closedUs()));
      lastWatchedUs = Math.max(lastWatchedUs, watched.untilUs());
      for (List<ReceivedAnswer> stream : query.streams()) {
        credit(changes, watched, -99);
        heldAnswers(stream)
            .forEach(b -> credit(changes, meeting.apply(query, b).within(watched), 100));
      }
    }
    long balance = 0;
    for (Map.Entry<Long, Integer> change : changes.headMap(lastWatchedUs).entrySet()) {
      balance += change.getValue();
      if (balance >= 0) {
        return (change.getKey() - window.fromUs()) / 1e6;
      }
    }
    return null;
  }

  private static void credit(Map<Long, Integer> changes, Span span, int points) {
    if (span.lengthUs() > 0) {
      changes.merge(span.fromUs(), points, Integer::sum);
      changes.merge(span.untilUs(), -points, Integer::sum);
    }
  }

  /** From when a new query owes bounded answers. */
  static long settledUs(QueryHistory query) {
    return query.firstAckUs() + query.question.windowUs() + SETTLING_US;
  }

  /** When no bounded answer is owed: before a bound has settled, and after the query's end. */
  private static List<Span> excused(QueryHistory query, long putUs) {
    List<Span> excused = new ArrayList<>();
    excused.add(new Span(0, putUs + query.question.windowUs() + SETTLING_US));
    excused.add(new Span(query.closedUs(), Span.NEVER));
    for (Request<?> put : query.puts.subList(1, query.puts.size())) {
      excused.add(
          new Span(put.sentUs(), (put.acked() ? put.ackedUs() : put.sentUs()) + SETTLING_US));
    }
    return excused;
  }

  private static List<HeldAnswer> heldAnswers(List<ReceivedAnswer> stream) {
    List<HeldAnswer> heldAnswers = new ArrayList<>();
    for (int i = 0; i < stream.size(); i++) {
      long untilUs = i + 1 < stream.size() ? stream.get(i + 1).receivedUs() : Span.NEVER;
      heldAnswers.add(new HeldAnswer(stream.get(i), new Span(stream.get(i).receivedUs(), untilUs)));
    }
    return heldAnswers;
  }
}
