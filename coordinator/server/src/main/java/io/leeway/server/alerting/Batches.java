package io.leeway.server.alerting;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Divides alerts among requests, so that no query's pages can hold up another's. */
final class Batches {
  static final int MAX_ALERTS = 200;

  /** A character takes at most six bytes, so a request stays within nginx's default of 1 MB. */
  private static final int MAX_CHARACTERS = 160_000;

  /** Slow templates must leave time to post a request while its rows are current. */
  private static final Duration MAX_TIME_TO_FILL_IN = Duration.ofMillis(250);

  private Batches() {}

  /** Returns the first item of each query, then the second of each, and so on. */
  static <T> List<T> inTurns(List<T> all, Function<T, String> queryOf) {
    Map<String, Integer> counts = new HashMap<>();
    Map<Integer, List<T>> byTurn = new TreeMap<>();
    for (T item : all) {
      int turn = counts.merge(queryOf.apply(item), 1, Integer::sum);
      byTurn.computeIfAbsent(turn, first -> new ArrayList<>()).add(item);
    }
    return byTurn.values().stream().flatMap(List::stream).toList();
  }

  /** Returns as many of the first alerts as make one request, and at least one, filled in. */
  static List<AlertmanagerAlert> firstOf(List<AlertmanagerAlert> alerts) {
    List<AlertmanagerAlert> batch = new ArrayList<>();
    long fromNs = System.nanoTime();
    int characters = 0;
    for (AlertmanagerAlert alert : alerts.subList(0, Math.min(alerts.size(), MAX_ALERTS))) {
      AlertmanagerAlert filled = alert.filledIn();
      characters += (filled.link() + filled.labels() + filled.annotations()).length();
      boolean isFull =
          characters > MAX_CHARACTERS || System.nanoTime() - fromNs > MAX_TIME_TO_FILL_IN.toNanos();
      if (isFull && !batch.isEmpty()) {
        break;
      }
      batch.add(filled);
    }
    return batch;
  }
}
