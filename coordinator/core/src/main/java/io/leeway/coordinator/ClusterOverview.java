package io.leeway.coordinator;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.admission.BudgetUse;
import io.leeway.coordinator.admission.MemoryUse;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.OutlierRegistry.Breach;
import io.leeway.coordinator.load.LoadStatus;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one coordinator sees it, for operators. Unlike an answer it promises nothing.
 *
 * @param problem why clients should turn to another coordinator, or null if they need not
 * @param joiningSources how many more the roster will have, once the changes so far count
 * @param answers how many queries now have each status
 * @param usableAnswers how many may be acted on, the bounded ones included
 * @param outOfRange the metrics whose declared ranges are exceeded
 * @param slowedQueries those whose {@code every} would poll too much, and their answers a beat
 * @param undescribed the latest list of each zone that has any, by the zone's name
 */
public record ClusterOverview(
    String coordinator,
    @Nullable String problem,
    int joiningSources,
    Retirements retirements,
    Map<Status, Integer> answers,
    int usableAnswers,
    MemoryUse queryMemory,
    List<BudgetUse> budgets,
    LoadStatus load,
    List<CoordinatorStatus> coordinators,
    List<ZoneState> zones,
    List<Breach> outOfRange,
    Map<String, Integer> slowedQueries,
    Map<String, UndescribedRuns> undescribed) {

  /**
   * Automatic retirement.
   *
   * @param unconfirmed how many sources it has taken that count against its limits
   * @param heldBack how many more it would take but for those limits
   */
  public record Retirements(int unconfirmed, int heldBack) {}

  public int sourcesInMaintenance() {
    return zones.stream().mapToInt(state -> state.zone().maintenance().size()).sum();
  }

  /** Those that the inventory lists and no agent has enrolled, unless they are in maintenance. */
  public int unenrolledSources() {
    return zones.stream()
        .filter(state -> state.zone().isOfUnenrolled())
        .mapToInt(state -> state.silent().cardinality())
        .sum();
  }

  /** A coordinator, this one included. */
  public record CoordinatorStatus(CoordinatorEntry entry, boolean reachable) {}

  /**
   * A zone at the last beat that has passed its deadline.
   *
   * @param owner null if no coordinator is active
   * @param silent the positions of the members that did not report and are not in maintenance
   * @param gone those of them that no relay hears; none if no digest of the zone came
   */
  public record ZoneState(Zone zone, @Nullable String owner, BitSet silent, BitSet gone) {}
}
