package io.leeway.coordinator.allocation;

import java.util.Locale;

/**
 * How a sum's width is shared among its cells. Answers are right either way, and only the traffic
 * differs.
 */
public enum Allocator {
  /** Width goes where it saves the most reports: to noisy cells, and away from quiet ones. */
  PRICED,
  /** Every cell has an equal share. It is kept to show what reallocation saves. */
  EQUAL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
