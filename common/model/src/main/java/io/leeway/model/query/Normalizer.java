package io.leeway.model.query;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Rewrites an expression so that every series is inside a fleet-wide aggregate, and every such
 * aggregate lists its labels. Labels that the text does not tell are {@linkplain PackedLabels
 * packed} into one, and a call that has the package's name unpacks them. What agents will evaluate
 * is left as it is.
 */
final class Normalizer {
  static final String BUCKETS = "_bucket";

  /** Relays cannot work these out, unless a ranking is the whole expression. */
  private static final List<Aggregate> NEED_EACH_SERIES =
      List.of(Aggregate.TOPK, Aggregate.BOTTOMK, Aggregate.STDDEV, Aggregate.STDVAR);

  private final Schema schema;

  Normalizer(Schema schema) {
    this.schema = schema;
  }

  /** Whether a ranking would give its leaders ranks, if it were the whole expression. */
  static boolean mayRank(Reduce ranking, Schema schema) {
    return givesRanks(ranking, schema) && ranking.by().mode() == LabelChoice.Mode.ONLY;
  }

  private static boolean givesRanks(Reduce ranking, Schema schema) {
    return !schema.manner().isAlert() && !schema.manner().isOfSteps() && !Subqueries.areIn(ranking);
  }

  Syntax normalizeWhole(Syntax syntax) {
    if (Shapes.sorts(syntax)) {
      return normalizeWhole(Functions.argumentsOf((Apply) syntax).get(0));
    }
    List<String> labels = syntax instanceof Reduce reduce ? Shapes.groupingOf(reduce) : null;
    return syntax instanceof Reduce reduce
            && reduce.aggregate().isRanking()
            && labels != null
            && givesRanks(reduce, schema)
        ? reduce.with(LabelChoice.only(labels), inside(reduce.operand()))
        : normalize(syntax);
  }

  private Syntax normalize(Syntax syntax) {
    if (syntax instanceof Reduce reduce) {
      return aggregate(reduce);
    } else if (syntax instanceof Apply call) {
      return call(call);
    } else if (isUnaggregated(syntax)) {
      return byItsOwnLabels(syntax);
    } else if (syntax instanceof Infix written) {
      Infix infix = Subqueries.areIn(written) ? Subqueries.asMean(written) : written;
      return infix.with(normalize(infix.left()), normalize(infix.right()));
    }
    return syntax;
  }

  private Syntax aggregate(Reduce reduce) {
    List<String> labels = Shapes.groupingOf(reduce);
    LabelChoice by = labels == null ? reduce.by() : LabelChoice.only(labels);
    Syntax operand = reduce.operand();
    boolean isInnermost = Shapes.isPerServer(operand, schema);
    if (NEED_EACH_SERIES.contains(reduce.aggregate())) {
      return reduce.with(by, isInnermost ? packed(operand) : normalize(operand));
    } else if (labels == null
        && (reduce.parameter() != null || reduce.zero() == Syntax.Zero.KEPT)) {
      throw reduce.refusal(
          "\"without\" keeps labels that cannot be known beforehand: list those to keep with \"by\"");
    } else if (labels == null && isInnermost) {
      return unpacking(packing(reduce, List.of()));
    } else if (labels != null
        && reduce.aggregate() == Aggregate.SUM
        && operand instanceof Infix or
        && isOrZero(or)) {
      return or.with(aggregate(reduce.with(reduce.by(), or.left())), or.right());
    }
    return reduce.with(by, inside(operand));
  }

  /** Groups an aggregate that has {@code without} by a package of its labels, and some beside. */
  private static Reduce packing(Reduce reduce, List<String> beside) {
    int column = reduce.column();
    List<Syntax> arguments = new ArrayList<>(List.of(reduce.operand()));
    Stream.of(List.of(PackedLabels.NAME, ""), reduce.by().labels(), beside)
        .flatMap(List::stream)
        .forEach(text -> arguments.add(new Syntax.Text(column, text)));
    List<String> keys = Stream.concat(Stream.of(PackedLabels.NAME), beside.stream()).toList();
    return reduce.with(LabelChoice.only(keys), new Apply(column, "label_join", arguments));
  }

  private static Syntax unpacking(Syntax packed) {
    return new Apply(packed.column(), PackedLabels.NAME, List.of(packed));
  }

  private static boolean isOrZero(Infix infix) {
    return infix.operator() == Operator.OR
        && infix.right().toString().equals("vector(0)")
        && List.of(LabelChoice.ALL, LabelChoice.NONE).contains(infix.matching().on());
  }

  private Syntax inside(Syntax operand) {
    return Shapes.isPerServer(operand, schema) ? operand : normalize(operand);
  }

  private Syntax call(Apply call) {
    if (Subqueries.isCallOfOne(call) && !Shapes.isCallOf(call, "absent_over_time")) {
      return call;
    }
    List<Syntax> arguments = Functions.argumentsOf(call);
    int column = call.column();
    return switch (call.function()) {
      case "sort", "sort_desc" -> normalize(arguments.get(0));
      case "histogram_quantile" -> histogramQuantile(call, arguments.get(1));
      case "scalar" -> new Apply(column, "scalar", List.of(onlySeriesOf(arguments.get(0))));
      case "absent" -> absent(column, arguments.get(0), arguments.get(0));
      case "absent_over_time" ->
          absent(column, new Apply(column, "present_over_time", arguments), arguments.get(0));
      default ->
          isUnaggregated(call)
              ? byItsOwnLabels(call)
              : new Apply(
                  column, call.function(), arguments.stream().map(this::normalize).toList());
    };
  }

  private Syntax histogramQuantile(Apply call, Syntax histogram) {
    UnaryOperator<Syntax> quantileOf =
        buckets ->
            new Apply(call.column(), call.function(), List.of(call.operands().get(0), buckets));
    if (Shapes.isPerServer(call, schema)) {
      return packed(call);
    } else if (Shapes.isOfEachClassicHistogram(call)
        && histogram instanceof Reduce sum
        && sum.aggregate() == Aggregate.SUM
        && sum.by().keeps(HistogramQuantile.EDGE)
        && Shapes.isPerServer(sum.operand(), schema)) {
      return unpacking(quantileOf.apply(packing(sum, List.of(HistogramQuantile.EDGE))));
    }
    return quantileOf.apply(addedAtOnce(normalize(withBuckets(histogram))));
  }

  /** As in PromQL, the result has the labels that the argument, if a selector, tests with "=". */
  private Syntax absent(int column, Syntax operand, Syntax argument) {
    Syntax absent = new Apply(column, "absent", List.of(overAll(Aggregate.GROUP, operand)));
    for (Map.Entry<String, String> label : labelsOfAbsent(argument).entrySet()) {
      List<Syntax> arguments = new ArrayList<>(List.of(absent));
      for (String text : List.of(label.getKey(), label.getValue().replace("$", "$$"), "", "")) {
        arguments.add(new Syntax.Text(column, text));
      }
      absent = new Apply(column, "label_replace", arguments);
    }
    return absent;
  }

  static Map<String, String> labelsOfAbsent(Syntax argument) {
    Map<String, String> labels = new LinkedHashMap<>();
    List<Matcher> matchers =
        argument instanceof Series series ? series.selector().matchers() : List.of();
    if ((argument instanceof Syntax.Subquery it ? it.inner() : argument)
        instanceof Syntax.Alerts alerts) {
      matchers = alerts.selector().matchers();
    }
    for (Matcher matcher : matchers) {
      String value = matcher.onlyValue();
      if (value == null) {
        continue;
      } else if (matchers.stream().filter(it -> it.label().equals(matcher.label())).count() > 1) {
        // PromQL's labels then depend on the order of the tests, which a selector does not keep.
        throw argument.refusal("beside \"=\", leave out the other tests of " + matcher.label());
      } else if (!value.isEmpty()) {
        labels.put(matcher.label(), value);
      }
    }
    return labels;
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
    List<String> kept = Shapes.labelsOf(histogram);
    if (kept == null) {
      throw histogram.refusal("add up the buckets first, as in sum by (le) (rate(m_bucket[1m]))");
    }
    if (!kept.contains(HistogramQuantile.EDGE)
        && histogram.parts().anyMatch(Normalizer::mayMeanOwnBucketLabel)) {
      throw histogram.refusal(
          "\"bucket\" holds the edges of an exponential histogram, and one sum keeps them apart"
              + " unasked: for a label of your own with that name, write exported_bucket");
    }
    if (!(histogram instanceof Reduce sum)
        || sum.by().mode() != LabelChoice.Mode.ONLY
        || sum.by().keeps(HistogramQuantile.EDGE)) {
      return histogram;
    }
    if (sum.parts().anyMatch(part -> part instanceof Series it && it.metric().endsWith(BUCKETS))) {
      throw histogram.refusal("keep the buckets apart, as in sum by (le) (rate(m_bucket[1m]))");
    }
    List<String> labels = new ArrayList<>(sum.by().labels());
    labels.add(HistogramQuantile.SPAN);
    return sum.with(LabelChoice.only(labels), sum.operand());
  }

  /** In PromQL it could mean nothing else. Beside {@code exported_bucket} it means the edges. */
  private static boolean mayMeanOwnBucketLabel(Syntax part) {
    String label = HistogramQuantile.SPAN;
    if (part instanceof Series series) {
      return series.selector().matchers().stream().anyMatch(it -> it.label().equals(label));
    }
    return part instanceof Reduce reduce
        && reduce.by().labels().contains(label)
        && !reduce.by().labels().contains("exported_" + label);
  }

  /**
   * Makes one aggregate of a sum of sums of classic buckets, and refuses any other way of merging
   * groups of them. Only an innermost aggregate knows how many servers have each bucket, and so
   * which buckets lack the observations of servers with other edges.
   */
  private Syntax addedAtOnce(Syntax buckets) {
    List<String> labels = Objects.requireNonNullElse(Shapes.labelsOf(buckets), List.of());
    if (!labels.contains(HistogramQuantile.EDGE)
        || (buckets instanceof Reduce reduce && Shapes.isPerServer(reduce.operand(), schema))) {
      return buckets;
    } else if (buckets instanceof Reduce outer
        && outer.aggregate() == Aggregate.SUM
        && outer.operand() instanceof Reduce inner
        && inner.aggregate() == Aggregate.SUM) {
      LabelChoice both = LabelChoice.only(labels.stream().filter(inner.by()::keeps).toList());
      return addedAtOnce(outer.with(both, inner.operand()));
    } else if (buckets instanceof Infix infix && infix.operator() != Operator.OR) {
      return infix.with(addedAtOnce(infix.left()), addedAtOnce(infix.right()));
    } else if (buckets instanceof Apply call && !Shapes.replaces(call, HistogramQuantile.EDGE)) {
      List<Syntax> arguments = call.operands().stream().map(this::addedAtOnce).toList();
      return new Apply(call.column(), call.function(), arguments);
    }
    throw buckets.refusal(
        "this may merge histograms whose buckets differ: add them up in one sum by (le)");
  }

  private boolean isUnaggregated(Syntax syntax) {
    return Shapes.isPerServer(syntax, schema) && Shapes.hasUnaggregatedSeries(syntax);
  }

  /** Each series is then a group of its own. */
  private static Syntax byItsOwnLabels(Syntax perServer) {
    List<String> labels = Shapes.labelsOf(perServer);
    return labels == null ? packed(perServer) : eachSeries(perServer, LabelChoice.only(labels));
  }

  private static Syntax packed(Syntax perServer) {
    return unpacking(packing(eachSeries(perServer, LabelChoice.ALL), List.of()));
  }

  private static Reduce eachSeries(Syntax perServer, LabelChoice by) {
    // An agent does not take the max without () of two series with equal labels, so none are added.
    Syntax distinct =
        new Reduce(perServer.column(), Aggregate.MAX, null, LabelChoice.ALL, perServer);
    return new Reduce(perServer.column(), Aggregate.SUM, null, by, distinct);
  }
}
