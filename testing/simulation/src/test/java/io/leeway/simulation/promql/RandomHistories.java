package io.leeway.simulation.promql;

import io.leeway.simulation.promql.RandomFleet.Series;
import io.leeway.simulation.trial.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The series of one server that move, as its page shows them at each second. */
final class RandomHistories {
  static final int SECONDS = 240;

  /** The first second at which answers are compared. Every window has filled by then. */
  static final int FIRST_COMPARED = 143;

  /** Answers are compared this many seconds apart, which is ten beats. */
  static final int COMPARED_EVERY = 18;

  private static final List<String> EDGES = List.of("0.1", "0.5", "2.0", "8.0", "+Inf");

  private final SeededRandom random;
  private final List<List<Series>> pages =
      IntStream.range(0, SECONDS).<List<Series>>mapToObj(second -> new ArrayList<>()).toList();

  /**
   * Prometheus 2 and 3 extend a partial window differently if a counter's first value is about one
   * step, and Leeway follows 3. So the busy counters of histories that are read early start higher.
   */
  private final double headStart;

  private RandomHistories(SeededRandom random, boolean areReadEarly) {
    this.random = random;
    this.headStart = areReadEarly ? 400 : 0;
  }

  /** In an outage every call has the code x. Otherwise each code may be idle by chance. */
  static List<List<Series>> of(SeededRandom random, boolean isOutage, boolean areReadEarly) {
    RandomHistories histories = new RandomHistories(random, areReadEarly);
    for (String code : List.of("x", "y")) {
      int busiest = random.of(0.2) || (isOutage && code.equals("y")) ? 0 : 50;
      histories.addCounter("calls_total", code, 0, second -> random.count(0, busiest));
      int born = random.of(0.5) ? 0 : histories.secondOfChange();
      histories.addCounter("rare_total", code, born, second -> random.of(0.01) ? 1 : 0);
      histories.addGauges(code);
    }
    histories.addHistogram();
    return histories.pages;
  }

  /** Returns the seconds before the first by which every window has filled, or those from it on. */
  static IntStream comparedSeconds(boolean areEarly) {
    return IntStream.iterate(
            FIRST_COMPARED % COMPARED_EVERY, it -> it < SECONDS, it -> it + COMPARED_EVERY)
        .filter(second -> (second < FIRST_COMPARED) == areEarly);
  }

  /** A series with one sample has no rate in Prometheus, so none is compared as it appears. */
  private int secondOfChange() {
    return COMPARED_EVERY * random.count(3, 12) + random.count(1, 10);
  }

  /** Now and then a counter is reset, or slips back by one. It may appear above zero. */
  private void addCounter(String metric, String code, int born, IntToDoubleFunction rise) {
    double total = random.pick(List.of(0., 0., 1., 40 + headStart));
    for (int second = born; second < SECONDS; second++) {
      pages.get(second).add(new Series(metric, Map.of("code", code), total));
      double kept = random.of(0.001) ? random.pick(List.of(0., Math.max(0, total - 1))) : total;
      total = kept < total ? kept : total + rise.applyAsDouble(second);
    }
  }

  /** The level wanders, and the summary's quantile is NaN while it is idle and may go for good. */
  private void addGauges(String code) {
    double level = random.count(0, 10);
    boolean isIdle = random.of(0.3);
    int gone = random.of(0.7) ? SECONDS : secondOfChange();
    for (int second = 0; second < SECONDS; second++) {
      level += random.of(0.1) ? random.count(-2, 2) : 0;
      isIdle ^= random.of(0.005);
      pages.get(second).add(new Series("level", Map.of("code", code), level));
      if (second < gone) {
        pages.get(second).add(new Series("lag", Map.of("code", code), isIdle ? Double.NaN : level));
      }
    }
  }

  private void addHistogram() {
    double[] counts = new double[EDGES.size()];
    int slowest = random.count(1, EDGES.size() - 1);
    for (List<Series> page : pages) {
      double upToEdge = headStart;
      for (int edge = 0; edge < counts.length; edge++) {
        counts[edge] += edge <= slowest ? random.count(0, 256 >> (2 * edge)) : 0;
        upToEdge += counts[edge];
        page.add(new Series("took_bucket", Map.of("le", EDGES.get(edge)), upToEdge));
      }
    }
  }
}
