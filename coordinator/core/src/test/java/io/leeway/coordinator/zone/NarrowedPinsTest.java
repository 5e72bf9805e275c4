package io.leeway.coordinator.zone;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server enrolled in site ams, and its zone's pins now allow only fra. */
class NarrowedPinsTest {
  private static final TimeFix NOW = new TimeFix(0, new TimeInterval(0, 0));
  private static final Member SERVER = inSite("ams");

  private final LoneReplica lone = new LoneReplica(new ManualClock());
  private final CatalogReplica replica = lone.replica;
  private final RosterUpdater rosterUpdater = new RosterUpdater(replica, 0);
  private int entriesApplied;

  NarrowedPinsTest() {
    replica.propose(new Command.Announce("c", "c:1", "c:2"));
    replica.propose(new Command.Enrol("z", List.of(SERVER)));
    applyAllEntries();
  }

  @Test
  void itIsNotEnrolledAgainOnceItsOwnerHasSeenItsRetirement() {
    replica.propose(new Command.Retire(List.of("s")));
    applyAllEntries();
    applyWithANewGauge();

    assertThat(replica.catalog().rosters().isEnrolled("s")).isFalse();
  }

  @Test
  @ExpectedToFail("Bug 1340: the catalog knows no pins, and takes the application for a new one")
  void norIsItIfItAppliesWhileItsRetirementIsBeingCommitted() {
    replica.propose(new Command.Retire(List.of("s")));
    applyWithANewGauge();

    assertThat(replica.catalog().rosters().isEnrolled("s")).isFalse();
  }

  /** The link refuses its labels, and the owner admits it while its roster has them. */
  private void applyWithANewGauge() {
    MemberMetrics gauges = MemberMetrics.of(List.of("load"));
    RosterRequests refused =
        new RosterRequests(
            List.of(),
            List.of(),
            Map.of(),
            0,
            List.of(),
            Map.of("site", Set.of("fra")),
            List.of(inSite("fra").withMetrics(gauges)),
            List.of(SERVER.withMetrics(gauges)));
    rosterUpdater.onApplications(
        "z", refused.admitting(member -> replica.catalog().rosters().isEnrolled(member.id())), NOW);
    applyAllEntries();
  }

  private void applyAllEntries() {
    while (replica.poll(0) != Long.MAX_VALUE) {
      byte[] entry = lone.appended.get(entriesApplied++);
      replica.onEntry(entriesApplied, entry);
    }
  }

  private static Member inSite(String site) {
    return new Member("s", new TreeMap<>(Map.of("site", site)));
  }
}
