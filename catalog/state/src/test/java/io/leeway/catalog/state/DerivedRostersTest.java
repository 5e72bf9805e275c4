package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DerivedRostersTest implements DerivedRosters.Records {
  private final Amendments amendments = new Amendments();
  private final DerivedRosters derived = new DerivedRosters();
  private final Roster recorded =
      Roster.EMPTY
          .withZone(1, 0, "a", List.of(member("resting")), Map.of("resting", 250L))
          .withZone(2, 1, "b", List.of(member("moving")));
  private Roster latest = recorded;
  private int seatsJudged;

  /** Bug 4160. */
  @Test
  void theInstantsOfManySpikesDoNotHaveABeatsRosterDerivedAgain() {
    join(100, "first");
    join(300, "first", "second");
    Roster ofBeat = at(100);
    at(300);
    int judgedOnce = seatsJudged;

    for (long instantUs = 301; instantUs < 400; instantUs++) {
      at(instantUs);
    }

    assertThat(at(100)).isSameAs(ofBeat);
    assertThat(seatsJudged).isEqualTo(judgedOnce);
  }

  @Test
  void eachInstantHasTheAmendmentAndTheMaintenanceOfItsOwnTime() {
    join(100, "first");
    join(300, "first", "second");

    for (long instantUs :
        List.of(200L, 249L, 250L, 100L, 99L, 299L, 300L, 999L, 1_000L, 0L, 249L)) {
      Zone zone = at(instantUs).zones().get(0);
      int joined = instantUs < 100 || instantUs >= 1_000 ? 0 : instantUs < 300 ? 1 : 2;
      assertThat(zone.size()).as("at %d", instantUs).isEqualTo(1 + joined);
      assertThat(zone.maintenance()).as("at %d", instantUs).hasSize(instantUs < 250 ? 1 : 0);
    }
  }

  @Test
  void aServerJoinsNoZoneAtAnInstantAtWhichAnotherStillHasIt() {
    latest = recorded.withZone(3, 1, "b", List.of());
    join(100, "moving", "first");

    assertThat(at(100).zones().get(0).members())
        .extracting(Member::id)
        .containsOnly("resting", "first");
  }

  private void join(long fromUs, String... ids) {
    Amendment whole = new Amendment(new TreeMap<>(), new TreeMap<>());
    for (String id : ids) {
      RunClaim claim = new RunClaim(member(id), 1, 0, 0, false);
      whole
          .joined()
          .put(id, new Amendment.Seat(claim, 1 + whole.joined().size(), Fingerprint.NONE));
    }
    amendments.put("c1", 0, fromUs, 1_000, whole);
  }

  private Roster at(long instantUs) {
    return derived.at(recorded, instantUs, amendments, this);
  }

  private static Member member(String id) {
    return new Member(id, new TreeMap<>());
  }

  @Override
  public boolean hasReturned(String id, long run) {
    return false;
  }

  @Override
  public boolean rulesOut(RunClaim claim, int zone) {
    seatsJudged++;
    return false;
  }

  @Override
  public Zone latestOf(Zone zone) {
    return latest.versionOf(zone);
  }
}
