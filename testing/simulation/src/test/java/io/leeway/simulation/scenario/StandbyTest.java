package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.frame.SurveyReply.Duty;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby is called deaf when it could not take over, and at no other time. */
class StandbyTest {
  private static final int LOOKS_PER_BEAT = 6;
  private static final long LOOK_US = 300_000;

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<SourceHost> servers =
      IntStream.range(100, 200).mapToObj(n -> fleet.addServer("s" + n, "a")).toList();
  private final RelayHost standby = fleet.world.addRelay("a", OptionalLong.empty());

  @Test
  void aBlockedPortShowsWithinFourBeatsAndUntilItIsOpened() {
    startStandby();
    Runnable unblock = cutServersFrom(standby);

    assertThat(dutiesDuring(4)).endsWith(Duty.DEAF);
    assertThat(dutiesDuring(10)).containsOnly(Duty.DEAF);

    unblock.run();
    fleet.runBeats(2);
    assertThat(dutiesDuring(10)).containsOnly(Duty.STANDBY);
  }

  @Test
  void aBeatAtWhichNoServerIsHeardDoesNotMakeADeafStandbyReady() {
    cutServersFrom(standby);
    startStandby();
    Runnable mend =
        fleet.world.network().impair((from, to) -> from instanceof SourceHost, Conditions.CUT);
    List<Duty> duties = dutiesDuring(2);
    mend.run();
    duties.addAll(dutiesDuring(15));

    assertThat(duties).containsOnly(Duty.DEAF, Duty.STARTING).endsWith(Duty.DEAF);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aDeafStandbyThatStartsWhileTheServersEnrolIsNeverReady(int looksBeforeItStarts) {
    cutServersFrom(standby);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + looksBeforeItStarts * LOOK_US);

    standby.start();

    assertThat(dutiesDuring(15)).containsOnly(Duty.DEAF, Duty.STARTING).endsWith(Duty.DEAF);
  }

  @Test
  void aNewZoneWhoseFirstActiveRelayIsDeafIsTakenOver() {
    cutServersFrom(standby);
    standby.start();

    fleet.runBeats(6);

    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
    assertThat(catalog.rosters().latest().sources()).isEqualTo(servers.size());
  }

  @Test
  void aZoneThatAllItsServersLeaveKeepsItsActiveRelay() {
    startStandby();

    servers.forEach(server -> server.source().leave());

    assertThat(dutiesOf(fleet.world.relaysOf("a").get(0), 15)).containsOnly(Duty.ACTIVE);
    assertThat(dutiesDuring(5)).containsOnly(Duty.STANDBY);
    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
    assertThat(catalog.rosters().latest().sources()).isZero();
  }

  @Test
  void aZoneWhoseServersAreAllDownHoldsUpNoRestartForLong() {
    startStandby();

    servers.forEach(Host::kill);
    fleet.runBeats(10);

    assertThat(dutiesDuring(20)).isSubsetOf(Duty.STANDBY, Duty.ACTIVE).isNotEmpty();
  }

  @Test
  void anOutageOfMostServersIsNotBlamedOnTheStandby() {
    startStandby();

    servers.subList(0, 95).forEach(Host::kill);

    assertThat(dutiesDuring(20)).containsOnly(Duty.STANDBY);
  }

  @Test
  void aStandbyThatStartsInAnOutageIsReady() {
    fleet.runBeats(4);
    servers.subList(0, 95).forEach(Host::kill);

    standby.start();

    assertThat(dutiesDuring(20)).doesNotContain(Duty.DEAF).endsWith(Duty.STANDBY);
  }

  @Test
  void aStandbyThatHearsOnlyHalfOfItsZoneIsNotReady() {
    fleet
        .world
        .network()
        .impair(
            (from, to) -> servers.subList(0, 50).contains(from) && to == standby, Conditions.CUT);
    startStandby();

    assertThat(dutiesDuring(20)).endsWith(Duty.DEAF);
  }

  @Test
  void aNewStandbyThatOneServerCannotReachIsNotReadyUntilItCan() {
    Runnable unblock =
        fleet
            .world
            .network()
            .impair((from, to) -> from == servers.get(70) && to == standby, Conditions.CUT);
    fleet.runBeats(4);
    standby.start();

    assertThat(dutiesDuring(12)).containsOnly(Duty.STARTING, Duty.DEAF).endsWith(Duty.DEAF);

    unblock.run();
    assertThat(dutiesDuring(7)).endsWith(Duty.STANDBY);
  }

  @Test
  void serversThatComeBackOneAfterAnotherDoNotMakeAStandbyDeaf() {
    fleet.runBeats(4);
    List<Runnable> mends =
        servers.subList(0, 20).stream()
            .map(down -> fleet.world.network().impair((from, to) -> from == down, Conditions.CUT))
            .toList();
    startStandby();

    for (Runnable mend : mends) {
      mend.run();
      assertThat(dutiesDuring(1)).doesNotContain(Duty.DEAF);
    }
    assertThat(dutiesDuring(8)).doesNotContain(Duty.DEAF).endsWith(Duty.STANDBY);
  }

  private Runnable cutServersFrom(RelayHost relay) {
    return fleet
        .world
        .network()
        .impair((from, to) -> from instanceof SourceHost && to == relay, Conditions.CUT);
  }

  private void startStandby() {
    fleet.runBeats(4);
    standby.start();
    fleet.runBeats(4);
  }

  private List<Duty> dutiesDuring(int beats) {
    return dutiesOf(standby, beats);
  }

  private List<Duty> dutiesOf(RelayHost host, int beats) {
    List<Duty> duties = new ArrayList<>();
    for (int look = 0; look < beats * LOOKS_PER_BEAT; look++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + LOOK_US);
      fleet
          .world
          .coordinators()
          .get(0)
          .coordinatorApi()
          .survey(
              survey ->
                  requireNonNull(survey.zones().get(0).connected()).stream()
                      .filter(relay -> relay.id().equals(host.toString()))
                      .forEach(relay -> duties.add(relay.duty())));
    }
    return duties;
  }
}
