package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps one instant's evaluations of the groups that lack no member, so that a query whose other
 * groups get more evidence does not work these out again. They hold for one roster and one set of
 * runs.
 */
final class Drafts {
  private record Draft(
      Query query, List<TermSummary> summaries, Evaluation evaluation, long steps) {}

  private final Map<Certifier.Group, Draft> byGroup = new IdentityHashMap<>();

  /**
   * Returns the group's evaluation, which is made anew unless its terms have the very same
   * summaries.
   */
  Evaluation of(
      Query query,
      Certifier.Group group,
      TermResults results,
      WorkMeter meter,
      Supplier<Evaluation> evaluate) {
    Draft last = byGroup.get(group);
    boolean isSame = last != null && last.query() == query;
    List<TermSummary> summaries = new ArrayList<>(group.terms().size());
    for (ResolvedTerm term : group.terms()) {
      TermResult result = results.of(term);
      if (result.missing() > 0) {
        return evaluate.get();
      }
      isSame = isSame && requireNonNull(last).summaries().get(summaries.size()) == result.summary();
      summaries.add(result.summary());
    }
    if (last != null && isSame) {
      meter.charge(last.steps());
      return last.evaluation();
    }
    long before = meter.steps();
    Evaluation evaluation = evaluate.get();
    byGroup.put(group, new Draft(query, summaries, evaluation, meter.steps() - before));
    return evaluation;
  }
}
