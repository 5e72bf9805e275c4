package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one expression's results over a span of time. */
public interface ExpressionReader {
  ExpressionReader NOT_EVALUATED = (fromUs, untilUs, into) -> Unknown.NOT_EVALUATED;

  /** Adds cells to a row. If it returns why they are unknown, they must be discarded. */
  @Nullable Unknown read(long fromUs, long untilUs, Rows into);

  /** Returns the same as objects, for a caller that reads seldom. */
  default ExpressionReading between(long fromUs, long untilUs) {
    Rows rows = new Rows(new KeyTable());
    int start = rows.nextCell();
    Unknown reason = read(fromUs, untilUs, rows);
    List<KeyedValue> values = new ArrayList<>();
    for (int cell = start; reason == null && cell < rows.nextCell(); cell++) {
      values.add(
          new KeyedValue(rows.keyOf(cell), rows.lo(cell), rows.hi(cell), rows.surely(cell), 1));
    }
    return new ExpressionReading(reason, values);
  }
}
