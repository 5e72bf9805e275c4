package io.leeway.relay.evidence;

import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import java.util.BitSet;

/**
 * The column of a server's highest or lowest series of a metric. A query can filter a breach out or
 * average it away, so this is asked beside any that relies on an end of the declared range.
 *
 * @param relying the columns whose ranges rest on that end
 */
record Extreme(End end, int column, BitSet relying) {
  static EncodedExpression expressionFor(End end) {
    Aggregation.Function function =
        end.isUpper() ? Aggregation.Function.MAX : Aggregation.Function.MIN;
    return EncodedExpression.of(Aggregation.of(function, SeriesSelector.of(end.metric())));
  }
}
