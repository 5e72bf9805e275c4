package io.leeway.simulation.trial;

import io.leeway.protocol.time.Timetable;

/**
 * How far apart a trial's hosts are, and the lease that it starts with.
 *
 * @param longestRoundTripUs zero if the trial has no {@link Geography}
 */
record Scale(long longestRoundTripUs, Timetable timetable) {
  private static final double FAR_SHARE = 0.25;

  /** Few, since such a trial takes as many times longer to run as its lease is. */
  private static final double LONG_LEASE_SHARE = 0.05;

  static Scale draw(SeededRandom random) {
    long roundTripUs = drawUpTo(random, 100_000, Timetable.LONGEST_ROUND_TRIP_US);
    long leaseUs = drawUpTo(random, Timetable.SHORTEST_LEASE_US, Timetable.LONGEST_LEASE_US);
    return new Scale(
        random.of(FAR_SHARE) ? roundTripUs : 0,
        random.of(LONG_LEASE_SHARE) ? new Timetable(leaseUs) : Timetable.DEFAULT);
  }

  boolean isFar() {
    return longestRoundTripUs > 0;
  }

  boolean hasLongLease() {
    return !timetable.equals(Timetable.DEFAULT);
  }

  private static long drawUpTo(SeededRandom random, long leastUs, long mostUs) {
    return random.of(0.3) ? mostUs : random.spreadUs(leastUs, mostUs);
  }
}
