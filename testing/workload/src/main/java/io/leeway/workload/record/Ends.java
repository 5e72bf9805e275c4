package io.leeway.workload.record;

import org.jspecify.annotations.Nullable;

/** The ends of an interval. An open end is null. */
public record Ends(@Nullable Double lo, @Nullable Double hi) {
  public Ends {
    lo = AnswerRow.unlessOpen(lo);
    hi = AnswerRow.unlessOpen(hi);
  }
}
