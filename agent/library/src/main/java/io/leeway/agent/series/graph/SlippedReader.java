package io.leeway.agent.series.graph;

import io.leeway.agent.series.ClockSlips;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads an expression on a host whose clock has slipped. A window allows for the slips that were
 * known when it was worked out. For a later one, a result that is proportional to a rate is widened
 * here. Any other is unknown if slips have spoilt it.
 */
public final class SlippedReader implements ExpressionReader {
  private final ServerExpression expression;
  private final @Nullable WindowCall rate;
  private final ExpressionReader reader;
  private final ClockSlips slips;
  private final ToLongFunction<String> maxAgeOf;

  public SlippedReader(
      ServerExpression expression,
      ExpressionReader reader,
      ClockSlips slips,
      ToLongFunction<String> maxAgeOf) {
    this.expression = expression;
    this.rate = rateThatScales(expression);
    this.reader = reader;
    this.slips = slips;
    this.maxAgeOf = maxAgeOf;
  }

  @Override
  public @Nullable Unknown read(long fromUs, long untilUs, Rows into) {
    Range correction = correctionAt(fromUs);
    if (correction == null) {
      return Unknown.WINDOW_FILLING;
    }
    int first = into.nextCell();
    Unknown reason = reader.read(fromUs, untilUs, into);
    if (!correction.equals(Arithmetic.ONE)) {
      for (int cell = first; cell < into.nextCell(); cell++) {
        if (Arithmetic.isFinite(into.range(cell))) {
          Range wider = Arithmetic.times(into.range(cell), correction);
          into.set(cell, wider.lo(), wider.hi(), into.surely(cell), into.possibly(cell));
        }
      }
    }
    return reason;
  }

  private @Nullable Range correctionAt(long atUs) {
    if (rate != null) {
      return slips.correctionOf(rate, maxAgeOf, atUs);
    }
    return slips.spares(expression, maxAgeOf, atUs) ? Arithmetic.ONE : null;
  }

  /** Returns the one rate that all the expression's values are proportional to, if there is one. */
  private static @Nullable WindowCall rateThatScales(ServerExpression part) {
    if (part instanceof WindowCall call) {
      return call.function() == WindowCall.Function.RATE ? call : null;
    } else if (part instanceof Aggregation aggregation) {
      return switch (aggregation.function()) {
        case SUM, MIN, MAX, AVG -> rateThatScales(aggregation.operand());
        default -> null;
      };
    } else if (part instanceof Binary binary) {
      boolean isProduct = binary.operator() == Operator.MULTIPLY;
      if (isProduct && binary.left() instanceof Constant) {
        return rateThatScales(binary.right());
      } else if ((isProduct || binary.operator() == Operator.DIVIDE)
          && binary.right() instanceof Constant) {
        return rateThatScales(binary.left());
      }
    }
    return null;
  }
}
