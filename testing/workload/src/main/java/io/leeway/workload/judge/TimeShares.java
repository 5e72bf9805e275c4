package io.leeway.workload.judge;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each second of a window, how long clients were owed an answer, and how long they held one.
 */
final class TimeShares {
  private static final long SECOND_US = 1_000_000;

  private final Span window;
  private final long[] owedUs;
  private final long[] heldUs;

  TimeShares(Span window) {
    this.window = window;
    this.owedUs = new long[(int) ((window.lengthUs() + SECOND_US - 1) / SECOND_US)];
    this.heldUs = new long[owedUs.length];
  }

  void owe(Span span) {
    spread(span, owedUs);
  }

  void hold(Span span) {
    spread(span, heldUs);
  }

  /** Adds the times of another, which must have the same window. */
  void add(TimeShares other) {
    Arrays.setAll(owedUs, second -> owedUs[second] + other.owedUs[second]);
    Arrays.setAll(heldUs, second -> heldUs[second] + other.heldUs[second]);
  }

  /** Returns the share of the owed time that was held, or null if none was owed. */
  @Nullable Double whole() {
    return worst(owedUs.length);
  }

  /** Returns the same share over several windows. */
  static @Nullable Double together(List<TimeShares> windows) {
    double owed = windows.stream().flatMapToLong(it -> Arrays.stream(it.owedUs)).sum();
    double held = windows.stream().flatMapToLong(it -> Arrays.stream(it.heldUs)).sum();
    return owed == 0 ? null : held / owed;
  }

  /** Returns the least such share of any so many seconds in a row. */
  @Nullable Double worst(int seconds) {
    int length = Math.min(seconds, owedUs.length);
    Double worst = null;
    for (int first = 0; first + length <= owedUs.length; first++) {
      double owed = Arrays.stream(owedUs, first, first + length).sum();
      double held = Arrays.stream(heldUs, first, first + length).sum();
      if (owed > 0 && (worst == null || held / owed < worst)) {
        worst = held / owed;
      }
    }
    return worst;
  }

  /** The span must lie within the window. */
  private void spread(Span span, long[] bySecond) {
    for (long atUs = span.fromUs(); atUs < span.untilUs(); ) {
      int second = (int) ((atUs - window.fromUs()) / SECOND_US);
      long nextUs = Math.min(span.untilUs(), window.fromUs() + (second + 1) * SECOND_US);
      bySecond[second] += nextUs - atUs;
      atUs = nextUs;
    }
  }
}
