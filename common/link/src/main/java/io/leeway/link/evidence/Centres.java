package io.leeway.link.evidence;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.metric.Ticks;
import io.leeway.model.roster.Positions;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * What stands in for each value in pools. These are only guesses: a digest is true whatever they
 * are, as long as both ends of the link calculate the same ones.
 */
public final class Centres {
  /** Taken as a value's noise until its relay has seen it move. */
  private static final double ASSUMED_NOISE_SHARE = 0.02;

  // By metric and source, in ticks.
  private final long[][] centres;
  private final double[][] variances;

  Centres(int sources, int metrics) {
    this(new long[metrics][sources], new double[metrics][sources]);
  }

  private Centres(long[][] centres, double[][] variances) {
    this.centres = centres;
    this.variances = variances;
  }

  public long of(int source, int metric) {
    return centres[metric][source];
  }

  /** Of a value's move from one beat to the next. Zero if the value is unknown. */
  public double variance(int source, int metric) {
    return variances[metric][source];
  }

  Centres copy() {
    return new Centres(
        Arrays.stream(centres).map(long[]::clone).toArray(long[][]::new),
        Arrays.stream(variances).map(double[]::clone).toArray(double[][]::new));
  }

  public void scale(ScaleFactor factor) {
    long[] ofMetric = centres[factor.metric()];
    Arrays.setAll(ofMetric, source -> rounded(ofMetric[source] * (double) factor.factor()));
  }

  public void set(Update update) {
    for (int metric = 0; metric < centres.length; metric++) {
      Sample sample = update.samples().get(metric);
      centres[metric][update.position()] = sample == null ? 0 : Ticks.clamp(sample.centre());
      variances[metric][update.position()] = sample == null ? 0 : varianceOf(sample);
    }
  }

  /**
   * Shares a move of a group's sum among some of its members, in proportion to their variances. For
   * independent values, that is the most likely split.
   */
  public void shift(SourceSet group, long ticks, IntPredicate movable) {
    int metric = group.metric();
    Positions members = group.sources().where(movable);
    double total = 0;
    for (int i = 0; i < members.size(); i++) {
      total += variances[metric][members.get(i)];
    }
    for (int i = 0; i < members.size(); i++) {
      int source = members.get(i);
      double share = variances[metric][source] / Math.max(1, total);
      centres[metric][source] = rounded(centres[metric][source] + ticks * share);
    }
  }

  /** Scales the members' variances so that they add up to that of the group, if it is known. */
  void setNoise(SourceSet group, float noise) {
    double[] ofMetric = variances[group.metric()];
    double total = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      total += ofMetric[group.sources().get(i)];
    }
    double factor = (double) noise * noise / total;
    if (!Double.isFinite(factor)) {
      return;
    }
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      ofMetric[source] = ofMetric[source] == 0 ? 0 : Math.max(1, ofMetric[source] * factor);
    }
  }

  private static double varianceOf(Sample sample) {
    double noise =
        Float.isFinite(sample.noise()) ? sample.noise() : ASSUMED_NOISE_SHARE * sample.centre();
    return Math.max(1, noise * noise);
  }

  private static long rounded(double ticks) {
    return Ticks.clamp(Math.round(ticks));
  }
}
