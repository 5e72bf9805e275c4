package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.GroupAggregate;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Leaders;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies a query's tolerance to one group of members at one instant, and remembers nothing. {@link
 * io.leeway.coordinator.answer.Coverage} holds the tolerance against the members. This holds it
 * against each term's {@linkplain HolderCount holders} and {@linkplain ShortGroups groups} too. It
 * can take {@code act_on} or a verdict away, but narrows no interval.
 */
final class ToleranceRule {
  private static final List<String> ONLY_EDGES = List.of(HistogramQuantile.EDGE);

  private final Query query;
  private final Expression expression;
  private final Tolerance tolerance;
  private final List<TermResult> terms;

  /** The terms that lack too many as a whole. */
  private final BitSet shortTerms = new BitSet(0);

  /** By term, those of the others that have short groups. */
  private Map<Integer, ShortGroups> shortGroups = Map.of();

  /** The labels of the short groups that are groups of the answer too. */
  private final List<SortedMap<String, String>> unknownGroups = new ArrayList<>(0);

  private boolean lacksOnlyWindows = true;

  /** Whether a missing server may have had a group that nothing can name. */
  private boolean mayLackAnyGroup;

  /**
   * Finds what lacks too many.
   *
   * @param holders gives the holders of the term with an index
   * @param isNew whether some servers may have yet to answer the query for the first time
   */
  ToleranceRule(
      Query query,
      List<TermResult> terms,
      IntFunction<HolderCount> holders,
      List<String> passingLabels,
      boolean isNew) {
    this.query = query;
    this.expression = query.expression();
    this.tolerance = query.tolerance();
    this.terms = terms;
    // An "or silent" has a verdict of its own for each silent server.
    if (tolerance.isNone() || (query.alert() != null && query.alert().countsSilence())) {
      return;
    }
    for (int index = 0; index < terms.size(); index++) {
      TermResult term = terms.get(index);
      Need need = expression.uses().get(index).need();
      if (term.missing() == 0
          || !tolerance.allows(term.missing(), term.members())
          || (need != Need.REQUIRED && need != Need.OPTIONAL)) {
        continue;
      }
      if (term.isBlank() && mayHaveResultWithout(index)) {
        noteShortTerm(index, term.missingMembers().reason() == Reason.WARMING_UP);
      } else if (!term.isBlank()
          && !expression.terms().get(index).isOfGauge()
          && !hasServersToSpare(index)) {
        judgeSeries(index, holders.apply(index), passingLabels, isNew);
      }
    }
  }

  /**
   * Evaluates the query, with its tolerance only where the rule allows it.
   *
   * @param results the terms' results, of which an {@code absent} may have put some in doubt
   */
  Evaluation evaluate(List<TermResult> results, int members, boolean termsAgree, WorkMeter meter) {
    Query strict = shortTerms.isEmpty() ? query : query.withoutTolerance();
    Evaluation evaluation = Evaluation.of(strict, results, members, termsAgree, meter);
    if (!shortTerms.isEmpty() && !mayDoWithoutShortTerms()) {
      return evaluation;
    } else if (!shortTerms.isEmpty()) {
      evaluation =
          evaluation.toleratedAsIn(
              Evaluation.supposing(query, withShortTermsOpen(results), members, termsAgree));
      List<TermResult> last = query.alert() == null ? null : withShortTermsAsLastReported(results);
      if (last != null) {
        evaluation =
            evaluation.firingAsInBoth(
                Evaluation.supposing(query, results, members, termsAgree),
                Evaluation.supposing(query, last, members, termsAgree));
      }
    }
    if (!shortGroups.isEmpty() && !(expression.formula() instanceof Formula.Leaf)) {
      for (List<TermResult> supposed :
          List.of(
              supposing(results, ShortGroups::asLastReported),
              supposing(results, ShortGroups::asGone))) {
        if (supposed != results) {
          Evaluation other = Evaluation.supposing(query, supposed, members, termsAgree);
          evaluation = evaluation.agreeingWith(other, query.bound());
        }
      }
    }
    evaluation = evaluation.withUnknown(unknownGroups);
    return mayLackAnyGroup ? evaluation.clearingTheRestOnlyOverAll() : evaluation;
  }

  boolean hasShortTerm() {
    return !shortTerms.isEmpty();
  }

  /** Returns whether the short terms lack no holders but those that are warming up. */
  boolean lacksOnlyWindows() {
    return lacksOnlyWindows;
  }

  /** Any other formula already has no value while all of a term's members are missing. */
  private boolean mayHaveResultWithout(int index) {
    return expression.formula().reads(index)
        && expression.formula().mayHaveResult(term -> term != index);
  }

  /** Returns whether a term of one value would pass even if every missing member had its series. */
  private boolean hasServersToSpare(int index) {
    TermResult term = terms.get(index);
    return hasOneValue(expression.terms().get(index))
        && spares(term.missing(), term.missing() + fewestWithSeries(term));
  }

  /** The buckets of one histogram are not groups. */
  private static boolean hasOneValue(Term term) {
    return !term.hasKeys()
        || (term.isOfHistogram() && term.namesKeysApart() && term.keys().equals(ONLY_EDGES));
  }

  private void judgeSeries(int index, HolderCount holders, List<String> passing, boolean isNew) {
    TermResult term = terms.get(index);
    HolderCount.Missing missing = holders.missingFrom(term);
    boolean areWarmingUp = missing.warmingUp() > 0 && missing.warmingUp() == missing.all();
    if (!(spares(missing.holders(), missing.holders() + fewestWithSeries(term))
            || holders.isEnough(
                profiled -> spares(missing.holders(), profiled + missing.filling())))
        || (isNew && missing.warmingUp() > 0 && restsOnNoSeries(index))) {
      noteShortTerm(index, areWarmingUp);
      return;
    }
    ShortGroups groups = new ShortGroups(query, index, term, passing, missing.all());
    Set<SortedMap<String, String>> found = groups.find(holders.byGroup());
    if (found.isEmpty() && !groups.mayLackAnyGroup()) {
      return;
    } else if (found.stream().anyMatch(Map::isEmpty)
        || !groups.unvalued().stream().allMatch(group -> standsAlone(group.keySet()))
        || (groups.mayLackAnyGroup() && !standsAlone(groups.labels()))) {
      noteShortTerm(index, areWarmingUp);
      return;
    }
    mayLackAnyGroup |= groups.mayLackAnyGroup() && query.alert() != null;
    if (!found.isEmpty()) {
      shortGroups = new HashMap<>(shortGroups);
      shortGroups.put(index, groups);
      found.stream().filter(group -> isGroupOfAnswer(group.keySet())).forEach(unknownGroups::add);
    }
  }

  private void noteShortTerm(int index, boolean areWarmingUp) {
    shortTerms.set(index);
    lacksOnlyWindows &= areWarmingUp;
  }

  private boolean spares(int missing, int all) {
    return missing == 0 || (missing < all && tolerance.allows(missing, all));
  }

  /** Returns a number of reporting members that certainly have some of a term's series. */
  private static int fewestWithSeries(TermResult term) {
    KeyedSummary values = term.summary().values();
    int servers = 0;
    for (int cell = 0; cell < values.size(); cell++) {
      servers = Math.max(servers, values.surely(cell));
    }
    return servers;
  }

  /** Returns whether the result turns on there being no series of a term. */
  private boolean restsOnNoSeries(int index) {
    return terms.get(index).overReported().size() == 0
        && (expression.testsAbsenceOf(index)
            || terms.stream().allMatch(term -> term.overReported().size() == 0));
  }

  /** Which groups lead depends on all the others, so those are results over several. */
  private boolean isGroupOfAnswer(Collection<String> group) {
    List<String> labels = expression.formula().labels();
    return (Labels.areOpen(labels) || labels.containsAll(group))
        && expression.parts().stream().noneMatch(Leaders.class::isInstance);
  }

  /** Returns whether a group by some labels has a part in no result but those with its labels. */
  private boolean standsAlone(Collection<String> group) {
    return isGroupOfAnswer(group)
        && expression.parts().stream()
            .noneMatch(
                part ->
                    part instanceof GroupAggregate over
                        && !group.stream().allMatch(over.by()::keeps));
  }

  /** The other terms may decide alone beside a term that is blank, or that is only a fallback. */
  private boolean mayDoWithoutShortTerms() {
    return shortTerms.cardinality() < terms.size()
        && shortTerms.stream().allMatch(term -> terms.get(term).isBlank() || isFallback(term));
  }

  private boolean isFallback(int term) {
    return expression.parts().stream()
        .anyMatch(part -> part instanceof SetOperation or && or.fallsBackOn(term));
  }

  private List<TermResult> withShortTermsOpen(List<TermResult> results) {
    List<TermResult> open = new ArrayList<>(results);
    shortTerms.stream()
        .forEach(term -> open.set(term, open.get(term).withReported(open.get(term).overAll())));
    return open;
  }

  /** Returns null unless the short terms are fallbacks, whose missing all left last reports. */
  private @Nullable List<TermResult> withShortTermsAsLastReported(List<TermResult> results) {
    List<TermResult> supposed = new ArrayList<>(results);
    for (int index : shortTerms.stream().toArray()) {
      TermResult term = results.get(index);
      if (!isFallback(index)
          || term.isBlank()
          || term.lastReported().pending() > 0
          || !term.lastReported().withoutReport().isEmpty()) {
        return null;
      }
      Combiner all = new Combiner(expression.terms().get(index).reduction().combination());
      all.add(term.overReported());
      all.add(term.lastReported().values());
      supposed.set(index, term.withReported(all.uncut()));
    }
    return supposed;
  }

  /** Returns the same list if no term is changed. */
  private List<TermResult> supposing(
      List<TermResult> results, Function<ShortGroups, TermResult> change) {
    List<TermResult> supposed = withShortTermsOpen(results);
    boolean isChanged = false;
    for (Map.Entry<Integer, ShortGroups> term : shortGroups.entrySet()) {
      TermResult changed = change.apply(term.getValue());
      isChanged |= changed != terms.get(term.getKey());
      supposed.set(term.getKey(), changed);
    }
    return isChanged ? supposed : results;
  }
}
