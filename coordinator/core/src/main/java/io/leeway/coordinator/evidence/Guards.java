package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier.Group;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a query's {@linkplain io.leeway.model.query.Need#GUARD guards}, which show that the servers
 * without a label have no series with it. One that is missing may have, so it is a missing member
 * of every group that such series could be in.
 */
final class Guards {
  /** Some missing members of a group with an empty label. */
  private record Unlabelled(Group group, MissingMembers members) {}

  private final Expression expression;
  private final Function<ResolvedTerm, TermResult> results;
  private final List<Unlabelled> unlabelled = new ArrayList<>();
  private @Nullable Result failure;

  Guards(
      Expression expression,
      Collection<? extends Group> groups,
      Function<ResolvedTerm, TermResult> results) {
    this.expression = expression;
    this.results = results;
    for (Group group : groups) {
      if (failure == null
          && expression.terms().size() < group.terms().size()
          && expression.hasGuards()) {
        failure = read(group);
      }
    }
  }

  /** Returns why no group can be answered, or null if they can. */
  @Nullable Result failure() {
    return failure;
  }

  /** Returns the missing members of other groups whose series may be in this one. */
  MissingMembers guestsOf(Group group) {
    if (unlabelled.isEmpty()) {
      return MissingMembers.NONE;
    }
    return MissingMembers.ofDisjoint(
        unlabelled.stream()
            .filter(some -> some.group() != group && mayHaveSeriesIn(some.group(), group))
            .map(Unlabelled::members)
            .toList());
  }

  private @Nullable Result read(Group group) {
    List<TermResult> all = group.terms().stream().map(results).toList();
    List<TermResult> guards = all.subList(expression.terms().size(), all.size());
    TermResult worst = guards.get(0);
    for (TermResult guard : guards) {
      KeyedSummary counts = guard.overReported();
      if (counts.unlisted() != null
          || counts.listed().stream()
              .anyMatch(count -> !count.key().values().stream().allMatch(String::isEmpty))) {
        return Result.unavailable(Reason.AMBIGUOUS_SERIES);
      }
      worst = guard.missing() > worst.missing() ? guard : worst;
    }
    MissingMembers missing = worst.missingMembers();
    if (missing.count() == 0) {
      return null;
    }
    // A server that a term has counted, and its guard has not, may be in the wrong group.
    if (!guards.stream().allMatch(guard -> areAmong(guard.missingMembers(), missing))
        || !all.subList(0, expression.terms().size()).stream()
            .allMatch(term -> areAmong(missing, term.missingMembers()))) {
      return Result.unavailableWithout(worst);
    }
    unlabelled.add(new Unlabelled(group, missing));
    return null;
  }

  private static boolean areAmong(MissingMembers some, MissingMembers all) {
    return some.areAllListed() && all.sources().containsAll(some.sources());
  }

  private boolean mayHaveSeriesIn(Group own, Group other) {
    return own.labels().entrySet().stream()
        .allMatch(
            label ->
                label.getValue().equals(other.labels().get(label.getKey()))
                    || label.getValue().isEmpty());
  }
}
