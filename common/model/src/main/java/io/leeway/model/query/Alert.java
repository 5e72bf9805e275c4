package io.leeway.model.query;

import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.metric.Threshold;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * What makes a query an alert.
 *
 * @param threshold the test of the query's value. Null if the expression itself is the condition,
 *     as in {@code a > 1 and b > 2}
 * @param forUs how long the condition must have held before the alert fires; zero for at once
 * @param keepUs how long its page stays open after the condition last held
 * @param countsSilence whether the condition {@code up == 0} also holds of a silent server's
 *     targets
 */
public record Alert(@Nullable Threshold threshold, long forUs, long keepUs, boolean countsSilence) {
  /** Whether one value of one member proves that an alert on this aggregate is firing. */
  public boolean isProvedBy(double value, Aggregate aggregate) {
    return threshold != null
        && forUs == 0
        && aggregate == (threshold.isUpward() ? Aggregate.MAX : Aggregate.MIN)
        && threshold.passes(value);
  }

  /** Whether the condition holds of a group. Null is a group that does not exist. */
  public Truth holdsOf(@Nullable Sample sample) {
    if (sample == null || threshold == null) {
      return Sample.presenceOf(sample);
    }
    Range range = sample.range();
    if (range == null || threshold.passes(range.lo()) != threshold.passes(range.hi())) {
      return sample.presence().and(Truth.UNKNOWN);
    }
    return threshold.passes(range.lo()) ? sample.presence() : Truth.FALSE;
  }

  /** Each part has a space before it. Only a "for" makes an alert of what is not a condition. */
  String clauses(boolean isOfCondition) {
    return (threshold == null ? "" : " " + threshold)
        + (forUs == 0 && isOfCondition && !countsSilence ? "" : " for " + time(forUs))
        + (keepUs == 0 ? "" : " keep_firing_for " + time(keepUs))
        + (countsSilence ? " or silent" : "");
  }

  private static String time(long lengthUs) {
    return lengthUs % 1_000_000 == 0 ? lengthUs / 1_000_000 + "s" : lengthUs / 1_000 + "ms";
  }
}
