package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps an {@code absent} from firing because the servers with its series are in maintenance. */
final class RestingHolders {
  /** By term, the servers in maintenance when it last had series, or lacked their holders. */
  private final Map<Integer, Set<String>> restingBefore = new HashMap<>(0);

  /**
   * By term, the servers whose maintenance began as its series went, until they can answer again.
   */
  private final Map<Integer, Set<String>> holders = new HashMap<>(0);

  private @Nullable Roster known;
  private Set<String> resting = Set.of();

  /**
   * Returns the results, in which a term whose holders are in maintenance may have any series.
   *
   * @param lacksHolders whether holders are missing, so that a term without series may have some
   * @param recorded gives the server, if any, whose maintenance the catalog says took the series
   */
  List<TermResult> doubted(
      Expression expression,
      List<TermResult> results,
      Roster roster,
      boolean lacksHolders,
      Supplier<Set<String>> recorded) {
    if (roster != known) {
      known = roster;
      resting = roster.inMaintenance(expression.terms());
    }
    List<TermResult> doubted = new ArrayList<>(results);
    for (int index = 0; index < results.size(); index++) {
      if (expression.testsAbsenceOf(index)
          && !follow(index, results.get(index), lacksHolders, recorded).isEmpty()) {
        doubted.set(
            index, results.get(index).withAnySeries(expression.terms().get(index).hasKeys()));
      }
    }
    return doubted;
  }

  private Set<String> follow(
      int term, TermResult result, boolean lacksHolders, Supplier<Set<String>> recorded) {
    if (result.overReported().size() > 0 || (lacksHolders && restingBefore.containsKey(term))) {
      restingBefore.put(term, resting);
      holders.put(term, Set.of());
      return Set.of();
    }
    Set<String> suspects = new HashSet<>(resting);
    suspects.removeAll(restingBefore.getOrDefault(term, resting));
    Set<String> earlier = requireNonNullElseGet(holders.get(term), recorded);
    earlier.stream().filter(resting::contains).forEach(suspects::add);
    if (!suspects.containsAll(earlier)) {
      warmingUpIn(result).filter(earlier::contains).forEach(suspects::add);
    }
    if (result.isSettled() && !result.isBlank()) {
      restingBefore.remove(term);
      holders.put(term, suspects);
    }
    return suspects;
  }

  private static Stream<String> warmingUpIn(TermResult result) {
    return result.missingMembers().parts().stream()
        .filter(part -> part.reason() == Reason.WARMING_UP)
        .flatMap(MissingMembers.Part::ids);
  }
}
