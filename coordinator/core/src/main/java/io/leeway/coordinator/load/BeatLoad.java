package io.leeway.coordinator.load;

import io.leeway.coordinator.frame.LoadReport;
import java.util.Locale;

/**
 * What one beat cost a coordinator.
 *
 * @param busyShare the share of the whole beat for which its busiest thread had work
 * @param answeringShare the work that came before its answers, as a share of the time that they
 *     have until the previous ones expire; it may exceed 1
 * @param timelyShare the share of the answers that came within that time; zero if most never came
 */
record BeatLoad(double busyShare, double answeringShare, double timelyShare) {
  /** A beat counts as answered once this share of its answers has been given. */
  static final double MOST = 0.9;

  private static final double SATURATED_SHARE = 0.95;

  boolean isLate() {
    return timelyShare < MOST;
  }

  /** Returns the share of the scarcer of the two times. */
  double share() {
    return Math.max(busyShare, answeringShare);
  }

  int headroomPercent() {
    return (int) Math.max(0, Math.round(100 * (1 - share())));
  }

  /** Returns whether the answers were late for lack of time here, and not for a wait on others. */
  boolean isOverloaded() {
    return isLate() && headroomPercent() < LoadReport.STRAINED_PERCENT;
  }

  /** Returns whether it never rested, so that the shares do not show how much work there is. */
  boolean isSaturated() {
    return busyShare > SATURATED_SHARE;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "this beat was %.0f%% busy, its answers took %.0f%% of their time, and %.0f%% were in time",
        100 * busyShare,
        100 * answeringShare,
        100 * timelyShare);
  }
}
