package io.leeway.coordinator;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.admission.MemoryUse;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.OutlierRegistry.Breach;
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
 */
public record ClusterOverview(
    String coordinator,
    @Nullable String problem,
    int joiningSources,
    Map<Status, Integer> answers,
    int usableAnswers,
    MemoryUse queryMemory,
    List<CoordinatorStatus> coordinators,
    List<ZoneState> zones,
    List<Breach> outOfRange) {

  /** A coordinator, this one included. */
  public record CoordinatorStatus(CoordinatorEntry entry, boolean reachable) {}

  /**
   * A zone at the last beat that has passed its deadline.
   *
   * @param owner null if no coordinator is active
   * @param silent the positions of the members that did not report
   */
  public record ZoneState(Zone zone, @Nullable String owner, BitSet silent) {}
}
