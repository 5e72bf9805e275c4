package io.leeway.coordinator.load;

/**
 * Makes a wave of new servers wait for {@link SpareTime}, so that the queries of the other servers
 * stay in time. A fleet's ordinary turnover never waits, and neither does a cluster that has no
 * queries yet.
 */
public final class EnrolmentPacer {
  /** So few of one zone are ordinary turnover. */
  private static final int FEW_SERVERS = 10;

  /** A wave may begin as a trickle, so only this much turnover passes freely at each beat. */
  private static final int TURNOVER_AT_EACH_BEAT = 40;

  /** In a large fleet, so does one in so many of this coordinator's share. That is 7% a minute. */
  private static final int SERVERS_PER_TURNOVER = 500;

  private final SpareTime spare;
  private boolean hasQueries;
  private int turnoverLeft = TURNOVER_AT_EACH_BEAT;
  private boolean hasAdmittedAWave;

  EnrolmentPacer(SpareTime spare) {
    this.spare = spare;
  }

  /** Begins a beat, given how many servers the fleet has for each coordinator. */
  void onBeat(boolean hasQueries, int servers) {
    this.hasQueries = hasQueries;
    turnoverLeft = Math.max(TURNOVER_AT_EACH_BEAT, servers / SERVERS_PER_TURNOVER);
    hasAdmittedAWave = false;
  }

  /** Returns whether some servers of one zone may enrol now, beside those on their way. */
  public boolean admit(int servers, int onTheirWay) {
    if (servers <= FEW_SERVERS && servers <= turnoverLeft) {
      turnoverLeft -= servers;
      return true;
    } else if (!hasAdmittedAWave) {
      // One zone passes at each beat whatever the time, so that a wave always ends.
      hasAdmittedAWave = true;
      return true;
    }
    // A zone's cost shows only once it has been applied, so the next waits for that.
    return !hasQueries || (onTheirWay <= FEW_SERVERS && spare.isLeft());
  }
}
