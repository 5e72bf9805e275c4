package io.leeway.coordinator.explain;

import io.leeway.coordinator.allocation.Buyer;
import io.leeway.coordinator.allocation.PlannedSubject;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.reduction.Reduction;
import java.util.List;
import java.util.Objects;

/** Estimates a registered query's reports from the noise and the slack that its cells have now. */
final class CellCosts {
  private CellCosts() {}

  /**
   * Returns the cost in some zones at each of {@link QueryStatistics#FACTORS}. It is empty unless
   * every term is a plain sum, since only then does the planner know every cell's noise.
   */
  static List<Double> reportsPerBeat(LiveQuery query, List<ZonePlan> zones) {
    if (query.isSuspended() || !query.terms().stream().allMatch(CellCosts::isPlainSum)) {
      return List.of();
    }
    List<List<PlannedSubject>> parts =
        query.groups().stream()
            .flatMap(group -> zones.stream().map(zone -> subjectsOf(group, zone)))
            .filter(subjects -> !subjects.isEmpty())
            .toList();
    return QueryStatistics.FACTORS.stream()
        .map(factor -> parts.stream().mapToDouble(part -> chanceOfReport(part, factor)).sum())
        .toList();
  }

  private static boolean isPlainSum(LiveTerm term) {
    return term.reduction() == Reduction.SUM && !term.isCoarse();
  }

  private static List<PlannedSubject> subjectsOf(LiveGroup group, ZonePlan zone) {
    return group.terms().stream().map(zone::subjectOf).filter(Objects::nonNull).toList();
  }

  /**
   * One report carries all the cells. A subject that buys no slack is exact, and may always be
   * sent.
   */
  private static double chanceOfReport(List<PlannedSubject> subjects, int factor) {
    double allStay = 1;
    for (PlannedSubject subject : subjects) {
      Buyer buyer = subject.buyer();
      if (buyer != null) {
        allStay *= 1 - CostModel.escapes(factor * buyer.slack(), buyer.noise());
      } else if (!subject.centres().isEmpty()) {
        return 1;
      }
    }
    return 1 - allStay;
  }
}
