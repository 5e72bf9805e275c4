package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Newcomer;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The servers that have lately asked to join. They are missing members until they count, and their
 * ranges are assumed of them only if the instant's digest names them.
 */
final class Newcomers {
  /** A server counts within so many leases of an application that was not lost. */
  private static final int LEASES_KEPT = 2;

  /** When each was last heard while it was not on the roster. */
  private final Map<SourceState, Long> heardAtUs = new LinkedHashMap<>();

  private long activeSinceUs;

  /** Another relay may have heard them outside their ranges, so at first none is named. */
  void onTakeover(long nowUs) {
    heardAtUs.clear();
    activeSinceUs = nowUs;
  }

  void onJoining(SourceState source, Timetable timetable, long nowUs) {
    boolean hasRoom = heardAtUs.size() < Newcomer.MAX_IN_ZONE || heardAtUs.containsKey(source);
    if (hasRoom && nowUs - activeSinceUs >= LEASES_KEPT * timetable.leaseUs()) {
      heardAtUs.put(source, nowUs);
    }
  }

  /** Whether one that is not on the roster, and is thought to be alive, has yet to report. */
  boolean isAnyAwaited(Predicate<SourceState> hasReported, long nowUs) {
    return heardAtUs.keySet().stream()
        .anyMatch(one -> one.isApplying() && one.isAwaited(nowUs) && !hasReported.test(one));
  }

  /** Leaves out twins, whose values are not kept. */
  List<Newcomer> describe(Assignment assignment, long nowUs) {
    heardAtUs
        .values()
        .removeIf(atUs -> nowUs - atUs > LEASES_KEPT * assignment.timetable().leaseUs());
    List<Newcomer> all = new ArrayList<>();
    for (SourceState source : heardAtUs.keySet()) {
      Incarnation run = source.incarnation();
      if (run != null && !source.isTwinned(nowUs)) {
        all.add(source.lastHeard().compare(run.member(), assignment.metrics()));
      }
    }
    return all;
  }
}
