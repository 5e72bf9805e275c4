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

  public static ExpressionReading of(List<KeyedValue> values) {
    return values.size() > MAX_KEYS
        ? unknown(Unknown.TOO_MANY_KEYS)
        : new ExpressionReading(null, values);
  }

  public static ExpressionReading unknown(Unknown why) {
    return new ExpressionReading(why, List.of());
  }
}
