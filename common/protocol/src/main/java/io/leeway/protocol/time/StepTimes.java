package io.leeway.protocol.time;

/** The waits of keeping steps. A wrong one costs only a window's being unknown for a while. */
public final class StepTimes {
  /** Windows are folded this often, so a step that comes by its beat's deadline is in the next. */
  public static final long TICK_US = 250_000;

  /** A step that has not come this long after its time is asked for. */
  public static final long OVERDUE_US = 1_000_000;

  /** Windows are folded for instants this far ahead, in case the next tick is late. */
  public static final long FOLDED_AHEAD_US = 2_000_000;

  /** A peer's reply may wait for its disk, which gives up sooner than this. */
  public static final long REPLY_US = 10_000_000;

  /** Steps that some keeper could not tell of are looked for again this often. */
  public static final long RETRY_US = 5_000_000;

  /** The keys that there is room for are chosen again this often. */
  public static final long REVIEW_US = 10_000_000;

  /** A thread forgets the value of a window that it has not read for this long. */
  public static final long UNREAD_US = 60_000_000;

  /** A cut is noticed within this time, and answers are whole again this long after it. */
  public static final long AROUND_A_CUT_US = 6_000_000;

  /** Agents have a record from which they give whole values at once, if the warm-up is so short. */
  public static final long FILLED_AT_ONCE_US = 15 * 60_000_000L + AnswerTimes.FIRST_REPORTS_US;

  public static final long DAY_US = 86_400_000_000L;

  /**
   * A backup lacks its last steps for up to this long, and keepers start as long after a restore.
   */
  public static final long AROUND_BACKUP_US = 15_000_000;

  private StepTimes() {}
}
