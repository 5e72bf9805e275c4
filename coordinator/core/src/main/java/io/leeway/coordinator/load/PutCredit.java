package io.leeway.coordinator.load;

/**
 * A token bucket of time for puts, at whatever point of a beat they come.
 *
 * <p>Over long links a put is applied most of a beat after it was admitted, so it cannot be aimed
 * at the time in which the coordinators are idle. Puts therefore also have a steady share of all
 * time, which is small enough to come out of the time for answers.
 */
final class PutCredit {
  /** The share is half of the headroom above this. */
  private static final int RESERVE_PERCENT = 20;

  private double share;
  private long depthUs;
  private long priceUs;
  private long creditUs;
  private long updatedAtUs;
  private long changes;

  /** Takes the cluster's headroom at the last beat, and what a put costs each coordinator. */
  void onBeat(int headroomPercent, long priceUs, long beatUs) {
    this.priceUs = priceUs;
    share = Math.max(0, headroomPercent - RESERVE_PERCENT) / 200.0;
    depthUs = (long) (share * beatUs);
  }

  /** Takes the count of all the changes of queries so far, whichever coordinator admitted them. */
  void update(long allChanges, long nowUs) {
    long earnedUs = (long) (share * (nowUs - updatedAtUs));
    long spentUs = (allChanges - changes) * priceUs;
    creditUs = Math.max(-depthUs, Math.min(depthUs, creditUs + earnedUs) - spentUs);
    updatedAtUs = nowUs;
    changes = allChanges;
  }

  boolean covers(int puts) {
    return creditUs > puts * priceUs;
  }
}
