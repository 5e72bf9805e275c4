package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gathers the readings of a report as objects, which a test can compare. */
public final class Decoded implements ReadingsDecoder.Sink {
  private final Rows rows = new Rows(new KeyTable());
  private final Map<Long, ExpressionReading> byId = new LinkedHashMap<>();
  private long id;

  private Decoded() {}

  /** Returns the readings by their expressions' ids, or none if the report is malformed. */
  public static Map<Long, ExpressionReading> of(ReadingsDecoder.Readings readings) {
    Decoded decoded = new Decoded();
    return readings.read(decoded.rows, decoded) ? decoded.byId : Map.of();
  }

  @Override
  public boolean begin(long expression) {
    id = expression;
    return true;
  }

  @Override
  public @Nullable Object testOfKeys() {
    return null;
  }

  @Override
  public boolean accepts(Key key) {
    return true;
  }

  @Override
  public void end(@Nullable Unknown reason, int offset, int size, boolean isPlain) {
    List<KeyedValue> values = new ArrayList<>();
    for (int cell = rows.nextCell() - size; reason == null && cell < rows.nextCell(); cell++) {
      values.add(
          new KeyedValue(
              rows.keyOf(cell),
              rows.lo(cell),
              rows.hi(cell),
              rows.surely(cell),
              rows.possibly(cell)));
    }
    byId.put(id, new ExpressionReading(reason, values));
  }
}
