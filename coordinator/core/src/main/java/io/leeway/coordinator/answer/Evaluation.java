package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A query's values for one group of its members, at one instant. */
public final class Evaluation {
  /** This pays for summarising and merging a key, and limits how many a token's queries hold. */
  private static final long STEPS_PER_EXTRA_KEY = 16;

  /** The first evaluation was within its query's limit, and a supposed one has few more keys. */
  private static final long MOST_STEPS_TO_SUPPOSE = 10_000_000;

  private final List<Value> values;
  private final List<Value> gone;
  private final @Nullable Value rest;
  private final BitSet termsWithData;
  private final @Nullable Silence silence;

  /**
   * Takes the values in order.
   *
   * @param rest stands for the groups of series that are not among the values, and has no interval.
   *     It is null if there is always exactly one value
   * @param termsWithData the terms of gauges that have members, and those of series that have some
   */
  public Evaluation(List<Value> values, @Nullable Value rest, BitSet termsWithData) {
    this(values, List.of(), rest, termsWithData, null);
  }

  private Evaluation(
      List<Value> values,
      List<Value> gone,
      @Nullable Value rest,
      BitSet termsWithData,
      @Nullable Silence silence) {
    this.silence = silence;
    this.values = values;
    this.gone = gone;
    this.rest = rest;
    this.termsWithData = termsWithData;
  }

  /**
   * Evaluates a query's formula over the results of its terms.
   *
   * @param members how many sources are members of any of the terms
   * @param termsAgree whether the terms lack the same ones of the members that they share
   */
  public static Evaluation of(
      Query query, List<TermResult> terms, int members, boolean termsAgree, WorkMeter meter) {
    for (TermResult term : terms) {
      KeyedSummary keys = term.overAll();
      meter.charge(keys.size() + STEPS_PER_EXTRA_KEY * TermSummary.extraKeysOf(keys));
    }
    List<Operand> operands = Operand.ofAll(terms, query.expression());
    Evaluation evaluation =
        new FormulaResult(query, operands, members, termsAgree, terms.get(0).instantUs(), meter)
            .evaluation();
    return query.alert() != null && evaluation.coverage().missing().isAnyLasting()
        ? evaluation.clearingOnlyOverAll()
        : evaluation;
  }

  /** Evaluates a query again with other values, which is not charged to it. */
  public static Evaluation supposing(
      Query query, List<TermResult> terms, int members, boolean termsAgree) {
    return of(query, terms, members, termsAgree, meterToSuppose());
  }

  static WorkMeter meterToSuppose() {
    return new WorkMeter(MOST_STEPS_TO_SUPPOSE);
  }

  /** Of a query of which nothing can be said. */
  public static Evaluation unavailable(Reason reason) {
    Value none = new Value(Labels.NONE, Result.unavailable(reason), null);
    return new Evaluation(List.of(none), null, new BitSet());
  }

  /**
   * Returns the evaluation of a formula that needs a term without members. It still names the
   * members that its other terms miss, since a group may be listed only because of them.
   */
  public static Evaluation lackingATerm(
      Query query, List<TermResult> terms, int members, Reason reason) {
    List<Operand> operands =
        IntStream.range(0, terms.size())
            .mapToObj(index -> Operand.of(terms.get(index), query.expression(), index))
            .toList();
    Coverage coverage = Coverage.ofTerms(operands, members, query);
    return coverage.isComplete()
        ? unavailable(reason)
        : unavailable(reason).map(result -> result.withCoverage(coverage));
  }

  /** Its one value. The query must have no groups of series. */
  public Result result() {
    return values.get(0).result();
  }

  /** Returns the results of its values, in order. */
  public List<Result> results() {
    List<Result> results = new ArrayList<>(values.size());
    values.forEach(value -> results.add(value.result()));
    return results;
  }

  /** Returns whether the members that reported may have groups that are not among the values. */
  public boolean mayLackGroups() {
    return rest != null && rest.result().coverage().tolerated() && rest.result().actOn() == null;
  }

  /** Returns whether it is an alert of which sharper values might decide some condition. */
  public boolean isUndecided() {
    for (Value value : values) {
      Condition condition = value.condition();
      if (condition != null
          && condition.overTolerated() == Truth.UNKNOWN
          && value.result().coverage().tolerated()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a value that has all its members misses its bound. */
  public boolean isAnyTooWide() {
    for (Value value : values) {
      if (value.result().reason() == Reason.TOO_WIDE) {
        return true;
      }
    }
    return false;
  }

  /** With each of its results changed. */
  public Evaluation map(UnaryOperator<Result> change) {
    return mapValues(value -> value.with(change.apply(value.result())));
  }

  /** Returns the coverage of the members, which its groups of series share. */
  public Coverage coverage() {
    return (rest == null ? values.get(0) : rest).result().coverage();
  }

  public List<Value> values() {
    return values;
  }

  /** The groups of an alert that are no longer among the values, but have a past of their own. */
  public List<Value> gone() {
    return gone;
  }

  public @Nullable Value rest() {
    return rest;
  }

  /** Returns the same evaluation of an alert, with the means to work it out from last values. */
  public Evaluation with(Silence ofMissing) {
    return new Evaluation(values, gone, rest, termsWithData, ofMissing);
  }

  public @Nullable Silence silence() {
    return silence;
  }

  /** Returns the same evaluation, in which a term counts as having no members. */
  public Evaluation withoutDataOf(int term) {
    BitSet fewer = (BitSet) termsWithData.clone();
    fewer.clear(term);
    return new Evaluation(values, gone, rest, fewer, silence);
  }

  /**
   * Returns the same evaluation, with no tolerance in the values that have all the labels of one of
   * some groups. A group that has no such value is listed as unknown.
   */
  public Evaluation withUnknown(List<SortedMap<String, String>> groups) {
    if (groups.isEmpty()) {
      return this;
    }
    Map<List<String>, Set<Labels>> byNames = new HashMap<>();
    for (SortedMap<String, String> group : groups) {
      byNames
          .computeIfAbsent(List.copyOf(group.keySet()), first -> new HashSet<>())
          .add(Labels.of(group));
    }
    Set<Labels> unlisted = new TreeSet<>();
    byNames.values().forEach(unlisted::addAll);
    List<Value> changed = new ArrayList<>(values);
    byNames.forEach(
        (names, unknown) ->
            changed.replaceAll(
                value -> {
                  Labels group = value.labels().only(names);
                  if (!unknown.contains(group)) {
                    return value;
                  }
                  unlisted.remove(group);
                  return value.notTolerated();
                }));
    return withValues(changed, unlisted);
  }

  /**
   * Returns the same evaluation, with no tolerance wherever another that may as well be true
   * differs from it. A group that only the other has is listed as unknown.
   */
  public Evaluation agreeingWith(Evaluation other, Bound bound) {
    Map<Labels, Value> others = other.byLabels();
    List<Value> agreed = new ArrayList<>(values.size());
    for (Value value : values) {
      agreed.add(value.agreeingWith(others.remove(value.labels()), bound));
    }
    return withValues(agreed, others.keySet());
  }

  private Evaluation withValues(List<Value> known, Set<Labels> unknown) {
    List<Value> all = known;
    if (rest != null && !unknown.isEmpty()) {
      all = new ArrayList<>(known);
      unknown.stream().map(rest::unknownAs).forEach(all::add);
      all.sort(Comparator.comparing(Value::labels));
    }
    return new Evaluation(all, gone, rest, termsWithData, silence);
  }

  /** Returns the same evaluation, with the usable values and the verdicts of a tolerant one. */
  public Evaluation toleratedAsIn(Evaluation tolerant) {
    Map<Labels, Value> others = tolerant.byLabels();
    List<Value> better = new ArrayList<>(values);
    better.replaceAll(value -> value.toleratedAs(others.getOrDefault(value.labels(), value)));
    return new Evaluation(better, gone, rest, termsWithData, silence);
  }

  /**
   * Returns the same evaluation of an alert, whose condition holds wherever it does in two others.
   */
  public Evaluation firingAsInBoth(Evaluation tolerant, Evaluation other) {
    Map<Labels, Value> others = other.byLabels();
    Map<Labels, Value> holding = tolerant.byLabels();
    holding
        .values()
        .removeIf(
            value ->
                !value.holds()
                    || !others.containsKey(value.labels())
                    || !others.get(value.labels()).holds());
    List<Value> better = new ArrayList<>(values);
    better.replaceAll(
        value ->
            value.holds() || !holding.containsKey(value.labels())
                ? value
                : new Value(
                    value.labels(), value.result(), holding.get(value.labels()).condition()));
    return new Evaluation(better, gone, rest, termsWithData, silence);
  }

  private Map<Labels, Value> byLabels() {
    Map<Labels, Value> all = new TreeMap<>();
    values.forEach(value -> all.put(value.labels(), value));
    return all;
  }

  /**
   * Returns the same evaluation of an alert, which no tolerance clears. The groups of series that
   * others report may still clear, so that their pages end.
   */
  public Evaluation clearingOnlyOverAll() {
    return mapValues(Evaluation::failingOnlyOverAllIfUnlabelled);
  }

  /** As {@link #clearingOnlyOverAll}, but a listed group without labels may still clear too. */
  public Evaluation clearingTheRestOnlyOverAll() {
    return rest == null
        ? clearingOnlyOverAll()
        : new Evaluation(
            values, gone, failingOnlyOverAllIfUnlabelled(rest), termsWithData, silence);
  }

  private static Value failingOnlyOverAllIfUnlabelled(Value value) {
    return value.condition() != null && value.labels().equals(Labels.NONE)
        ? new Value(value.labels(), value.result(), value.condition().failingOnlyOverAll())
        : value;
  }

  boolean hasData(int term) {
    return termsWithData.get(term);
  }

  public Evaluation decided(
      List<Value> decidedValues, List<Value> goneValues, @Nullable Value decidedRest) {
    return new Evaluation(decidedValues, goneValues, decidedRest, termsWithData, silence);
  }

  /** For a query that lacks data. A group that is not listed has ended if no member is left. */
  Evaluation neverFailing() {
    Evaluation doubted = mapValues(Value::neverFailing);
    return rest != null && rest.result().members() == 0
        ? new Evaluation(doubted.values, gone, rest, termsWithData, silence)
        : doubted;
  }

  Evaluation withValuesUndecided() {
    List<Value> undecided =
        values.stream()
            .map(
                value ->
                    value.condition() == null
                        ? value
                        : new Value(value.labels(), value.result(), Condition.UNKNOWN))
            .toList();
    return new Evaluation(undecided, gone, rest, termsWithData, silence);
  }

  private Evaluation mapValues(UnaryOperator<Value> change) {
    List<Value> changed = new ArrayList<>(values.size());
    values.forEach(value -> changed.add(change.apply(value)));
    return new Evaluation(
        changed,
        gone.isEmpty() ? gone : gone.stream().map(change).toList(),
        rest == null ? null : change.apply(rest),
        termsWithData,
        silence);
  }
}
