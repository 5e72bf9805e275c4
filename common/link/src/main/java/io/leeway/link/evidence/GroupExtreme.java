package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The max or the min of one metric over some sources in one zone. */
public record GroupExtreme(SourceSet group, Extreme extreme) {
  /** Where it is if each source is in these intervals; null if no member has one. */
  public @Nullable Interval given(IntFunction<@Nullable Interval> bySource) {
    Interval furthest = null;
    for (int i = 0; i < group.sources().size(); i++) {
      Interval value = bySource.apply(group.sources().get(i));
      if (value != null) {
        furthest = furthest == null ? value : extreme.further(furthest, value);
      }
    }
    return furthest;
  }
}
