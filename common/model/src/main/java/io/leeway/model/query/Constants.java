package io.leeway.model.query;

import io.leeway.model.metric.Threshold;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a query that name no metric. They are worked out in floating point, as in PromQL.
 */
final class Constants {
  private Constants() {}

  static boolean isConstant(Syntax syntax) {
    return syntax instanceof Syntax.Literal
        || (syntax instanceof Syntax.Infix infix
            && infix.operator().kind() == Operator.Kind.ARITHMETIC
            && isConstant(infix.left())
            && isConstant(infix.right()));
  }

  /** Refuses anything but a constant with a finite value. */
  static double valueOf(Syntax syntax) {
    if (!isConstant(syntax)) {
      throw syntax.refusal("expected a number");
    }
    double value =
        syntax instanceof Syntax.Infix infix
            ? infix.operator().calculate(valueOf(infix.left()), valueOf(infix.right()))
            : ((Syntax.Literal) syntax).value().doubleValue();
    if (!Double.isFinite(value)) {
      throw syntax.refusal("this is not a finite number");
    }
    return value;
  }

  static double checkQuantile(Syntax syntax) {
    double q = valueOf(syntax);
    boolean justOverOne =
        syntax instanceof Syntax.Literal exact && exact.value().compareTo(BigDecimal.ONE) > 0;
    if (q < 0 || q > 1 || justOverOne) {
      throw syntax.refusal("a quantile is from 0 to 1: write 0.99 for the 99th");
    }
    return q;
  }

  /** Null unless this compares something with a constant by {@code > >= <} or {@code <=}. */
  static @Nullable Threshold thresholdOf(Syntax syntax) {
    if (syntax instanceof Syntax.Infix infix
        && isConstant(infix.right())
        && infix.matching().equals(Matching.DEFAULT)) {
      for (Threshold.Operator operator : Threshold.Operator.values()) {
        if (operator.symbol().equals(infix.operator().symbol())) {
          return new Threshold(operator, valueOf(infix.right()));
        }
      }
    }
    return null;
  }
}
