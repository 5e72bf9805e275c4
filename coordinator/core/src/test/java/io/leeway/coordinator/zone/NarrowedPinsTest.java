package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A server enrolled in site ams, and its zone's pins now allow only fra. */
class NarrowedPinsTest {
  private static final TimeFix NOW = new TimeFix(0, new TimeInterval(0, 0));
  private static final Member SERVER = inSite("ams");

  private final LoneReplica lone = new LoneReplica(new ManualClock());
  private final CatalogReplica replica = lone.replica;
  private final RosterUpdater rosterUpdater =
      new RosterUpdater(replica, thing -> false, (runs, onTheirWay) -> true, 0);
  private int entriesApplied;

  NarrowedPinsTest() {
    replica.propose(new Command.Announce("c", "c:1", "c:2"));
    replica.propose(new Command.Enrol("z", List.of(SERVER)));
    replica.propose(
        new FleetChange.PinZone("z", new Pins(new TreeMap<>(Map.of("site", List.of("fra"))))));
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
  void norIsItIfItAppliesWhileItsRetirementIsBeingCommitted() {
    replica.propose(new Command.Retire(List.of("s")));
    applyWithANewGauge();

    assertThat(replica.catalog().rosters().isEnrolled("s")).isFalse();
  }

  @Test
  void itMayChangeItsGaugesWhileItIsEnrolled() {
    applyWithANewGauge();

    assertThat(replica.catalog().fleet().runs().of("s").number()).isOne();
  }

  /** The owner proposes the claim for as long as its copy of the roster has the server's labels. */
  private void applyWithANewGauge() {
    Member restarted = SERVER.withMetrics(MemberMetrics.of(List.of("load")));
    Zone zone = requireNonNull(replica.catalog().rosters().zoneNamed("z"));
    rosterUpdater.propose(
        zone, List.of(new RunClaim(restarted, 1, RunId.UNKNOWN, Long.MAX_VALUE, false)), NOW);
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
