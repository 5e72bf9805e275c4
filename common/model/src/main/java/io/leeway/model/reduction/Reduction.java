package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;

/** How a term combines its members' values. */
public sealed interface Reduction permits Sum, HistogramSum, Extreme, Count, Quantile, TopK {
  Reduction SUM = new Sum();
  Extreme MIN = new Extreme(-1);
  Extreme MAX = new Extreme(1);

  /** Returns the way in which relays and coordinators combine the members' values. */
  Combination combination();

  /** Returns what each member contributes, given the expression that the query names. */
  default ServerExpression contributionOf(ServerExpression expression) {
    return expression;
  }

  /** Returns where a member's contribution is, if that expression's value is in this range. */
  default Range contributionOf(Range value) {
    return value;
  }

  /** Returns the reduction as it is written in a query, around a metric and its selector. */
  String spell(String series);
}
