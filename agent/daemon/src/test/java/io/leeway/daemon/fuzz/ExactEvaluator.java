package io.leeway.daemon.fuzz;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.leeway.daemon.fuzz.MessyInput.Series;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a server expression slowly, in exact fractions, from every sample that the inputs have
 * had. It shares only the form of expressions with the agent.
 *
 * @param countsGaps whether a step counts if a window starts in the middle of it
 */
record ExactEvaluator(List<MessyInput> inputs, long nowUs, Choices choices, boolean countsGaps) {
  static final Map<String, String> SERVER = Map.of("site", "ams", "instance", "s1");

  List<Series> evaluate(ServerExpression expression) {
    if (expression instanceof SeriesSelector selector) {
      return select(selector, ExactSelector::instant);
    } else if (expression instanceof WindowCall call) {
      return select(call.selector(), selector -> selector.over(call, countsGaps));
    } else if (expression instanceof Aggregation aggregation) {
      return aggregate(aggregation);
    } else if (expression instanceof Call call) {
      return call(call);
    }
    Binary binary = (Binary) expression;
    if (binary.right() instanceof Constant constant) {
      return map(binary.left(), value -> apply(binary, value, Real.of(constant.value())));
    }
    return binary.operator().kind() == Operator.Kind.SET ? combine(binary) : join(binary);
  }

  private List<Series> select(SeriesSelector selector, Function<ExactSelector, List<Series>> read) {
    return inputs.stream()
        .filter(input -> !ExactSelector.rulesOut(input, selector))
        .flatMap(input -> read.apply(new ExactSelector(input, selector, choices, nowUs)).stream())
        .toList();
  }

  private List<Series> aggregate(Aggregation aggregation) {
    List<Series> groups = new ArrayList<>();
    group(aggregation.operand(), aggregation.by())
        .forEach(
            (labels, values) -> {
              if (values.size() > 1 && aggregation.by().equals(LabelChoice.ALL)) {
                throw new NoValue("two series have equal labels");
              }
              groups.add(new Series(labels, aggregate(aggregation.function(), values)));
            });
    return groups;
  }

  private static Real aggregate(Aggregation.Function function, List<Real> values) {
    return switch (function) {
      case SUM -> Statistics.sum(values);
      case MIN -> Statistics.min(values);
      case MAX -> Statistics.max(values);
      case COUNT -> Real.of(values.size());
      case AVG -> Statistics.mean(values);
      case GROUP -> Real.ONE;
      case STDDEV -> Statistics.covariance(values, values).sqrt();
      case STDVAR -> Statistics.covariance(values, values);
    };
  }

  private List<Series> call(Call call) {
    ServerExpression operand = call.operands().get(0);
    return switch (call.function()) {
      case ABS -> map(operand, value -> value.isBelow(Real.ZERO) ? value.negated() : value);
      case FLOOR -> map(operand, Real::floor);
      case SQRT -> map(operand, Real::sqrt);
      case ABSENT ->
          evaluate(operand).isEmpty() ? List.of(new Series(Map.of(), Real.ONE)) : List.of();
      default -> throw new IllegalArgumentException("the reference lacks " + call.function());
    };
  }

  private List<Series> combine(Binary binary) {
    LabelChoice on = binary.matching().on();
    if (binary.operator() == Operator.OR) {
      List<Series> others = having(false, binary.right(), binary.left(), on);
      return Stream.concat(evaluate(binary.left()).stream(), others.stream()).toList();
    }
    return having(binary.operator() == Operator.AND, binary.left(), binary.right(), on);
  }

  private List<Series> having(
      boolean partner, ServerExpression these, ServerExpression those, LabelChoice on) {
    Map<Map<String, String>, List<Real>> partners = group(those, on);
    return evaluate(these).stream()
        .filter(series -> partners.containsKey(chosen(series, on)) == partner)
        .toList();
  }

  private List<Series> join(Binary binary) {
    Map<Map<String, String>, List<Real>> rights = group(binary.right(), binary.matching().on());
    List<Series> joined = new ArrayList<>();
    group(binary.left(), binary.matching().on())
        .forEach(
            (labels, lefts) -> {
              List<Real> partners = rights.getOrDefault(labels, List.of());
              if (lefts.size() * partners.size() > 1) {
                throw new NoValue("a series has several partners");
              }
              Real result =
                  partners.isEmpty() ? null : apply(binary, lefts.get(0), partners.get(0));
              if (result != null) {
                joined.add(new Series(labels, result));
              }
            });
    return joined;
  }

  private @Nullable Real apply(Binary binary, Real left, Real right) {
    return switch (binary.operator().kind()) {
      case FILTER -> holds(binary.operator(), left, right) ? left : null;
      case BOOL -> holds(binary.operator(), left, right) ? Real.ONE : Real.ZERO;
      case ARITHMETIC, SET -> calculate(binary, left, right);
    };
  }

  private Real calculate(Binary binary, Real left, Real right) {
    return switch (binary.operator()) {
      case ADD -> left.plus(right);
      case SUBTRACT -> left.minus(right);
      case MULTIPLY -> left.times(right);
      case POWER -> left.times(left);
      case MODULO -> remainder(left, right);
      // A fraction has no negative zero, so an infinite quotient may have either sign.
      case DIVIDE ->
          right.equals(Real.ZERO)
              ? choices.pick(List.of(left, left.negated()), binary, left).dividedBy(right)
              : left.dividedBy(right);
      default -> throw new IllegalArgumentException(binary.operator() + " is not arithmetic");
    };
  }

  private static Real remainder(Real dividend, Real divisor) {
    return dividend.isBelow(Real.ZERO)
        ? remainder(dividend.negated(), divisor).negated()
        : dividend.minus(dividend.dividedBy(divisor).floor().times(divisor));
  }

  private static boolean holds(Operator operator, Real left, Real right) {
    String symbol = operator.symbol();
    return symbol.startsWith("!=")
        ? !left.isEqualTo(right)
        : (symbol.contains("<") && left.isBelow(right))
            || (symbol.contains(">") && right.isBelow(left))
            || (symbol.contains("=") && left.isEqualTo(right));
  }

  private List<Series> map(ServerExpression operand, UnaryOperator<@Nullable Real> function) {
    List<Series> results = new ArrayList<>();
    for (Series series : evaluate(operand)) {
      Real result = function.apply(series.value());
      if (result != null) {
        results.add(new Series(series.labels(), result));
      }
    }
    return results;
  }

  private Map<Map<String, String>, List<Real>> group(ServerExpression operand, LabelChoice by) {
    return evaluate(operand).stream()
        .collect(groupingBy(series -> chosen(series, by), mapping(Series::value, toList())));
  }

  private static Map<String, String> chosen(Series series, LabelChoice choice) {
    Map<String, String> labels = new TreeMap<>(series.labels());
    boolean keepsNamed = choice.mode() == LabelChoice.Mode.ONLY;
    labels.keySet().removeIf(name -> choice.labels().contains(name) != keepsNamed);
    return labels;
  }
}
