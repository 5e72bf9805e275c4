package io.leeway.relay.evidence;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.util.List;
import java.util.Optional;

/**
 * Finds an expression's <i>screen</i>: a second expression that has a series wherever the first has
 * one. A server that lacks a label is a member of every query that tests it, and those may be more
 * than it can evaluate. They share a screen, which shows that none of its series has the label.
 */
final class Screens {
  private Screens() {}

  static Optional<ServerExpression> of(ServerExpression expression) {
    return needed(expression).map(series -> Aggregation.of(Aggregation.Function.GROUP, series));
  }

  /** Returns some series without which the part has none. */
  private static Optional<ServerExpression> needed(ServerExpression part) {
    if (part.isScalar() || (part instanceof Call call && makesSeries(call))) {
      return Optional.empty();
    } else if (part instanceof SeriesSelector selector) {
      return widened(selector).map(ServerExpression.class::cast);
    } else if (part instanceof WindowCall call) {
      return widened(call.selector())
          .map(wider -> new WindowCall(call.function(), wider, call.window(), call.horizonS()));
    } else if (part instanceof Binary either && either.operator() == Operator.OR) {
      return needed(either.left()).filter(left -> needed(either.right()).equals(Optional.of(left)));
    } else if (part instanceof Binary unless && unless.operator() == Operator.UNLESS) {
      return needed(unless.left());
    }
    return part.operands().stream().flatMap(operand -> needed(operand).stream()).findFirst();
  }

  /** Returns the series that have the labels which a selector requires, if it requires any. */
  private static Optional<SeriesSelector> widened(SeriesSelector selector) {
    List<LabelMatcher> wider =
        selector.matchers().stream()
            .filter(test -> !test.compile(steps -> {}).test(""))
            .map(test -> new LabelMatcher(test.label(), LabelMatcher.Kind.NOT_EQUAL, ""))
            .toList();
    return wider.isEmpty()
        ? Optional.empty()
        : Optional.of(new SeriesSelector(selector.metric(), wider, selector.offset()));
  }

  private static boolean makesSeries(Call call) {
    return call.function() == Call.Function.ABSENT || call.function() == Call.Function.VECTOR;
  }
}
