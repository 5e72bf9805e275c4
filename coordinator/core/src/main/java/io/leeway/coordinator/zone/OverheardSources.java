package io.leeway.coordinator.zone;

import io.leeway.link.OverheardRuns;
import io.leeway.model.membership.RunId;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.Map;

/**
 * The members of one zone whose servers a standby hears. The active relay may find them silent, but
 * they have not gone, so they are not retired for that.
 */
final class OverheardSources {
  private final Map<String, Long> heardAtUs = new HashMap<>();
  private final long ownedSinceUs;
  private long prunedAtUs;

  OverheardSources(long nowUs) {
    this.ownedSinceUs = nowUs;
    this.prunedAtUs = nowUs;
  }

  void add(OverheardRuns ofStandby, Zone zone, Timetable timetable, long nowUs) {
    if (nowUs - prunedAtUs > keptForUs(timetable)) {
      heardAtUs.values().removeIf(atUs -> nowUs - atUs > keptForUs(timetable));
      prunedAtUs = nowUs;
    }
    ofStandby.runs().stream()
        .filter(run -> run.number() != RunId.UNKNOWN)
        .map(run -> run.member().id())
        .filter(id -> zone.positionOf(id) >= 0)
        .forEach(id -> heardAtUs.put(id, nowUs));
  }

  /** It may be any member until a standby has had the time to tell a new owner. */
  boolean mayInclude(String id, Timetable timetable, long nowUs) {
    return nowUs - heardAtUs.getOrDefault(id, ownedSinceUs) <= keptForUs(timetable);
  }

  /** A standby passes on a hello once a lease, and one hello may be lost. */
  private static long keptForUs(Timetable timetable) {
    return 2 * timetable.leaseUs() + 2 * ClockTimes.LONGEST_HELLO_RETRY_US;
  }
}
