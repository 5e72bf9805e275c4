package io.leeway.model.query;

import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Ranking;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.model.reduction.Count;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the terms of one expression, and the formulas that read them. */
final class Terms {
  /** Has no value and decides no alert, since 1 / 0 is undefined. */
  static final Formula UNKNOWN =
      new Arithmetic(
          Operator.GREATER,
          new Arithmetic(Operator.DIVIDE, new Formula.Fixed(1), new Formula.Fixed(0)),
          new Formula.Fixed(0));

  private static final Selector NOBODY =
      new Selector(List.of(new Matcher(Schema.INSTANCE, Matcher.Operator.EQUALS, "")));

  private static final List<String> SERVER = List.of(Schema.INSTANCE);

  private final Schema schema;
  private final List<String> by;

  /** The labels that a query of plain aggregates of declared metrics names, and otherwise null. */
  private final @Nullable List<String> gaugeLabels;

  private final boolean ofGauges;
  private final List<Term> terms = new ArrayList<>();
  private final List<Expression.Use> uses = new ArrayList<>();
  private final Subqueries subqueries;

  /**
   * Starts with no terms.
   *
   * @param by the labels that divide the members, and so are the keys of no term
   * @param ofGauges false in a group of servers that lack a label, since none gives its gauge
   */
  Terms(Schema schema, List<String> by, @Nullable List<String> gaugeLabels, boolean ofGauges) {
    this.schema = schema;
    this.by = by;
    this.gaugeLabels = gaugeLabels;
    this.ofGauges = ofGauges;
    this.subqueries = new Subqueries(schema);
  }

  static Terms ofSeries(Schema schema) {
    return new Terms(schema, List.of(), null, false);
  }

  /** Whether it would be an aggregate of one plain number from each server, if that is a gauge. */
  static boolean isOfGauge(Reduce reduce) {
    boolean counts = reduce.aggregate() == Aggregate.COUNT;
    if (reduce.aggregate() == Aggregate.GROUP
        || (counts && Constants.thresholdOf(reduce.operand()) == null)) {
      return false;
    }
    return gaugeIn(reduce) instanceof Series series
        && series.window().isZero()
        && series.offset().isZero();
  }

  static Ranking ranking(Reduce reduce, Formula groups) {
    TopK top = (TopK) reductionOf(reduce);
    return new Ranking(top.k(), top.direction(), groups);
  }

  /** Stands in for an expression that cannot be split. It has the members of one metric. */
  static Expression unanswerable(Syntax syntax, Schema schema, String metric) {
    Terms terms = ofSeries(schema);
    terms.addAnySeries(metric, new Selector(List.of()), Need.REQUIRED);
    return terms.expression(syntax, UNKNOWN);
  }

  Subqueries subqueries() {
    return subqueries;
  }

  List<String> keysAmong(List<String> labels) {
    return labels.stream().filter(label -> !by.contains(label)).toList();
  }

  /** Adds the terms that follow those of the formula, and come before any guard. */
  void finish() {
    // An answer is made when its terms are in, so even a constant needs one. The terms also say
    // which zones a query needs: those of its windows' servers, or all of them for the pages.
    Set<Selector> reaches = new LinkedHashSet<>();
    for (Lookup lookup : subqueries.lookups()) {
      if (!(lookup instanceof Lookup.Window window)) {
        reaches.add(NOBODY);
      } else if (terms.isEmpty()) {
        window.inner().terms().forEach(term -> reaches.add(nobodyOf(term.selector())));
      }
    }
    if (terms.isEmpty() && reaches.isEmpty()) {
      reaches.add(NOBODY);
    } else if (schema.manner().allowsPartialWindows()) {
      for (Term count : PartialWindows.countsFor(terms)) {
        leaf(count, new Expression.Use(Aggregate.COUNT, Need.PARTIAL), List.of());
      }
    }
    for (Selector reach : reaches.contains(NOBODY) ? Set.of(NOBODY) : reaches) {
      addAnySeries("up", reach, Need.OPTIONAL);
    }
  }

  /** Returns a selector of no servers, which pins rule out wherever they do the given one. */
  private static Selector nobodyOf(Selector members) {
    return new Selector(
        Stream.concat(
                members.matchers().stream()
                    .filter(test -> Schema.mayBeOfEither(test.label()))
                    .map(Matcher::asWritten),
                NOBODY.matchers().stream())
            .toList());
  }

  private void addAnySeries(String metric, Selector members, Need need) {
    Aggregation any = Aggregation.of(Aggregation.Function.GROUP, SeriesSelector.of(metric));
    leaf(
        new Term(Reduction.MAX, any, members),
        new Expression.Use(Aggregate.GROUP, need),
        List.of());
  }

  Expression expression(Syntax syntax, Formula formula) {
    return new Expression(
        syntax, schema, formula, List.copyOf(terms), List.copyOf(uses), by, subqueries.lookups());
  }

  /** For an aggregate of what agents can evaluate. */
  Formula add(Reduce reduce, Need need) {
    Syntax condition =
        reduce.operand().parts().filter(Shapes::isCondition).findFirst().orElse(null);
    if (condition == null
        || need != Need.REQUIRED
        || reduce.aggregate() == Aggregate.COUNT
        || !schema.manner().isAlert()
        || schema.manner().allowsNoSeries()) {
      return addAggregate(reduce, need);
    }
    Formula ofPassing = addAggregate(reduce, Need.OPTIONAL);
    addCountsOfJudged(condition, null);
    return ofPassing;
  }

  private Formula addAggregate(Reduce reduce, Need need) {
    Expression.Use use = new Expression.Use(reduce.aggregate(), need);
    if (ofGauges) {
      Series gauge = (Series) gaugeIn(reduce);
      Term term =
          new Term(
              reductionOf(reduce),
              SeriesSelector.of(gauge.metric()),
              Selector.of(gauge.selector().matchers(), Matcher.IfAbsent.PASSES_WITH_INPUTS),
              gaugeLabels);
      return reduce.aggregate().isRanking()
          ? ranking(reduce, leaf(term, use, SERVER))
          : leaf(term, use, List.of());
    }
    List<String> keys = keysAmong(reduce.by().labels());
    if (keys.stream().anyMatch(schema::isId)) {
      throw reduce.refusal("write instance in place of id");
    }
    ServerPart part = new ServerPart(reduce.operand(), schema, null);
    Reduction reduction = reductionOf(reduce);
    return switch (reduce.aggregate()) {
      case COUNT -> leaf(part.termCounting(keys), use, keys);
      case AVG ->
          new Arithmetic(
              Operator.DIVIDE,
              leaf(
                  part.term(reduction, Aggregation.Function.SUM, keys),
                  new Expression.Use(Aggregate.SUM, need),
                  keys),
              leaf(
                  part.term(reduction, Aggregation.Function.COUNT, keys),
                  new Expression.Use(Aggregate.SUM, need),
                  keys));
      case QUANTILE -> leaf(part.termOfEachSeries(reduction), use, List.of());
      case TOPK, BOTTOMK -> ranking(reduce, leaf(part.termOfEachSeries(reduction), use, SERVER));
      default -> leaf(part.term(reduction, reduce.aggregate().onServer(), keys), use, keys);
    };
  }

  /**
   * Returns a quantile of some buckets. If they are a plain sum, its term is changed to have cells
   * that can be filtered.
   */
  Formula quantileOf(double q, Formula buckets) {
    if (buckets instanceof Formula.Leaf leaf
        && terms.get(leaf.term()).reduction() == Reduction.SUM) {
      Term sum = terms.get(leaf.term());
      ServerExpression report = HistogramCells.reportFor(q, (Aggregation) sum.expression());
      terms.set(leaf.term(), new Term(new HistogramSum(q), report, sum.selector()));
      return new HistogramQuantile(q, buckets, true);
    }
    return new HistogramQuantile(q, buckets, false);
  }

  /** For an expression with no aggregate. Each series is a group, and the foremost are listed. */
  Formula addListing(Syntax perServer, Need need, @Nullable List<String> labelsForGauge) {
    TopK foremost = new TopK(TopK.MAX_K, isDownward(perServer) ? -1 : 1);
    Term term = new ServerPart(perServer, schema, labelsForGauge).termOfEachSeries(foremost);
    return leaf(term, new Expression.Use(Aggregate.MAX, need), SERVER);
  }

  /**
   * For a condition that each agent judges. Only the series for which it holds are reported.
   * Further terms show that there are series to judge.
   */
  Formula addOffenders(Syntax condition, @Nullable List<String> labelsForGauge) {
    Formula formula = addListing(condition, Need.OPTIONAL, labelsForGauge);
    if (!schema.manner().allowsNoSeries()) {
      addCountsOfJudged(condition, labelsForGauge);
    }
    return formula;
  }

  /**
   * Adds the terms that tell a condition which holds of no series from one that has none to judge.
   */
  private void addCountsOfJudged(Syntax condition, @Nullable List<String> labelsForGauge) {
    for (Syntax judged : alternativesOf(judgedBy(condition))) {
      Term count =
          new ServerPart(judged, schema, labelsForGauge)
              .term(Reduction.SUM, Aggregation.Function.COUNT, List.of());
      leaf(count, new Expression.Use(Aggregate.COUNT, Need.REQUIRED), List.of());
    }
  }

  /** Adds the {@linkplain Need#GUARD guard} of the labels that a group's members lack. */
  void addGuard(Reduce reduce, List<String> lacked) {
    Term count =
        new ServerPart(reduce.operand(), schema, null)
            .term(Reduction.SUM, Aggregation.Function.COUNT, lacked);
    Matcher hasInputs = Matcher.ofGroup(lacked.get(0), "", Matcher.IfAbsent.ONLY_WITH_INPUTS);
    terms.add(ofGauges ? count.narrowed(List.of(hasInputs)) : count);
    uses.add(new Expression.Use(Aggregate.COUNT, Need.GUARD));
  }

  private Formula leaf(Term term, Expression.Use use, List<String> labels) {
    terms.add(new Term(term.reduction(), term.expression(), term.selector(), gaugeLabels));
    boolean mayLack = use.need() == Need.REQUIRED && schema.manner().allowsNoSeries();
    uses.add(mayLack ? new Expression.Use(use.aggregate(), Need.OPTIONAL) : use);
    return new Formula.Leaf(terms.size() - 1, labels);
  }

  private static Syntax gaugeIn(Reduce reduce) {
    return reduce.aggregate() == Aggregate.COUNT && reduce.operand() instanceof Infix comparison
        ? comparison.left()
        : reduce.operand();
  }

  private static Reduction reductionOf(Reduce reduce) {
    BigDecimal parameter =
        reduce.parameter() == null ? BigDecimal.ZERO : reduce.parameter().value();
    return switch (reduce.aggregate()) {
      case MIN -> Reduction.MIN;
      case MAX, GROUP -> Reduction.MAX;
      case QUANTILE -> new Quantile(parameter);
      case TOPK -> new TopK((int) parameter.doubleValue(), 1);
      case BOTTOMK -> new TopK((int) parameter.doubleValue(), -1);
      case COUNT -> {
        Threshold threshold = Constants.thresholdOf(reduce.operand());
        yield threshold == null ? Reduction.SUM : new Count(threshold);
      }
      case SUM, AVG -> Reduction.SUM;
      case STDDEV, STDVAR -> throw new IllegalStateException("no reduction for " + reduce);
    };
  }

  private static boolean isDownward(Syntax condition) {
    return condition instanceof Infix infix
        && (infix.operator().symbol().startsWith("<")
            || (infix.operator().kind() != Operator.Kind.FILTER && isDownward(infix.left())));
  }

  /** An alert that is no condition has series to judge if its first selector has any. */
  private static Syntax judgedBy(Syntax alert) {
    if (Shapes.isCondition(alert)) {
      return ServerPart.withoutFilters(alert);
    }
    Series first =
        (Series) alert.parts().filter(Series.class::isInstance).findFirst().orElseThrow();
    return new Series(
        first.column(), first.metric(), first.selector(), Duration.ZERO, Duration.ZERO);
  }

  private static List<Syntax> alternativesOf(Syntax syntax) {
    return syntax instanceof Infix or && or.operator() == Operator.OR
        ? or.operands().stream().flatMap(side -> alternativesOf(side).stream()).toList()
        : List.of(syntax);
  }
}
