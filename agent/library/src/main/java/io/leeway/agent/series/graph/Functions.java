package io.leeway.agent.series.graph;

import static io.leeway.agent.series.value.Arithmetic.NAN;
import static io.leeway.agent.series.value.Arithmetic.ONE;
import static io.leeway.agent.series.value.Arithmetic.UNKNOWN;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Call.Function;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What each {@link Call.Function} does. */
final class Functions {
  private Functions() {}

  static Node nodeOf(Function function, List<Node> operands, Clock clock) {
    return switch (function) {
      case TIME -> new TimeNode(clock);
      case SCALAR -> new ScalarNode(operands.get(0));
      case ABSENT -> new NumberNode(() -> absence(operands.get(0)), operands);
      case ABOVE -> new AboveNode(operands.get(0));
      case HISTOGRAM_QUANTILE -> new QuantileNode(operands.get(0), operands.get(1));
      case VECTOR -> new MapNode(operands.get(0), value -> value, operands);
      case ABS, CEIL, FLOOR, SGN, SQRT, EXP, LN, LOG2, LOG10, ROUND, CLAMP_MIN, CLAMP_MAX, CLAMP ->
          new MapNode(operands.get(0), it -> apply(function, it, parameters(operands)), operands);
    };
  }

  private static List<Range> parameters(List<Node> operands) {
    return operands.stream().skip(1).map(scalar -> scalar.values.get(0)).toList();
  }

  /** Applies a function. As in Prometheus, a clamp whose limits cross has no result. */
  private static @Nullable Range apply(Function function, Range value, List<Range> parameters) {
    if (parameters.stream().anyMatch(Arithmetic::isUnknown)) {
      return UNKNOWN;
    } else if (function == Function.CLAMP && parameters.get(0).hi() > parameters.get(1).lo()) {
      return parameters.get(0).lo() > parameters.get(1).hi() ? null : UNKNOWN;
    }
    return Arithmetic.apply(function, value, parameters);
  }

  private static Range onlyValue(Node operand) {
    List<Range> present = presentValues(operand);
    if (present.contains(UNKNOWN)) {
      return UNKNOWN;
    }
    return present.size() == 1 ? present.get(0) : NAN;
  }

  private static @Nullable Range absence(Node operand) {
    List<Range> present = presentValues(operand);
    if (present.isEmpty()) {
      return ONE;
    }
    return present.stream().allMatch(Arithmetic::isUnknown) ? UNKNOWN : null;
  }

  private static List<Range> presentValues(Node node) {
    return IntStream.range(0, node.values.size())
        .filter(node.values::isPresent)
        .mapToObj(node.values::get)
        .toList();
  }

  private static final class ScalarNode extends NumberNode {
    ScalarNode(Node operand) {
      super(() -> onlyValue(operand), List.of(operand));
    }

    @Override
    int[] trace(Trace trace) {
      return IntStream.of(trace.of(operand(0))).filter(it -> it != Trace.ABSENT).toArray();
    }
  }

  /** The host's wall clock, in seconds, which is new at every evaluation. */
  private static final class TimeNode extends NumberNode {
    TimeNode(Clock clock) {
      super(() -> Range.exactly(clock.wallUs() / 1e6), List.of());
    }

    @Override
    boolean followsTheClock() {
      return true;
    }

    @Override
    void endEvaluation() {
      super.endEvaluation();
      changed = true;
    }
  }
}
