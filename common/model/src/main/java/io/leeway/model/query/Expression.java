package io.leeway.model.query;

import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Found;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Join;
import io.leeway.model.formula.Leaders;
import io.leeway.model.formula.Ranking;
import io.leeway.model.formula.SetOperation;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpressionCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The value that a query asks for, apart from how well and how often. It is immutable. */
public final class Expression {
  /** A fleet has few sets of label names, but its servers could make up any number. */
  private static final int SPLITS_KEPT = 64;

  private final Syntax syntax;
  private final Schema schema;
  private final Formula formula;
  private final List<Term> terms;
  private final List<Use> uses;
  private final List<String> by;
  private final boolean isOfGroup;
  private final Map<Term, Pick> picks;
  private final List<Lookup> lookups;
  private final List<Found> found;
  private final long foundAtUs;

  /* These follow from the formula, and are asked for each group at each beat. */
  private final List<Formula> parts;
  private final List<String> labelsOfSeries;
  private final boolean hasHistogram;
  private final long reachUs;
  private final boolean readsLeases;
  private final List<String> replacedLabels;

  /** The expression as it is split for the members that lack some labels, by those labels. */
  private Map<List<String>, Expression> byLacked = Map.of();

  /**
   * What the query makes of a term. An average is the term divided by its members, and so shares it
   * with the sum.
   */
  public record Use(Aggregate aggregate, Need need) {}

  Expression(
      Syntax syntax,
      Schema schema,
      Formula formula,
      List<Term> terms,
      List<Use> uses,
      List<String> by,
      List<Lookup> lookups) {
    if (terms.stream().anyMatch(it -> !it.isOfGauge() && Specialiser.of(it, List.of()) == null)) {
      throw syntax.refusal(ServerExpressionCodec.TOO_LARGE);
    }
    this.isOfGroup = false;
    this.syntax = syntax;
    this.schema = schema;
    this.formula = formula;
    this.terms = terms;
    this.uses = uses;
    this.by = by;
    this.lookups = lookups;
    this.found = List.of();
    this.foundAtUs = 0;
    this.picks =
        by.isEmpty() && lookups.isEmpty() ? picksBy(schema.sharedLabel(), terms) : Map.of();
    this.parts = formula.parts().toList();
    this.labelsOfSeries = formula.labels();
    this.hasHistogram = parts.stream().anyMatch(HistogramQuantile.class::isInstance);
    this.readsLeases = terms.stream().anyMatch(Liveness::isOfLeases);
    this.replacedLabels = relabellings().map(call -> Functions.textsOf(call).get(0)).toList();
    this.reachUs =
        partsOfKind(Syntax.Series.class)
            .mapToLong(series -> 1_000 * series.window().plus(series.offset()).toMillis())
            .max()
            .orElse(0);
  }

  private Expression(Expression whole, List<Term> narrowed, List<Found> found, long foundAtUs) {
    this.lookups = whole.lookups;
    this.found = found;
    this.foundAtUs = foundAtUs;
    this.isOfGroup = whole.isOfGroup || whole.isGrouped();
    this.syntax = whole.syntax;
    this.schema = whole.schema;
    this.formula = whole.formula;
    this.terms = narrowed;
    this.uses = whole.uses;
    this.by = List.of();
    this.picks = isOfGroup || !lookups.isEmpty() ? Map.of() : picksBy(schema.sharedLabel(), terms);
    this.parts = whole.parts;
    this.labelsOfSeries = whole.labelsOfSeries;
    this.hasHistogram = whole.hasHistogram;
    this.reachUs = whole.reachUs;
    this.readsLeases = whole.readsLeases;
    this.replacedLabels = whole.replacedLabels;
  }

  /** Returns the expression as it was written. */
  public Syntax syntax() {
    return syntax;
  }

  public Schema schema() {
    return schema;
  }

  /** Returns the formula over the terms' results, for one group of members. */
  public Formula formula() {
    return formula;
  }

  /** Returns what its formula is {@linkplain Formula.Given given} besides its terms. */
  public List<Lookup> lookups() {
    return lookups;
  }

  /**
   * Returns the same expression, with what has been found for each of its lookups at an instant.
   */
  public Expression withFound(List<Found> values, long instantUs) {
    return new Expression(this, terms, values, instantUs);
  }

  /** Returns a value for each lookup, or none if they were not found for this instant. */
  public List<Found> foundAt(long instantUs) {
    return instantUs == foundAtUs ? found : List.of();
  }

  /** Returns the formula and all those inside it. */
  public List<Formula> parts() {
    return parts;
  }

  /** Returns the names of the labels that the formula's groups may have, sorted. */
  public List<String> labelsOfSeries() {
    return labelsOfSeries;
  }

  public boolean hasHistogram() {
    return hasHistogram;
  }

  /** Returns how far back its longest window looks, with its offset. */
  public long reachUs() {
    return reachUs;
  }

  /** Returns the terms, which apart from guards are all of gauges or all of series. */
  public List<Term> terms() {
    return terms;
  }

  /** Returns how each term that can be read from a shared one is read. All are of one label. */
  public Map<Term, Pick> picks() {
    return picks;
  }

  /** Returns the terms, with the shared one in place of each that has a pick. */
  public List<Term> sharedTerms() {
    return terms.stream()
        .map(term -> picks.containsKey(term) ? picks.get(term).shared() : term)
        .toList();
  }

  /** Returns one use for each term. */
  public List<Use> uses() {
    return uses;
  }

  /** Returns the labels whose values divide the members that have them into groups. */
  public List<String> by() {
    return by;
  }

  /** Returns whether each result depends only on the series that have its value of a label. */
  public boolean keepsApart(String label) {
    return by.contains(label)
        || (Shapes.isPerServer(syntax, schema) && !replacedLabels().contains(label));
  }

  public boolean isOfGauges() {
    return terms.get(0).isOfGauge();
  }

  /** Whether it is a query of gauges, or a group of one in which series stand for the gauges. */
  public boolean isPlain() {
    return terms.get(0).metricOfMembers() != null;
  }

  /**
   * Whether it has a quantile or a ranking, which cannot be grouped by a label of series. The
   * servers that lack a label then have the empty value, and a {@linkplain Need#GUARD guard}.
   */
  public boolean hasGuards() {
    return isRanking() || uses.stream().anyMatch(use -> use.aggregate() == Aggregate.QUANTILE);
  }

  /** How many of the terms come before the {@linkplain Need#GUARD guards}. */
  public int termsBeforeGuards() {
    int count = uses.size();
    while (uses.get(count - 1).need() == Need.GUARD) {
      count--;
    }
    return count;
  }

  /** Null unless it is just one aggregate of a gauge. */
  public @Nullable Aggregate aggregate() {
    Formula ranked = formula instanceof Ranking ranking ? ranking.operand() : formula;
    return isOfGauges() && ranked instanceof Formula.Leaf ? uses.get(0).aggregate() : null;
  }

  /** False if an earlier release stored it, and this one would refuse it. */
  public boolean isAnswerable() {
    return !formula.equals(Terms.UNKNOWN);
  }

  /** Whether its members are divided into groups. */
  public boolean isGrouped() {
    return !by.isEmpty();
  }

  /** Whether its answers have groups, by the labels of servers or of series. */
  public boolean hasLabels() {
    return isGrouped() || isOfGroup || !labelsOfSeries.isEmpty();
  }

  public boolean isRanking() {
    return formula instanceof Ranking;
  }

  /** The metrics that it names. */
  public List<String> metrics() {
    return syntax
        .partsAtAnyTime()
        .flatMap(part -> Stream.ofNullable(part instanceof Syntax.Series it ? it.metric() : null))
        .distinct()
        .toList();
  }

  /** The labels that it tests or groups by. */
  public List<String> labels() {
    return Shapes.namedLabels(syntax);
  }

  /** The labels that it sets with {@code label_replace} or {@code label_join}. */
  public List<String> replacedLabels() {
    return replacedLabels;
  }

  /** Returns whether any of its terms is {@linkplain Liveness#isOfLeases made from leases}. */
  public boolean readsLeases() {
    return readsLeases;
  }

  private Stream<Syntax.Apply> relabellings() {
    return partsOfKind(Syntax.Apply.class).filter(Shapes::relabels);
  }

  /**
   * Returns the same question, asked of the one group whose members have these labels. They lack
   * any label of {@link #by} that is not given, and their series are grouped by that.
   */
  public Expression ofGroup(Map<String, String> labels) {
    if (by.isEmpty()) {
      return this;
    }
    List<Matcher> tests = new ArrayList<>(by.size());
    List<String> lacked = new ArrayList<>(0);
    for (String label : by) {
      String value = labels.get(label);
      Matcher.IfAbsent ifAbsent = Matcher.IfAbsent.EMPTY_IN_GROUP;
      if (value == null || (value.isEmpty() && hasGuards())) {
        lacked.add(label);
      }
      if ((value == null || value.isEmpty()) && isOfGauges() && !hasGuards()) {
        ifAbsent =
            value == null
                ? Matcher.IfAbsent.ONLY_WITH_INPUTS
                : Matcher.IfAbsent.ONLY_WITHOUT_INPUTS;
      }
      tests.add(Matcher.ofGroup(label, value == null ? "" : value, ifAbsent));
    }
    return lacking(lacked).narrowed(tests);
  }

  /** Returns the same question, asked of all the members that pass some further tests together. */
  public Expression narrowed(List<Matcher> tests) {
    List<Term> narrowed = terms.stream().map(term -> term.narrowed(tests)).toList();
    return new Expression(this, narrowed, List.of(), 0);
  }

  /**
   * Throws {@link QuerySyntaxException} if it could not be answered where some labels are only on
   * series. That decides whether a put is worth accepting, and never what the query means.
   */
  public void checkLabelsOfSeries(Predicate<String> isOnlyOfSeries) {
    List<String> ungroupable =
        hasGuards() ? by.stream().filter(isOnlyOfSeries).toList() : List.of();
    if (!ungroupable.isEmpty()) {
      throw Splitter.refusalOfKey(
          partsOfKind(Syntax.Reduce.class)
              .filter(it -> it.parameter() != null)
              .findFirst()
              .orElseThrow(),
          ungroupable.get(0));
    }
    Lookup.windowsWithin(lookups).forEach(it -> it.inner().checkLabelsOfSeries(isOnlyOfSeries));
    for (Term term : terms) {
      List<Matcher> tests =
          term.selector().matchers().stream()
              .filter(test -> isOnlyOfSeries.test(test.label()))
              .toList();
      if (!tests.isEmpty() && Specialiser.of(term, new Selector(tests).openLabels()) == null) {
        throw syntax.refusal(
            tests.stream()
                .flatMap(test -> Stream.ofNullable(test.problemForAgents()))
                .findFirst()
                .orElse(ServerExpressionCodec.TOO_LARGE));
      }
    }
  }

  /** Returns it as split for members that lack some labels. Throws {@link QuerySyntaxException}. */
  synchronized Expression lacking(List<String> labels) {
    if (labels.isEmpty()) {
      return this;
    } else if (byLacked.isEmpty() || byLacked.size() > SPLITS_KEPT) {
      byLacked = new HashMap<>(0);
    }
    return byLacked.computeIfAbsent(
        labels,
        first ->
            hasGuards()
                ? Splitter.splitForGroup(syntax, schema, List.of(), labels)
                : Splitter.splitForGroup(syntax, schema, labels, List.of()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other == this
        || (other instanceof Expression that
            && syntax.equals(that.syntax)
            && schema.equals(that.schema)
            && formula.equals(that.formula)
            && terms.equals(that.terms)
            && by.equals(that.by));
  }

  @Override
  public int hashCode() {
    return Objects.hash(syntax, schema, terms);
  }

  @Override
  public String toString() {
    return syntax.toString();
  }

  private static Map<Term, Pick> picksBy(String label, List<Term> terms) {
    if (label.isEmpty()) {
      return Map.of();
    }
    Map<Term, Pick> picks = new LinkedHashMap<>();
    for (Term term : terms) {
      Pick.allOf(term).stream()
          .filter(pick -> pick.label().equals(label))
          .forEach(pick -> picks.put(term, pick));
    }
    return Collections.unmodifiableMap(picks);
  }

  private <T> Stream<T> partsOfKind(Class<T> kind) {
    return syntax.parts().filter(kind::isInstance).map(kind::cast);
  }

  /** Returns whether a term stands inside an {@code absent}. */
  public boolean testsAbsenceOf(int term) {
    return parts().stream()
        .filter(Formula.Absent.class::isInstance)
        .flatMap(Formula::parts)
        .anyMatch(part -> part instanceof Formula.Leaf leaf && leaf.term() == term);
  }

  /** Returns whether a lookup stands inside an {@code absent}. */
  public boolean testsAbsenceOfLookup(int lookup) {
    return parts().stream()
        .filter(Formula.Absent.class::isInstance)
        .flatMap(Formula::parts)
        .anyMatch(part -> part instanceof Formula.Given given && given.index() == lookup);
  }

  /** Returns whether its formula has a test, so that a value which is shown may not count. */
  public boolean mayDropValues() {
    return parts().stream()
        .anyMatch(
            part ->
                part instanceof SetOperation
                    || part instanceof Leaders
                    || part instanceof Formula.Absent
                    || (part instanceof Arithmetic it
                        && it.operator().kind() == Operator.Kind.FILTER)
                    || (part instanceof Join join
                        && join.operator().kind() == Operator.Kind.FILTER));
  }

  /** Returns whether it names the label whose meaning depends on its metrics being declared. */
  public boolean namesId() {
    return Shapes.namedLabels(syntax()).contains(Schema.ID)
        && syntax().parts().noneMatch(part -> Shapes.replaces(part, Schema.ID));
  }
}
