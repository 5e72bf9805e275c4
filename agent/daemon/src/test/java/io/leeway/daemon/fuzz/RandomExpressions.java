package io.leeway.daemon.fuzz;

import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.List;

/**
 * Makes random server expressions.
 *
 * @param samplesMayBeSkipped whether to use only the windows that need just their two ends
 */
record RandomExpressions(Wild wild, boolean samplesMayBeSkipped) {
  private static final List<String> LABELS = List.of("k", "job", "exported_job", "site");
  private static final List<Call.Function> FUNCTIONS =
      List.of(Call.Function.ABS, Call.Function.FLOOR, Call.Function.SQRT, Call.Function.ABSENT);

  ServerExpression next(int depth) {
    return switch (depth == 0 ? 0 : wild.random.nextInt(6)) {
      case 0 -> leaf();
      case 1, 2 ->
          new Aggregation(
              wild.oneOf(List.of(Aggregation.Function.values())), labels(), next(depth - 1));
      case 3 -> Call.of(wild.oneOf(FUNCTIONS), next(depth - 1));
      default -> binary(wild.oneOf(List.of(Operator.values())), depth - 1);
    };
  }

  private ServerExpression binary(Operator operator, int depth) {
    if (operator == Operator.POWER || operator == Operator.MODULO) {
      return Binary.of(operator, next(depth), new Constant(2));
    } else if (operator.kind() != Operator.Kind.SET && wild.oneIn(2)) {
      return Binary.of(operator, next(depth), new Constant(wild.ordinary()));
    }
    LabelChoice on = wild.oneIn(3) ? labels() : LabelChoice.ALL;
    return new Binary(operator, next(depth), next(depth), Matching.oneToOne(on));
  }

  private ServerExpression leaf() {
    if (wild.oneIn(3)) {
      return selector(MessyInput.GAUGE);
    }
    List<WindowCall.Function> functions =
        samplesMayBeSkipped || wild.oneIn(3)
            ? List.of(RATE, INCREASE)
            : List.of(WindowCall.Function.values());
    WindowCall.Function function = wild.oneOf(functions);
    boolean isOfCounters = List.of(RATE, IRATE, INCREASE).contains(function);
    SeriesSelector selector = selector(isOfCounters ? MessyInput.COUNTER : MessyInput.GAUGE);
    Duration window = Duration.ofSeconds(wild.oneOf(wild.oneIn(12) ? List.of(70) : List.of(5, 10)));
    return new WindowCall(function, selector, window, 60);
  }

  private SeriesSelector selector(String metric) {
    LabelMatcher.Kind kind = wild.oneOf(List.of(LabelMatcher.Kind.values()));
    List<LabelMatcher> matchers =
        wild.oneIn(2) ? List.of() : List.of(new LabelMatcher(wild.oneOf(LABELS), kind, "a"));
    return new SeriesSelector(metric, matchers, Duration.ofSeconds(wild.oneIn(8) ? 6 : 0));
  }

  private LabelChoice labels() {
    List<String> names = LABELS.stream().filter(name -> wild.oneIn(3)).toList();
    return wild.oneIn(4) ? LabelChoice.allBut(names) : LabelChoice.only(names);
  }
}
