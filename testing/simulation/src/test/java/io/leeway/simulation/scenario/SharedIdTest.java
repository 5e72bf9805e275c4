package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However many agents have one id, and wherever they are, none of them is silently left out. */
class SharedIdTest {
  private static final Bytes PART = Bytes.of(new byte[ProfilePart.PART_BYTES]);

  private final ScenarioCluster scene = new ScenarioCluster();

  /** Each is farther from the relay than the last, so they speak in turn. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 40})
  void anIdWithSeveralTwinsIsMissingUntilOneAgentIsLeft(int count) {
    List<SourceHost> twins = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      SourceHost twin = scene.addTwin("b1");
      Conditions farther = Conditions.delayed(i * 40_000L / count, 0);
      scene.world.network().impair((from, to) -> from == twin, farther);
      twins.add(twin);
    }
    scene.run(2 * BEAT_US);
    assertIsDuplicate("b1", scene.run(10 * BEAT_US));

    twins.forEach(SourceHost::kill);
    scene.run(4 * BEAT_US);
    assertIsBounded("all", scene.run(2 * BEAT_US));
  }

  @Test
  @ExpectedToFail("Bug 3971: a relay that takes over begins the doubt about twins anew")
  void aTakeoverDoesNotProlongTheDoubtAboutATwinThatHasStopped() {
    Timetable slow = new Timetable(9 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(slow, 0)));
    SourceHost twin = scene.addTwin("b1");
    scene.run(4 * slow.beatUs());
    scene.run(slow.beatAfter(scene.nowUs()) + SECOND_US - scene.nowUs());
    twin.kill();
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 0)));
    scene.run(2 * slow.leaseUs() - 2 * BEAT_US);
    scene.world.relaysOf("b").get(0).kill();

    scene.run(3 * BEAT_US);
    assertIsBounded("all", scene.run(2 * BEAT_US));
  }

  /**
   * Bug 4102. With security, the part of a profile that follows a twin's report can displace it.
   */
  @Test
  void aTwinOfWhichOnlyTheProfileArrivesIsStillATwin() {
    SourceHost twin = scene.addTwin("b1");
    scene
        .world
        .network()
        .corrupt(
            twin,
            sent ->
                List.of(
                    sent instanceof Report report
                        ? new ProfilePart("b1", report.incarnation(), 1, 1, 0, 2, PART)
                        : sent));
    scene.run(BEAT_US);

    assertIsDuplicate("b1", scene.run(10 * BEAT_US));
  }

  @Test
  void aCloneOfARunningAgentIsATwin() {
    SourceHost original = scene.source("b1");
    original.kill();
    original.startWithSeed(7);
    scene.run(2 * BEAT_US);
    SourceHost clone = scene.addTwin("b1");
    clone.kill();
    clone.startWithSeed(7);
    scene.run(3 * BEAT_US);
    assertIsDuplicate("b1", scene.run(10 * BEAT_US));

    original.kill();
    scene.run(4 * BEAT_US);
    assertIsBounded("all", scene.run(2 * BEAT_US));
  }

  /**
   * Clones number their keys alike, so the relay must not read one's reports by the other's names.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theCloneThatIsLeftHasItsOwnKeys(int left) {
    ExporterFleet fleet = new ExporterFleet(1);
    List<SourceHost> clones = List.of(fleet.addServer("s", "a"), fleet.addServer("s", "a"));
    for (SourceHost clone : clones) {
      clone.kill();
      clone.startWithSeed(7);
      fleet.show(clone, "used", "disk", Map.of("sda", 1.0));
    }
    fleet.put("disks", "max by (disk) (used) within 1%");
    fleet.runBeats(6);
    for (int clone = 0; clone < 2; clone++) {
      fleet.show(clones.get(clone), "used", "disk", Map.of("disk" + clone, 1.0));
    }
    fleet.runBeats(3);
    clones.get(1 - left).kill();
    fleet.runBeats(6);

    Answer answer = fleet.latest("disks");
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    assertThat(answer.groups())
        .extracting(group -> group.labels().get("disk"))
        .containsExactly("disk" + left);
  }

  @Test
  void anAgentThatKeepsRestartingIsNoTwin() {
    for (int restart = 0; restart < 40; restart++) {
      scene.source("b1").kill();
      scene.source("b1").start();
      assertIsBounded("all", scene.run(BEAT_US));
    }
  }

  @Test
  void aServerWithTheIdOfAnotherZonesIsMissingUnderItsOwnLabelsUntilItCanEnrol() {
    SourceHost enrolled = scene.source("a1");
    scene.startRun("a1", "b", 1);
    scene.run(3 * BEAT_US);
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 3 * BEAT_US)));

    List<Told> told = scene.run(6 * BEAT_US);
    assertIsDuplicate("a1", told);
    assertThat(answersTo("b", told)).extracting(Answer::missing).containsOnly(1);
    assertIsBounded("a", told);

    enrolled.kill();
    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(4 * BEAT_US);
    told = scene.run(2 * BEAT_US);
    assertIsBounded("all", told);
    assertThat(answersTo("b", told)).extracting(Answer::members).containsOnly(3);
  }

  @Test
  void aClaimantIsMissedThroughAFailoverUntilItHasStopped() {
    SourceHost claimant = scene.startRun("a1", "b", 1);
    scene.run(3 * BEAT_US);
    scene
        .world
        .relaysOf("b")
        .forEach(
            relay -> {
              relay.kill();
              assertThat(answersTo("b", scene.run(5 * BEAT_US)))
                  .noneMatch(answer -> answer.status() == Status.BOUNDED);
              relay.start();
              scene.run(2 * BEAT_US);
            });

    claimant.kill();
    scene.run(6 * BEAT_US);
    assertIsBounded("all", scene.run(2 * BEAT_US));
  }

  @Test
  void aStoppedClaimantGoesThoughItsZoneHasNoOtherServer() {
    scene.submit(new Command.Configure(new Settings(new Timetable(32 * SECOND_US), 0)));
    scene.world.addRelay("e", OptionalLong.empty()).start();
    scene.world.addRelay("e", OptionalLong.empty()).start();
    scene.run(100 * SECOND_US);
    SourceHost claimant = scene.startRun("a1", "e", 1);
    assertThat(answersTo("all", scene.run(100 * SECOND_US)))
        .anyMatch(answer -> answer.reason() == Reason.DUPLICATE_SOURCE);

    claimant.kill();
    scene.run(300 * SECOND_US);
    assertIsBounded("all", scene.run(64 * SECOND_US));
  }

  @Test
  void aStoppedClaimantGoesThoughItsZonesServersAreSilent() {
    SourceHost claimant = scene.startRun("a1", "b", 1);
    scene.submit(new Command.Configure(new Settings(new Timetable(32 * SECOND_US), 0)));
    scene.run(64 * SECOND_US);
    List.of(claimant, scene.source("b1"), scene.source("b2")).forEach(SourceHost::kill);
    scene.run(300 * SECOND_US);

    assertThat(scene.read(scene.ownerOf("b"), "all").missingSources()).containsExactly("b1", "b2");
  }

  @Test
  void aCoordinatorThatHasHeardOnlyTheCatalogSinceItsStartDoesNotAnswerWithoutAClaimant() {
    scene.startRun("a1", "b", 1);
    scene.run(3 * BEAT_US);
    Host restarted = scene.world.coordinators().get(0);
    scene
        .world
        .network()
        .impair((from, to) -> from == restarted || to == restarted, Conditions.CUT);
    restarted.kill();
    restarted.start();

    assertThat(scene.run(5 * BEAT_US))
        .filteredOn(told -> told.by() == restarted)
        .anyMatch(told -> told.answer().unheardZones().equals(List.of("a", "b", "c", "d")))
        .extracting(told -> told.answer().status())
        .containsOnly(Status.UNAVAILABLE);
  }

  @Test
  void aClaimantIsMissedUnderItsLatestLabels() {
    scene.startRun("b3", "b", 2);
    SourceHost claimant = scene.startRun("a1", "b", 1);
    scene.run(3 * BEAT_US);
    scene.put("second", "sum(load{run=\"r2\"}) within 1%");
    scene.run(3 * BEAT_US);
    assertIsBounded("second", scene.run(BEAT_US));

    claimant.kill();
    scene.startRun("a1", "b", 2);
    scene.run(3 * BEAT_US);
    assertThat(answersTo("second", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a1")));
  }

  /** Bug 3973. */
  @Test
  void aClaimantOfAnExpectedIdCountsOnceWhileOneOfItsRunsAwaitsItsRefusal() {
    for (String site : List.of("a", "b")) {
      scene.submit(
          new FleetChange.PinZone(site, new Pins(new TreeMap<>(Map.of("site", List.of(site))))));
    }
    scene.submit(
        new FleetChange.Expect(List.of(Member.unheard("x", new TreeMap<>(Map.of("site", "a"))))));
    scene.run(2 * BEAT_US);
    scene.startRun("x", "b", 1);
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 20_000);
    scene.impairUplink("b", Conditions.delayed(100_000, 0));
    scene.startRun("x", "b", 2);

    assertThat(answersTo("b", scene.run(3 * BEAT_US))).extracting(Answer::members).containsOnly(3);
  }

  private static void assertIsDuplicate(String id, List<Told> told) {
    assertThat(answersTo("all", told))
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              assertThat(answer.reason()).isEqualTo(Reason.DUPLICATE_SOURCE);
              assertThat(answer.missingSources()).containsExactly(id);
            });
  }

  private static void assertIsBounded(String query, List<Told> told) {
    assertThat(answersTo(query, told)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }
}
