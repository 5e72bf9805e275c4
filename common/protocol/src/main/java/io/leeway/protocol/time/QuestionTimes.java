package io.leeway.protocol.time;

/** The waits of one-off questions. No promise depends on them. */
public final class QuestionTimes {
  /** A question that is repeated is answered for this long after it was last asked. */
  public static final long KEEP_US = 360_000_000;

  /** Questions are looked over this often, for those that have expired or lost their asker. */
  public static final long SWEEP_US = SharingTimes.KEEP_WATCHED_US / 2;

  /** By then agents have been given a new expression, and have read their inputs once more. */
  public static final long WARM_UP_US = 1_500_000;

  private static final long WAIT_FOR_ROOM_US = 10_000_000;

  private QuestionTimes() {}

  /** Returns how long a client is kept waiting for an answer. */
  public static long patienceUs(Timetable timetable) {
    return WAIT_FOR_ROOM_US + 4 * timetable.beatUs();
  }
}
