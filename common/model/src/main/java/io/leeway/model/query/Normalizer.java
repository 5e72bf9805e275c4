package io.leeway.model.query;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites an expression so that every series is inside a fleet-wide aggregate, and every such
 * aggregate lists its labels. What agents will evaluate is left as it is.
 */
final class Normalizer {
  private static final String BUCKETS = "_bucket";

  private final Schema schema;

  Normalizer(Schema schema) {
    this.schema = schema;
  }

  Syntax normalize(Syntax syntax) {
    if (syntax instanceof Reduce reduce) {
      return aggregate(reduce);
    } else if (syntax instanceof Apply call) {
      return call(call);
    } else if (isUnaggregated(syntax)) {
      return byItsOwnLabels(syntax);
    } else if (syntax instanceof Infix infix && matchesAcrossServers(infix)) {
      throw infix.refusal(
          "this matches the series of different servers: match on instance too, or put each side"
              + " inside an aggregate");
    } else if (syntax instanceof Infix infix) {
      return infix.with(normalize(infix.left()), normalize(infix.right()));
    }
    return syntax;
  }

  private Syntax aggregate(Reduce reduce) {
    List<String> labels = Shapes.labelsOf(reduce);
    if (labels == null) {
      throw reduce.refusal(
          "\"without\" keeps labels that cannot be known beforehand: list those to keep with \"by\"");
    }
    Syntax operand = reduce.operand();
    if (reduce.aggregate() == Aggregate.SUM && operand instanceof Infix or && isOrZero(or)) {
      return or.with(aggregate(reduce.with(reduce.by(), or.left())), or.right());
    }
    return reduce.with(LabelChoice.only(labels), inside(operand));
  }

  private static boolean isOrZero(Infix infix) {
    return infix.operator() == Operator.OR && infix.right().toString().equals("vector(0)");
  }

  private Syntax inside(Syntax operand) {
    return Shapes.isPerServer(operand, schema) ? operand : normalize(operand);
  }

  private Syntax call(Apply call) {
    List<Syntax> arguments = Functions.argumentsOf(call);
    int column = call.column();
    return switch (call.function()) {
      case "sort", "sort_desc" -> normalize(arguments.get(0));
      case "histogram_quantile" ->
          new Apply(
              column,
              call.function(),
              List.of(arguments.get(0), normalize(withBuckets(arguments.get(1)))));
      case "scalar" -> new Apply(column, "scalar", List.of(onlySeriesOf(arguments.get(0))));
      case "absent" -> new Apply(column, "absent", List.of(anyOf(arguments.get(0))));
      case "absent_over_time" ->
          new Apply(
              column, "absent", List.of(anyOf(new Apply(column, "present_over_time", arguments))));
      default ->
          isUnaggregated(call)
              ? byItsOwnLabels(call)
              : new Apply(
                  column, call.function(), arguments.stream().map(this::normalize).toList());
    };
  }

  private Syntax anyOf(Syntax operand) {
    return overAll(Aggregate.GROUP, operand);
  }

  /** It has no value unless there is exactly one series, as with PromQL's {@code scalar}. */
  private Syntax onlySeriesOf(Syntax operand) {
    if (List.of().equals(Shapes.labelsOf(operand))) {
      return normalize(operand);
    }
    if (operand.parts().anyMatch(part -> Shapes.isCallOf(part, "scalar"))) {
      // The operand is used twice below, so each such level would double the query.
      throw operand.refusal("put an aggregate around this, as in scalar(sum(...))");
    }
    int column = operand.column();
    Syntax one = new Syntax.Literal(column, BigDecimal.ONE);
    Syntax isSingle =
        new Infix(column, Operator.EQUAL, overAll(Aggregate.COUNT, operand), one, Matching.DEFAULT);
    return new Infix(
        column, Operator.AND, overAll(Aggregate.SUM, operand), isSingle, Matching.DEFAULT);
  }

  private Syntax overAll(Aggregate aggregate, Syntax operand) {
    return new Reduce(operand.column(), aggregate, null, LabelChoice.NONE, inside(operand));
  }

  /** PromQL groups a native histogram with no label for its buckets. Agents give those one. */
  private static Syntax withBuckets(Syntax histogram) {
    if (Shapes.labelsOf(histogram) == null) {
      throw histogram.refusal("add up the buckets first, as in sum by (le) (rate(m_bucket[1m]))");
    }
    if (!(histogram instanceof Reduce sum)
        || sum.by().mode() != LabelChoice.Mode.ONLY
        || sum.by().keeps(HistogramQuantile.EDGE)) {
      return histogram;
    }
    boolean isClassic =
        sum.parts()
            .anyMatch(part -> part instanceof Series series && series.metric().endsWith(BUCKETS));
    List<String> labels = new ArrayList<>(sum.by().labels());
    labels.add(isClassic ? HistogramQuantile.EDGE : HistogramQuantile.SPAN);
    return sum.with(LabelChoice.only(labels), sum.operand());
  }

  private boolean matchesAcrossServers(Infix infix) {
    return infix.operands().stream()
        .allMatch(side -> isUnaggregated(side) && Shapes.labelsOf(side) == null);
  }

  private boolean isUnaggregated(Syntax syntax) {
    return Shapes.isPerServer(syntax, schema) && Shapes.hasUnaggregatedSeries(syntax);
  }

  /** Each series is then a group of its own. */
  private static Syntax byItsOwnLabels(Syntax perServer) {
    List<String> labels = Shapes.labelsOf(perServer);
    if (labels == null) {
      throw perServer.refusal(
          "this has a value for each series of each server: put it inside an aggregate, such as"
              + " sum(...), max by (instance) (...) or topk(10, ...)");
    }
    return new Reduce(perServer.column(), Aggregate.SUM, null, LabelChoice.only(labels), perServer);
  }
}
