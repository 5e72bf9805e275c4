package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one server expression was on one server at one instant.
 *
 * @param reason why nothing is known; null if the values are known
 * @param values for every key that the server may have had. None means "no such series"
 */
public record ExpressionReading(@Nullable Unknown reason, List<KeyedValue> values) {
  /** The most keys that one server may have in one expression. */
  public static final int MAX_KEYS = 500;

  /** Agents and relays both make readings here, so a reading over a limit is unknown to both. */
  public static ExpressionReading of(List<KeyedValue> values) {
    Unknown problem = Readings.problemWith(values.stream().map(KeyedValue::key).toList());
    return problem == null ? new ExpressionReading(null, values) : unknown(problem);
  }

  /** Adds the values to a row, and returns the reason. */
  @Nullable Unknown addTo(Rows rows) {
    for (KeyedValue it : values) {
      rows.add(rows.keys().numberOf(it.key()), it.lo(), it.hi(), it.surely(), it.possibly());
    }
    return reason;
  }

  public static ExpressionReading unknown(Unknown why) {
    return new ExpressionReading(why, List.of());
  }
}
