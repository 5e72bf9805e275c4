package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.StandIns;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The applications of one zone that an outage has kept from the catalog. Other coordinators may
 * confirm an instant before they are committed, and would then leave their servers out in silence.
 * So the zone's owner passes on no evidence of the instants until then.
 */
final class OverdueApplications {
  /** Further ones are committed with these, or soon after. */
  private static final int MAX_KEPT = 100;

  /** A relay repeats an application once a lease, for as long as its server means to join. */
  private static final int LEASES_KEPT = 2;

  private record Application(Member member, long receivedAtUs) {}

  private final Map<String, Application> byId = new HashMap<>();

  /** On the monotonic clock, so that a wall clock which was ahead holds nothing back later. */
  private @Nullable Long lackingUntilUs;

  void add(List<Member> applicants, String zone, Catalog catalog, long nowUs) {
    for (Member member : applicants) {
      boolean hasRoom = byId.size() < MAX_KEPT || byId.containsKey(member.id());
      if (hasRoom
          && RosterLimits.fitsAHello(member)
          && !isAnswered(member, zone, catalog.rosters())) {
        byId.put(member.id(), new Application(member, nowUs));
      }
    }
  }

  void poll(String zone, Catalog catalog, TimeFix now) {
    if (!byId.isEmpty()) {
      lackingUntilUs = now.monotonicUs();
      long oldestUs = now.monotonicUs() - LEASES_KEPT * catalog.settings().timetable().leaseUs();
      byId.values()
          .removeIf(
              one ->
                  one.receivedAtUs() < oldestUs
                      || isAnswered(one.member(), zone, catalog.rosters()));
    }
  }

  /** Whether the catalog may have lacked one of them when this instant was confirmed. */
  boolean mayBeLackingAt(long instantUs, TimeFix now) {
    return !byId.isEmpty()
        || (lackingUntilUs != null && instantUs <= now.at(lackingUntilUs).latestUs());
  }

  private static boolean isAnswered(Member applicant, String zone, RosterHistory rosters) {
    Zone home = rosters.zoneOf(applicant.id());
    return StandIns.idsOf(applicant.id(), zone).stream().anyMatch(id -> rosters.zoneOf(id) != null)
        || (home != null
            && (home.isOfUnenrolled() || home.name().equals(zone))
            && requireNonNull(rosters.member(applicant.id())).labels().equals(applicant.labels()));
  }
}
