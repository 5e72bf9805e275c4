package io.leeway.coordinator.terms;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far each of a term's values may stray either way, for all its queries to meet their bounds.
 *
 * @param byKey for the keys of the latest result. A relative one is a share of the key's value
 */
public record Allowance(Map<Key, HalfWidth> byKey) {
  public static final Allowance NONE = new Allowance(Map.of());

  /** Returns the width, from end to end, that a value is allowed. It is zero for an unknown key. */
  public double widthOf(KeyedValue value) {
    return 2
        * byKey
            .getOrDefault(value.key(), HalfWidth.NONE)
            .at(value.range().isOpen() ? 0 : value.range().middle());
  }

  /** Returns one half-width that is within every key's. It is none if there are no keys. */
  public HalfWidth strictest() {
    boolean isRelative = byKey.values().stream().allMatch(HalfWidth::relative);
    double least =
        byKey.values().stream()
            .mapToDouble(
                width -> width.relative() == isRelative ? width.amount() : Double.POSITIVE_INFINITY)
            .min()
            .orElse(0);
    return new HalfWidth((float) least, isRelative);
  }

  /**
   * Returns the value that uses the greatest share of its width, or null if none is allowed any.
   */
  public @Nullable KeyedValue widestOf(KeyedSummary values) {
    KeyedValue widest = null;
    for (KeyedValue value : values.listed()) {
      if (widthOf(value) > 0 && (widest == null || shareUsedBy(value) > shareUsedBy(widest))) {
        widest = value;
      }
    }
    return widest;
  }

  /** Returns the greatest share of its width that any value uses, or NaN if none is allowed any. */
  public double shareUsedBy(KeyedSummary values) {
    KeyedValue widest = widestOf(values);
    return widest == null ? Double.NaN : shareUsedBy(widest);
  }

  private double shareUsedBy(KeyedValue value) {
    return (value.hi() - value.lo()) / widthOf(value);
  }
}
