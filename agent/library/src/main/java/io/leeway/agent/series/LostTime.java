package io.leeway.agent.series;

/**
 * The time before a store began, in which an earlier run may have read samples that it lacks.
 *
 * @param fromUs the last reading of a run that stopped cleanly, or else the least long
 * @param isOfNewServer whether the roster lacked the server's id, so that there was no earlier run
 */
public record LostTime(long fromUs, long untilUs, boolean isOfNewServer) {
  public boolean isReachedBy(long reachUs, long nowUs) {
    return reachUs > 0 && nowUs - untilUs < reachUs;
  }

  /** Returns whether an earlier run may have had metrics that no checkpoint names. */
  public boolean mayHideAnyMetric() {
    return fromUs == Long.MIN_VALUE && !isOfNewServer;
  }

  public boolean isAtMost(long lengthUs) {
    return fromUs >= untilUs - lengthUs;
  }
}
