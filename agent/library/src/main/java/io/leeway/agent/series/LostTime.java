package io.leeway.agent.series;

/**
 * The time before a store began, in which an earlier run may have read samples that it lacks.
 *
 * @param fromUs the last reading in its checkpoint, or the least long if it has none
 */
record LostTime(long fromUs, long untilUs) {
  boolean isReachedBy(long reachUs, long nowUs) {
    return reachUs > 0 && nowUs - untilUs < reachUs;
  }

  boolean isAtMost(long lengthUs) {
    return fromUs >= untilUs - lengthUs;
  }
}
