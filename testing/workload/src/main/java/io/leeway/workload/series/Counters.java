package io.leeway.workload.series;

import java.util.List;
import java.util.SplittableRandom;

/** Counters of events that come at random. Each is absent until it has counted something. */
final class Counters extends Family {
  /** Below this many events a step, the normal distribution is no model of their number. */
  private static final double FEW_EVENTS = 1;

  /** Far more than one step adds to a counter that is small, so every reset shows as a fall. */
  private static final int LEAST_EVENTS_BEFORE_RESET = 1_000;

  /**
   * One counter.
   *
   * @param usual its events in a step
   * @param troubled the same while the server is troubled
   * @param fromStep when it begins to count, if that is not long before the run
   * @param untilStep when it is removed
   */
  record Counter(LabelSet labels, double usual, double troubled, int fromStep, int untilStep) {
    Counter(LabelSet labels, double usual, double troubled) {
      this(labels, usual, troubled, 0, Integer.MAX_VALUE);
    }
  }

  private final double[] usual;
  private final double[] troubled;
  private final int[] fromSteps;
  private final int[] untilSteps;
  private final double eachEvent;

  /** For a classic histogram its number of buckets, and otherwise 1. */
  private final int cumulativeRun;

  /**
   * If only the last counter takes surges, this is what all count in a usual step. Otherwise it is
   * 0.
   */
  private double usualOfAll;

  Counters(MetricName metric, List<Counter> counters, double eachEvent, int cumulativeRun) {
    super(metric, counters.stream().map(Counter::labels).toList());
    this.usual = counters.stream().mapToDouble(Counter::usual).toArray();
    this.troubled = counters.stream().mapToDouble(Counter::troubled).toArray();
    this.fromSteps = counters.stream().mapToInt(Counter::fromStep).toArray();
    this.untilSteps = counters.stream().mapToInt(Counter::untilStep).toArray();
    this.eachEvent = eachEvent;
    this.cumulativeRun = cumulativeRun;
  }

  /** Gives the counters the values that they have after so many usual steps. */
  Counters aged(double steps) {
    double events = 0;
    for (int i = 0; i < values.length; i++) {
      double own = fromSteps[i] > 0 ? 0 : Math.floor(usual[i] * steps);
      events = i % cumulativeRun == 0 ? own : events + own;
      values[i] = events > 0 ? events * eachEvent : nothingCounted();
    }
    return this;
  }

  /**
   * Has the last counter count a whole surge, and nothing else. Otherwise each counts its share.
   */
  Counters withSurgesInTheLast(double usualEvents) {
    usualOfAll = usualEvents;
    return this;
  }

  /** For a server that is to restart. A reset to no less than the last value cannot be seen. */
  void makeResetsVisible() {
    for (int i = 0; i < values.length - (usualOfAll == 0 ? 0 : 1); i++) {
      fromSteps[i] = 0;
      values[i] = (Double.isNaN(values[i]) ? 0 : values[i]) + LEAST_EVENTS_BEFORE_RESET * eachEvent;
    }
  }

  @Override
  void advance(Conditions conditions, SplittableRandom random) {

    double events = 0;
    for (int i = 0; i < values.length; i++) {
      double own = conditions.step() < fromSteps[i] ? 0 : draw(mean(i, conditions), random);
      events = i % cumulativeRun == 0 ? own : events + own;
      double before = conditions.restarts() ? nothingCounted() : values[i];
      if (conditions.step() >= untilSteps[i]) {
        values[i] = Double.NaN;
      } else if (Double.isNaN(before)) {
        values[i] = events > 0 ? events * eachEvent : Double.NaN;
      } else {
        values[i] = before + events * eachEvent;
      }
    }
  }

  private double mean(int counter, Conditions conditions) {
    double own = (conditions.troubled() ? troubled : usual)[counter];
    double surging = own;
    if (usualOfAll != 0) {
      surging = counter == values.length - 1 ? usualOfAll : 0;
    }
    return (own + surging * conditions.surge()) * conditions.load();
  }

  /** A classic histogram shows all its buckets from the start. */
  private double nothingCounted() {
    return cumulativeRun > 1 ? 0 : Double.NaN;
  }

  /** A whole number with about the mean and the variance of Poisson's distribution. */
  private static double draw(double mean, SplittableRandom random) {
    if (mean < FEW_EVENTS) {
      return random.nextDouble() < mean ? 1 : 0;
    }
    return Math.max(0, Math.rint(mean + Math.sqrt(mean) * noise(random)));
  }
}
