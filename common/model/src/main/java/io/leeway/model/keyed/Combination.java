package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;

/** How the values of several servers are combined. The order is part of the wire format. */
public enum Combination {
  SUM,
  MAX,
  MIN,
  /** Every server's values are kept apart, under keys that begin with its id. */
  HIGHEST,
  /** The same, for a ranking of the lowest. */
  LOWEST,
  /** The values are counted in the cells of a {@link Distribution}. */
  DISTRIBUTION;

  /** Whether each key belongs to one server. */
  public boolean keepsServersApart() {
    return this == HIGHEST || this == LOWEST;
  }

  /** Whether it is the lowest values that matter, if not all can be listed. */
  boolean prefersLow() {
    return this == MIN || this == LOWEST;
  }

  /** What one server's value contributes. */
  KeyedValue partOf(String server, KeyedValue value, FloatGrid cells) {
    return switch (this) {
      case SUM, MAX, MIN -> value;
      case HIGHEST, LOWEST -> value.withKey(prefixed(server, value.key()));
      case DISTRIBUTION -> Distribution.countOf(value, cells);
    };
  }

  /** The least that the combination of two values can be, given the least of each. */
  double lower(double one, double other) {
    return switch (this) {
      case SUM, DISTRIBUTION -> Range.sumAtMost(one, other);
      case MAX, HIGHEST -> Math.max(one, other);
      case MIN, LOWEST -> Math.min(one, other);
    };
  }

  /** The greatest that it can be, given the greatest of each. */
  double upper(double one, double other) {
    return this == SUM || this == DISTRIBUTION ? -Range.sumAtMost(-one, -other) : lower(one, other);
  }

  private static Key prefixed(String server, Key key) {
    List<String> values = new ArrayList<>(List.of(server));
    values.addAll(key.values());
    return new Key(values);
  }
}
