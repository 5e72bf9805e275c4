package io.leeway.model.query;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Calendar;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.GroupAggregate;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Join;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Leaders;
import io.leeway.model.formula.MathFunction;
import io.leeway.model.formula.Ranking;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Tie;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.SeriesSelector;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits an expression into terms, which are the innermost aggregates over servers, and a {@link
 * Formula} over their results.
 *
 * <p>A label that every part of the expression keeps apart divides the <i>members</i> that have it:
 * the query is answered for each of its values separately, and a silent server affects only its own
 * group. Among the servers that lack it, it is a <i>key</i>, whose values the agents report. So is
 * any other label in a {@code by}.
 */
final class Splitter {
  private static final int MAX_TERMS = 16;

  private final Schema schema;
  private final Syntax root;
  private final List<String> by;
  private final @Nullable List<String> gaugeLabels;
  private final Terms terms;

  /** The keys are those of the labels that could divide the members which these members lack. */
  private Splitter(Syntax syntax, Schema schema, List<String> keys) {
    this.schema = schema;
    this.root = new Normalizer(schema).normalizeWhole(syntax);
    List<String> named = Shapes.namedLabels(syntax);
    // A window has all its groups at once, so the terms beside it must too.
    this.by = Subqueries.areIn(root) ? List.of() : separableLabels(named);
    this.gaugeLabels =
        areAllOfGauges(root)
            ? named.stream().filter(Schema::mayBeOfEither).sorted().toList()
            : null;
    List<String> dividing = by.stream().filter(label -> !keys.contains(label)).toList();
    this.terms = new Terms(schema, dividing, gaugeLabels, gaugeLabels != null && keys.isEmpty());
  }

  /** Throws {@link QuerySyntaxException}, which says what to write instead. */
  static Expression split(Syntax syntax, Schema schema) {
    checkNames(syntax, schema);
    if (!hasMetric(syntax)) {
      return splitForGroup(syntax, schema, List.of(), List.of());
    } else if (!schema.manner().isAlert()
        && !schema.manner().isOfSteps()
        && Shapes.isPerServer(unsorted(syntax), schema)
        && Shapes.labelsOf(syntax) == null) {
      Terms terms = Terms.ofSeries(schema);
      Formula listing = terms.addListing(unsorted(syntax), Need.REQUIRED, null);
      terms.finish();
      return terms.expression(syntax, listing);
    }
    Expression whole = splitForGroup(syntax, schema, List.of(), List.of());
    if (whole.parts().stream()
            .filter(Formula.Leaf.class::isInstance)
            .map(leaf -> whole.uses().get(((Formula.Leaf) leaf).term()))
            .filter(use -> use.need().compareTo(Need.WITNESS) < 0)
            .count()
        > MAX_TERMS) {
      throw syntax.refusal("a query can have at most " + MAX_TERMS + " aggregates over servers");
    }
    // A server without labels may come at any time, so what it would be asked must be possible.
    whole.lacking(whole.by().stream().filter(Schema::mayBeOfEither).toList());
    return whole;
  }

  /** Splits an {@linkplain #isAlertOnEachServer alert on each server}. */
  static Expression splitForEachServer(Syntax syntax, Schema schema) {
    checkNames(syntax, schema);
    Terms terms = Terms.ofSeries(schema);
    Formula offenders = terms.addOffenders(syntax, gaugeLabelsOf(syntax, schema));
    terms.finish();
    return terms.expression(syntax, offenders);
  }

  private static void checkNames(Syntax syntax, Schema schema) {
    String text = syntax.toString();
    if (!hasMetric(syntax) && schema.manner().equals(Manner.PLAIN)) {
      throw syntax.refusal("a query must name a metric");
    } else if (text.contains("__name__")) {
      throw syntax.refusal("__name__ is not a label here: write one query for each metric");
    } else if (text.contains(PackedLabels.NAME) || text.contains(SeriesSelector.PARTIAL)) {
      throw syntax.refusal("Leeway keeps __labels__ and __partial__ for its own use");
    } else if (syntax.parts().anyMatch(Splitter::isNumberInPromql)) {
      throw syntax.refusal("Inf and NaN are not supported: write a finite number");
    }
  }

  /**
   * Splits an expression for members that lack some of the labels which divide it.
   *
   * @param keys the labels by which their series are grouped instead
   * @param guarded the labels that their series must be shown to lack too
   */
  static Expression splitForGroup(
      Syntax syntax, Schema schema, List<String> keys, List<String> guarded) {
    Splitter splitter = new Splitter(syntax, schema, keys);
    Formula formula = splitter.formula(splitter.root, Need.REQUIRED);
    splitter.terms.finish();
    if (!guarded.isEmpty()) {
      splitter.addGuards(guarded);
    }
    return splitter.terms.expression(syntax, formula);
  }

  /** Whether it is a condition that agents judge, each for its own server. */
  static boolean isAlertOnEachServer(Syntax syntax, Schema schema) {
    return schema.manner().isAlert()
        && hasMetric(syntax)
        && Shapes.isPerServer(syntax, schema)
        && (schema.listsOffenders() || gaugeLabelsOf(syntax, schema) == null);
  }

  private static @Nullable List<String> gaugeLabelsOf(Syntax syntax, Schema schema) {
    return Shapes.hasUnaggregatedSeries(syntax)
        ? null
        : new Splitter(syntax, schema, List.of()).gaugeLabels;
  }

  static QuerySyntaxException refusalOfKey(Reduce reduce, String label) {
    return reduce.refusal(
        "%s can be grouped only by labels of servers: select one value of %s in each query"
            .formatted(reduce.aggregate(), label));
  }

  private static boolean isNumberInPromql(Syntax part) {
    return part instanceof Syntax.Series series
        && (series.metric().equalsIgnoreCase("Inf") || series.metric().equalsIgnoreCase("NaN"));
  }

  private static Syntax unsorted(Syntax syntax) {
    return Shapes.sorts(syntax) ? Functions.argumentsOf((Apply) syntax).get(0) : syntax;
  }

  private Formula formula(Syntax syntax, Need need) {
    if (Constants.isConstant(syntax)) {
      return new Formula.Fixed(Constants.valueOf(syntax));
    } else if (syntax instanceof Reduce reduce) {
      Formula aggregate = aggregate(reduce, need);
      return ZeroCounts.areDropped(reduce, root, isInnermost(reduce))
          ? new Arithmetic(Operator.GREATER, aggregate, new Formula.Fixed(0))
          : aggregate;
    } else if (syntax instanceof Infix infix && infix.operator().kind() == Operator.Kind.SET) {
      return setOperation(infix, need);
    } else if (syntax instanceof Infix infix) {
      return terms.subqueries().addAllIn(infix, () -> arithmetic(infix, need));
    } else if (syntax instanceof Apply call) {
      return Subqueries.isCallOfOne(call) ? terms.subqueries().add(call, need) : call(call, need);
    } else if (syntax instanceof Syntax.Alerts alerts) {
      return terms.subqueries().add(alerts);
    } else if (syntax instanceof Syntax.Subquery) {
      throw syntax.refusal("put a function around the subquery, as in max_over_time(sum(m)[5m:])");
    }
    throw syntax.refusal("expected a metric or a number, but found a string");
  }

  private Formula aggregate(Reduce reduce, Need need) {
    Aggregate aggregate = reduce.aggregate();
    List<String> keys = terms.keysAmong(reduce.by().labels());
    LabelChoice kept = new LabelChoice(reduce.by().mode(), keys);
    if (aggregate.isRanking() && !(reduce.equals(root) && Normalizer.mayRank(reduce, schema))) {
      Ranking ranking = Terms.ranking(reduce, formula(reduce.operand(), need));
      return new Leaders(ranking.k(), ranking.direction(), kept, ranking.operand());
    } else if (reduce.parameter() != null && !keys.isEmpty()) {
      throw refusalOfKey(reduce, keys.get(0));
    } else if (isInnermost(reduce)) {
      return terms.add(reduce, need);
    } else if (aggregate == Aggregate.QUANTILE) {
      throw reduce.refusal(
          "a quantile is of servers, not of groups: use min, max or avg, or group by instance");
    }
    Formula operand = formula(reduce.operand(), need);
    return aggregate.isRanking()
        ? Terms.ranking(reduce, operand)
        : new GroupAggregate(aggregate.onServer(), kept, operand);
  }

  private Formula setOperation(Infix infix, Need need) {
    if (infix.operands().stream().anyMatch(Shapes::isScalar)) {
      throw infix.refusal(infix.operator().symbol() + " needs series: write vector(0) for 0");
    }
    boolean isFallback = infix.operator() == Operator.OR && !Shapes.isCondition(infix);
    Formula left = formula(infix.left(), isFallback ? Need.OPTIONAL : need);
    boolean mayLackRight =
        infix.operator() == Operator.UNLESS || (isFallback && hasMetric(infix.left()));
    Formula right = formula(infix.right(), mayLackRight ? Need.OPTIONAL : need);
    LabelChoice matched =
        Labels.areOpen(left.labels()) || Labels.areOpen(right.labels())
            ? infix.matching().on()
            : LabelChoice.only(matchedLabels(infix, left, right));
    return new SetOperation(infix.operator(), left, right, matched);
  }

  private Formula arithmetic(Infix infix, Need need) {
    Operator operator = infix.operator();
    if (operator == Operator.POWER) {
      throw infix.refusal(operator.symbol() + " can be used on numbers, or inside an aggregate");
    }
    Formula left = formula(infix.left(), need);
    Formula right = formula(infix.right(), need);
    if (infix.operands().stream().noneMatch(Shapes::isScalar) && !isPlain(infix, left, right)) {
      return join(infix, left, right);
    }
    return withTies(infix, between(infix, left, right));
  }

  /** The result of a filter is the value of the series, on whichever side they are. */
  static Arithmetic between(Infix infix, Formula left, Formula right) {
    Operator operator = infix.operator();
    return operator.kind() == Operator.Kind.FILTER && Shapes.isScalar(infix.left())
        ? new Arithmetic(operator.mirrored(), right, left)
        : new Arithmetic(operator, left, right);
  }

  private Formula withTies(Infix infix, Arithmetic plain) {
    try {
      Ties.Near near = Ties.nearOf(infix);
      if (near != null) {
        return Proportions.of(infix, plain, near, sum -> terms.add(sum, Need.WITNESS));
      }
      List<Formula> witnesses =
          Ties.witnessesOf(infix).stream().map(sum -> terms.add(sum, Need.WITNESS)).toList();
      return witnesses.isEmpty() ? plain : new Tie(plain, witnesses);
    } catch (QuerySyntaxException tooLargeForAgents) {
      return plain;
    }
  }

  /** Refuses an operator that matches on all labels, between groups that have different ones. */
  private Formula join(Infix infix, Formula left, Formula right) {
    if (infix.matching().equals(Matching.DEFAULT)
        && !schema.manner().allowsNoSeries()
        && !Labels.areOpen(left.labels())
        && !Labels.areOpen(right.labels())) {
      throw infix
          .right()
          .refusal(
              "expected the same \"by\" on both sides; if the right side has fewer labels, write"
                  + " on (its labels) group_left before it");
    }
    return new Join(infix.operator(), left, right, infix.matching());
  }

  /** Whether the labels alone show that each group has at most one partner, and gains no label. */
  private static boolean isPlain(Infix infix, Formula left, Formula right) {
    List<String> matched = matchedLabels(infix, left, right);
    boolean matches =
        switch (infix.matching().cardinality()) {
          case ONE_TO_ONE -> left.labels().equals(matched) && right.labels().equals(matched);
          case GROUP_LEFT -> left.labels().containsAll(matched) && right.labels().equals(matched);
          case GROUP_RIGHT -> left.labels().equals(matched) && right.labels().containsAll(matched);
        };
    List<String> all = requireNonNull(Shapes.union(left.labels(), right.labels()));
    return matches
        && !Labels.areOpen(all)
        && infix.matching().copied().stream().filter(all::contains).allMatch(matched::contains);
  }

  private static List<String> matchedLabels(Infix infix, Formula left, Formula right) {
    return requireNonNull(Shapes.union(left.labels(), right.labels())).stream()
        .filter(infix.matching().on()::keeps)
        .toList();
  }

  private Formula call(Apply call, Need need) {
    List<Syntax> arguments = call.operands();
    return switch (call.function()) {
      case "time" -> new Formula.Time();
      case "absent" -> new Formula.Absent(formula(arguments.get(0), Need.OPTIONAL));
      case "vector" -> single(call, formula(arguments.get(0), need));
      case "scalar" -> orNaN(single(call, formula(arguments.get(0), need)));
      case "histogram_quantile" -> histogramQuantile(call, formula(arguments.get(1), need));
      case "label_replace" -> relabel(call, formula(arguments.get(0), need));
      case PackedLabels.NAME -> new Formula.Unpack(formula(arguments.get(0), need));
      case "label_join" -> throw call.refusal("write label_join inside the aggregate");
      default ->
          Calendar.has(call.function())
              ? new Calendar(call.function(), formula(arguments.get(0), need))
              : mathFunction(call, need);
    };
  }

  private static Formula single(Apply call, Formula operand) {
    if (!operand.labels().isEmpty()) {
      throw call.refusal(call.function() + " needs a number");
    }
    return operand;
  }

  /** In PromQL, the scalar of no series is NaN. */
  private static Formula orNaN(Formula single) {
    return new SetOperation(Operator.OR, single, new Formula.Fixed(Double.NaN), LabelChoice.NONE);
  }

  private Formula histogramQuantile(Apply call, Formula buckets) {
    if (buckets.labels().stream().noneMatch(HistogramQuantile::isOfBuckets)) {
      throw call.refusal("write histogram_quantile(0.99, sum by (le) (rate(m_bucket[1m])))");
    }
    return terms.quantileOf(Constants.checkQuantile(call.operands().get(0)), buckets);
  }

  private static Formula relabel(Apply call, Formula operand) {
    List<String> texts = Functions.textsOf(call);
    QuerySyntaxException.at(call.column(), () -> Regex.compile(texts.get(3)));
    return new Formula.Relabel(operand, texts.get(0), texts.get(1), texts.get(2), texts.get(3));
  }

  private Formula mathFunction(Apply call, Need need) {
    if (Functions.overWindow(call) != null) {
      throw call.refusal(
          "write it inside the aggregate: sum(%s(m[1m]))".formatted(call.function()));
    }
    Call.Function function = Functions.ofValues(call);
    List<Double> parameters = call.operands().stream().skip(1).map(Constants::valueOf).toList();
    if (function == Call.Function.ROUND && parameters.get(0) <= 0) {
      throw call.refusal("round to a number that is more than zero");
    } else if (function == Call.Function.CLAMP && parameters.get(0) > parameters.get(1)) {
      throw call.refusal("write the lower limit first");
    }
    return new MathFunction(function, formula(call.operands().get(0), need), parameters);
  }

  /**
   * The labels in whose values every part of the expression keeps the servers apart.
   *
   * @param named the labels that it tests or groups by. Any other, as in {@code on (job)}, is a key
   */
  private List<String> separableLabels(List<String> named) {
    List<Syntax> parts = fleetParts(root).toList();
    return parts.stream()
        .filter(Reduce.class::isInstance)
        .flatMap(part -> ((Reduce) part).by().labels().stream())
        .filter(
            label ->
                schema.namesServer(label) || (named.contains(label) && Schema.mayBeOfEither(label)))
        .filter(label -> parts.stream().allMatch(part -> keepsApart(part, label)))
        .distinct()
        .sorted()
        .toList();
  }

  private void addGuards(List<String> lacked) {
    for (Syntax part : fleetParts(root).toList()) {
      if (part instanceof Reduce reduce && isInnermost(reduce)) {
        terms.addGuard(reduce, lacked);
      }
    }
  }

  private boolean keepsApart(Syntax part, String label) {
    if (part instanceof Reduce reduce) {
      return reduce.by().keeps(label)
          && (!isInnermost(reduce)
              || schema.namesServer(label)
              || Shapes.keepsServerLabel(reduce.operand(), label));
    } else if (part instanceof Infix infix) {
      return infix.matching().on().keeps(label);
    } else if (part instanceof Apply call) {
      return switch (call.function()) {
        case "scalar", "vector", "absent" -> false;
        case "histogram_quantile" -> !HistogramQuantile.isOfBuckets(label);
        case "label_replace" -> !Functions.textsOf(call).contains(label);
        default -> true;
      };
    }
    return true;
  }

  /**
   * An aggregate of aggregates is of series, and so is an alert that allows none, since a gauge's
   * sum is 0 even with no members.
   */
  private boolean areAllOfGauges(Syntax normalized) {
    return schema.isDeclared()
        && !schema.manner().allowsNoSeries()
        && hasMetric(normalized)
        && !Subqueries.areIn(normalized)
        && fleetParts(normalized)
            .filter(Reduce.class::isInstance)
            .map(Reduce.class::cast)
            .allMatch(reduce -> reduce.by().labels().equals(by) && Terms.isOfGauge(reduce))
        && fleetParts(normalized).noneMatch(part -> Shapes.isCallOf(part, "label_replace"));
  }

  /** The parts that coordinators evaluate, down to the innermost aggregates. */
  private Stream<Syntax> fleetParts(Syntax syntax) {
    if (syntax instanceof Reduce reduce && isInnermost(reduce)) {
      return Stream.of(syntax);
    }
    return Stream.concat(Stream.of(syntax), syntax.operands().stream().flatMap(this::fleetParts));
  }

  private boolean isInnermost(Reduce reduce) {
    return Shapes.isPerServer(reduce.operand(), schema);
  }

  private static boolean hasMetric(Syntax syntax) {
    return syntax
        .parts()
        .anyMatch(part -> part instanceof Syntax.Series || Subqueries.isLookup(part));
  }
}
