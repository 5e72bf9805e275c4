package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNullElse;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.Iterator;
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

  /** Returns the same for one of a summary's cells. */
  public double widthOf(KeyedSummary values, int cell) {
    double middle = values.middle(cell);
    return 2
        * byKey
            .getOrDefault(values.key(cell), HalfWidth.NONE)
            .at(Double.isFinite(middle) ? middle : 0);
  }

  /**
   * Returns whether most keys that are allowed any width are allowed a share of their values. A key
   * at zero never is.
   */
  public boolean isRelative() {
    int lead = 0;
    for (HalfWidth width : byKey.values()) {
      lead += width.relative() ? 1 : width.amount() > 0 ? -1 : 0;
    }
    return lead >= 0;
  }

  /** Returns one half-width that is within every key's. It is none if there are no keys. */
  public HalfWidth strictest() {
    HalfWidth least = null;
    for (HalfWidth width : byKey.values()) {
      boolean isStricter =
          least == null
              || (least.relative() == width.relative()
                  ? width.amount() < least.amount()
                  : least.relative());
      least = isStricter ? width : least;
    }
    return requireNonNullElse(least, HalfWidth.NONE);
  }

  /**
   * Returns the value that uses the greatest share of its width, or null if none is allowed any.
   */
  public @Nullable KeyedValue widestOf(KeyedSummary values) {
    int widest = widestCellOf(values);
    return widest < 0 ? null : values.listed().get(widest);
  }

  /** Returns the greatest share of its width that any value uses, or NaN if none is allowed any. */
  public double shareUsedBy(KeyedSummary values) {
    int widest = widestCellOf(values);
    return widest < 0
        ? Double.NaN
        : (values.hi(widest) - values.lo(widest)) / widthOf(values, widest);
  }

  private int widestCellOf(KeyedSummary values) {
    int widest = -1;
    double most = 0;
    // A ranking has many more values than allowances.
    Iterator<Key> keys = byKey.size() < values.size() / 2 ? byKey.keySet().iterator() : null;
    for (int index = 0; keys == null ? index < values.size() : keys.hasNext(); index++) {
      int cell = keys == null ? index : values.find(keys.next());
      double allowed = cell == values.rest() ? 0 : widthOf(values, cell);
      double share = (values.hi(cell) - values.lo(cell)) / allowed;
      if (allowed > 0 && (widest < 0 || share > most || (share == most && cell < widest))) {
        widest = cell;
        most = share;
      }
    }
    return widest;
  }
}
