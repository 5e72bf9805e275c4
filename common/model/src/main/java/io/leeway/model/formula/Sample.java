package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one group's value. PromQL drops a group that fails a comparison. Here it stays,
 * marked as failing, so that an alert which is clear still shows its value.
 *
 * @param range null if the value may be undefined, as after a division by zero
 * @param exists whether there are series behind it; never {@link Truth#FALSE}
 * @param passes whether it passes the comparisons that were applied to it
 * @param isNaN whether the value is certainly NaN, as 0 / 0 is. The range is then null
 */
public record Sample(@Nullable Range range, Truth exists, Truth passes, boolean isNaN) {
  public Sample(@Nullable Range range, Truth exists, Truth passes) {
    this(range, exists, passes, false);
  }

  public static Sample certain(@Nullable Range range) {
    return new Sample(range, Truth.TRUE, Truth.TRUE);
  }

  /** Of a group that may not exist. */
  public static Sample possible(@Nullable Range range) {
    return new Sample(range, Truth.UNKNOWN, Truth.TRUE);
  }

  /** Whether PromQL's result would have the group. Null is a group that does not exist. */
  public static Truth presenceOf(@Nullable Sample sample) {
    return sample == null ? Truth.FALSE : sample.presence();
  }

  /** Stands for any one of these, or for none of them. Null if there are none. */
  static @Nullable Sample anyOf(Collection<Sample> samples) {
    if (samples.isEmpty()) {
      return null;
    }
    Truth passes = samples.stream().map(Sample::passes).reduce(Truth.FALSE, Truth::or);
    return new Sample(hullOf(samples), Truth.UNKNOWN, passes.and(Truth.UNKNOWN));
  }

  /** Null if any is undefined. There must be some. */
  static @Nullable Range hullOf(Collection<Sample> samples) {
    Range hull = null;
    for (Sample sample : samples) {
      if (sample.range == null) {
        return null;
      }
      hull = hull == null ? sample.range : hull.hull(sample.range);
    }
    return hull;
  }

  public Truth presence() {
    return exists.and(passes);
  }

  /** Returns what the group adds to a sum, which is zero if it is not there. */
  Range orZero() {
    Range value = range == null ? Range.ALL : range;
    return presence() == Truth.TRUE ? value : value.hull(Range.exactly(0));
  }

  /** Returns it as it would be if a closed range were known to be its middle. */
  Sample atMiddle() {
    return range == null || range.isOpen() ? this : withRange(Range.exactly(range.middle()));
  }

  Sample withRange(@Nullable Range other) {
    return new Sample(other, exists, passes);
  }

  Sample onlyIf(Truth condition) {
    return withPresence(exists, passes.and(condition));
  }

  Sample withPresence(Truth otherExists, Truth otherPasses) {
    return new Sample(range, otherExists, otherPasses, isNaN);
  }

  public Sample asNaN() {
    return new Sample(null, exists, passes, true);
  }
}
