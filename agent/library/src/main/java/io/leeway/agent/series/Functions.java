package io.leeway.agent.series;

import io.leeway.protocol.expression.Call;
import io.leeway.protocol.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** What each {@link Call.Function} does. {@code StrictMath} gives the same bits on every host. */
final class Functions {
  private Functions() {}

  static Node nodeOf(Call.Function function, List<Node> operands, Clock clock) {
    return switch (function) {
      case TIME -> new TimeNode(clock);
      case SCALAR -> new NumberNode(() -> onlyValue(operands.get(0)), operands);
      case ABSENT -> new NumberNode(() -> absence(operands.get(0)), operands);
      case VECTOR -> map(operands, value -> value);
      case ABS -> map(operands, Math::abs);
      case CEIL -> map(operands, Math::ceil);
      case FLOOR -> map(operands, Math::floor);
      case SGN -> map(operands, Math::signum);
      case SQRT -> map(operands, Math::sqrt);
      case EXP -> map(operands, StrictMath::exp);
      case LN -> map(operands, StrictMath::log);
      case LOG2 -> map(operands, value -> StrictMath.log(value) / StrictMath.log(2));
      case LOG10 -> map(operands, StrictMath::log10);
      case ROUND -> map(operands, value -> round(value, number(operands, 1)));
      case CLAMP_MIN -> map(operands, value -> Math.max(value, number(operands, 1)));
      case CLAMP_MAX -> map(operands, value -> Math.min(value, number(operands, 1)));
      case CLAMP -> map(operands, value -> clamp(value, number(operands, 1), number(operands, 2)));
    };
  }

  private static Node map(List<Node> operands, DoubleUnaryOperator function) {
    return new MapNode(operands.get(0), function, operands);
  }

  private static double number(List<Node> operands, int index) {
    return operands.get(index).values[0];
  }

  private static double round(double value, double step) {
    return Math.floor(value * (1 / step) + 0.5) / (1 / step);
  }

  private static double clamp(double value, double least, double most) {
    return least > most ? Values.ABSENT : Math.max(least, Math.min(most, value));
  }

  private static double onlyValue(Node operand) {
    double[] present = Arrays.stream(operand.values).filter(Values::isPresent).toArray();
    return present.length == 1 ? present[0] : Double.NaN;
  }

  private static double absence(Node operand) {
    return Arrays.stream(operand.values).anyMatch(Values::isPresent) ? Values.ABSENT : 1;
  }

  /** The host's wall clock, in seconds, which is new at every evaluation. */
  private static final class TimeNode extends NumberNode {
    TimeNode(Clock clock) {
      super(() -> clock.wallUs() / 1e6, List.of());
    }

    @Override
    void endEvaluation() {}
  }
}
