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
    int length = 0;
    for (KeyedValue value : values) {
      if (!value.key().isReportable()) {
        return unknown(Unknown.KEY_TOO_LARGE);
      }
      length += value.key().length();
    }
    return values.size() > MAX_KEYS || length > EncodedReadings.MAX_BYTES
        ? unknown(Unknown.TOO_MANY_KEYS)
        : new ExpressionReading(null, values);
  }

  public static ExpressionReading unknown(Unknown why) {
    return new ExpressionReading(why, List.of());
  }
}
