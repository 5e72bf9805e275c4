package io.leeway.coordinator.terms;

/**
 * How much more than a sum's allowed width can be given out as slack. A group that is reported at a
 * beat is exact then, and uses none of its slack. Over many zones the share that is used varies
 * little, so the rest can be given out again. When that goes wrong, a probe mends the answer.
 */
final class Overbooking {
  private static final double MEMORY_BEATS = 8;

  /** The room that is left, in deviations of the share that is used. */
  private static final double DEVIATIONS = 2.5;

  private static final double LARGEST_FACTOR = 2;

  private double meanUse = 1;
  private double varianceOfUse;

  /** Takes in the share of the slack given out that one beat's answer used. */
  void observe(double use) {
    double difference = Math.min(1, use) - meanUse;
    meanUse += difference / MEMORY_BEATS;
    // Only a rise can make an answer too wide, so the variance is taken from the rises alone.
    double rise = Math.max(0, difference);
    varianceOfUse += (2 * rise * rise - varianceOfUse) / MEMORY_BEATS;
  }

  /** For a sum over so many zones; at least 1. */
  double factor(int zones) {
    double use = Math.max(1 / LARGEST_FACTOR, meanUse);
    // Even if recent beats were alike, each zone's group is either reported or not.
    double variance = Math.max(varianceOfUse, use * (1 - use) / zones);
    return Math.max(1, 1 / (use + DEVIATIONS * Math.sqrt(variance)));
  }
}
