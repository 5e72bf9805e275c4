package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Assignment;
import io.leeway.link.ShortAssignment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.WallClock;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SimulatedLog;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bugs that seeds found, as scripts: a seed gives a different run as soon as any code changes.
 * Where a test seems to assert little, the scene's invariants are what failed.
 */
class RegressionsTest {
  private static final long MILLISECOND_US = 1_000;

  private final ScenarioCluster scene = new ScenarioCluster();

  /** The dead one last agreed with it before the step, which must not outvote the live one. */
  @Test
  void aSteppedClockIsNotTrustedOnTheWordOfADeadCoordinator() {
    CoordinatorHost stepped = scene.world.coordinators().get(1);
    scene.world.coordinators().get(0).kill();
    scene.run(2 * BEAT_US);

    stepped.clock().stepWall(300_000_000);

    assertThat(scene.run(WallClock.PROBATION_US + 5 * BEAT_US))
        .isNotEmpty()
        .noneMatch(told -> told.by() == stepped);
  }

  /** The other's own step leaves it so unsure of the time that it could not have disagreed. */
  @Test
  void aSteppedClockIsNotTrustedUntilACoordinatorThatKnowsTheTimeAgrees() {
    CoordinatorHost stepped = scene.world.coordinators().get(1);
    CoordinatorHost unsure = scene.world.coordinators().get(2);
    scene.world.coordinators().get(0).kill();
    unsure.clock().stepWall(600_000_000);
    stepped.clock().stepWall(300_000_000);
    scene.run(BEAT_US);
    unsure.kill();

    assertThat(scene.run(WallClock.PROBATION_US + 5 * BEAT_US)).isEmpty();

    stepped.clock().stepWall(-300_000_000);
    scene.world.coordinators().get(0).start();

    assertThat(scene.run(WallClock.PROBATION_US + 5 * BEAT_US))
        .anyMatch(told -> told.by() == stepped && told.answer().status() == Status.BOUNDED);
  }

  /** A few losses in a row stall a link for this long. The third coordinator hears both ends. */
  @Test
  void twoSecondsOfSilenceOnOnePathEvictNobody() {
    CoordinatorHost one = scene.world.coordinators().get(0);
    CoordinatorHost other = scene.world.coordinators().get(1);

    scene.world.network().impair((from, to) -> from == one && to == other, Conditions.CUT);

    for (int step = 0; step < 22; step++) {
      scene.run(SECOND_US / 10);
      assertThat(scene.catalog().placement().coordinators()).allMatch(entry -> entry.active());
    }
  }

  /** Heartbeats that were sent before the eviction go on arriving, and say that all is well. */
  @Test
  void anEvictedCoordinatorDoesNotJoinAgainOnHeartbeatsFromBeforeItsEviction() {
    CoordinatorHost unheard = scene.world.coordinators().get(0);
    CoordinatorHost other = scene.world.coordinators().get(1);
    scene.world.coordinators().get(2).kill();
    scene.run(2 * BEAT_US);
    Conditions late = Conditions.delayed(400 * MILLISECOND_US, 0);
    List<Runnable> mends =
        List.of(
            scene.world.network().impair((from, to) -> from == other && to == unheard, late),
            scene
                .world
                .network()
                .impair((from, to) -> from == unheard && to == other, Conditions.CUT));
    long revision = scene.catalog().revision();

    scene.run(1_500 * MILLISECOND_US);

    assertThat(scene.catalog().revision() - revision).isBetween(1L, 5L);

    mends.forEach(Runnable::run);
    scene.run(10 * BEAT_US);

    assertThat(Stream.of("a", "b", "c", "d").map(scene::ownerOf)).contains(unheard);
  }

  /** The new relay cannot know when the silence began, and no coordinator kept the beat in it. */
  @Test
  void aLapseIsShownAlthoughRelaysWereReplacedAndEveryCoordinatorSleptThroughIt() {
    scene.put("fast", "max(load{site=\"a\"}) within 50 every 450ms");
    scene.run(2 * BEAT_US);
    scene.runPastBeat(SECOND_US);
    Host cut = scene.source("a1");
    Runnable mend =
        scene.world.network().impair((from, to) -> from == cut || to == cut, Conditions.CUT);
    List<Runnable> wakers = scene.world.coordinators().stream().map(Host::pause).toList();
    scene.world.relaysOf("a").forEach(Host::kill);
    scene.run(2_590_000);
    mend.run();
    scene.run(50_000);
    wakers.forEach(Runnable::run);
    scene.world.relaysOf("a").forEach(Host::start);

    scene.run(5 * BEAT_US);
  }

  @Test
  void aSourceThatSleptThroughABeatDoesNotVouchForAnOlderValue() {
    scene.run(700 * MILLISECOND_US);
    scene.set("a1", 500);
    scene.run(MILLISECOND_US);
    Runnable wake = sleep(scene.source("a1"));
    scene.runPastBeat(100 * MILLISECOND_US);
    wake.run();

    assertThat(answersTo("a", scene.run(SECOND_US / 2)))
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).hi() >= 500);
  }

  @Test
  void aRelayThatSleptKnowsThatLeasesRanOutMeanwhile() {
    List<Runnable> wakes = scene.world.relaysOf("a").stream().map(RegressionsTest::sleep).toList();
    scene.runPastBeat(400 * MILLISECOND_US);
    wakes.forEach(Runnable::run);

    assertThat(answersTo("a", scene.run(SECOND_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void aCoordinatorThatSleptAndWasThenSteppedBackKnowsThatItsAnswersHaveExpired() {
    CoordinatorHost host = scene.ownerOf("a");
    Runnable wake = sleep(host);
    scene.run(5 * SECOND_US);
    wake.run();
    scene.run(MILLISECOND_US);
    host.clock().stepWall(-60 * SECOND_US);

    assertThat(scene.read(host, "a").status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void anExpiredAnswerIsNotRevivedWhenAClockThatWasSetBackEndsItsProbation() {
    CoordinatorHost host = scene.ownerOf("a");
    host.clock().stepWall(-600 * SECOND_US);

    scene.run(WallClock.PROBATION_US + 5 * SECOND_US);

    assertThat(scene.read(host, "a").status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void aSpikeFromBeforeALongPauseIsNotGivenAsALaterPeak() {
    scene.set("a1", 500);
    scene.run(MILLISECOND_US);
    scene.set("a1", 100);
    Runnable wake = scene.source("a1").pause();
    scene.run(3 * BEAT_US);
    scene.runPastBeat(60 * MILLISECOND_US);
    wake.run();

    assertThat(answersTo("a", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.result().peak()) < 500);
  }

  @Test
  void aSourceThatHasLeftIsNotEnrolledAgainByARelayThatMeetsItAfterwards() {
    scene.source("a1").source().leave();
    scene.run(4 * BEAT_US);
    scene.world.relaysOf("a").forEach(Host::kill);
    scene.world.relaysOf("a").forEach(Host::start);

    for (int tenths = 0; tenths < 300; tenths++) {
      assertThat(scene.catalog().rosters().zoneOf("a1")).isNull();
      scene.run(SECOND_US / 10);
    }
  }

  @Test
  void aSourceThatIsOffTheRosterWhenTheRelaysSwapFindsTheActiveOne() {
    Host source = scene.source("a1");
    Runnable heal =
        scene.world.network().impair((from, to) -> from == source || to == source, Conditions.CUT);
    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(2 * BEAT_US);
    RelayHost active = relayOf(scene.source("a2"));
    active.kill();
    scene.run(BEAT_US);
    active.start();
    scene.run(BEAT_US);
    heal.run();
    scene.run(3 * BEAT_US);

    assertThat(scene.catalog().rosters().zoneOf("a1")).isNotNull();
  }

  @Test
  void aZoneThatIsLostAndRegainedDoesNotReuseASessionNumber() {
    CoordinatorHost owner = scene.world.coordinators().get(0);
    List<String> sessions = new ArrayList<>();
    onSent(
        (from, to, message) -> {
          Object whole = message instanceof ShortAssignment brief ? brief.rest() : message;
          if (from == owner && whole instanceof Assignment assignment && assignment.active()) {
            sessions.add(((RelayHost) to).zone() + assignment.session());
          }
        });
    for (int round = 0; round < 4; round++) {
      for (boolean draining : new boolean[] {true, false}) {
        scene.submit(new Command.Drain(owner.config().id(), draining));
        scene.run(2 * BEAT_US);
      }
    }

    assertThat(sessions).hasSizeGreaterThan(3).doesNotHaveDuplicates();
  }

  @Test
  void anIdThatIsPutAgainDoesNotGoBackInTimeAtACoordinatorThatLagged() {
    CoordinatorHost lagging = scene.world.coordinators().get(0);
    SimulatedLog log = scene.world.log();
    log.impair((host, way) -> host == lagging && way == SimulatedLog.Way.WRITING, Conditions.CUT);
    Runnable heal = log.impair((host, way) -> host == lagging, Conditions.CUT);
    scene.submit(new Command.DeleteQuery("a"));
    scene.run(BEAT_US);
    scene.put("a", "min(load) within 1");
    scene.run(2 * BEAT_US);
    heal.run();
    scene.run(300 * MILLISECOND_US);

    assertThat(scene.read(lagging, "a").revision())
        .isEqualTo(requireNonNull(scene.catalog().queries().get("a")).revision());
  }

  @Test
  void oneSlowRoundTripIsSoonFollowedByAnother() {
    // With no queries there are no orders, each of which would tell the time by the way.
    Stream.of("all", "a").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.run(3 * BEAT_US);
    SourceHost source = scene.source("a1");
    Runnable heal =
        scene
            .world
            .network()
            .impair((from, to) -> from == source, Conditions.delayed(SECOND_US, 0));
    source.kill();
    source.start();
    scene.run(1_020 * MILLISECOND_US);
    heal.run();
    List<Report> reports = new ArrayList<>();
    onSent(
        (from, to, message) -> {
          if (from == source && message instanceof Report report) {
            reports.add(report);
          }
        });

    scene.run(4 * BEAT_US);

    assertThat(reports).anyMatch(Report::wantsTime);
  }

  /** A gauge that is read as a series was sampled, and so missed a value set just before a beat. */
  @ParameterizedTest
  @ValueSource(
      strings = {"max(load) or max(other)", "max(load * 2) / 2", "500 * count(load * 1 >= 500)"})
  void aGaugeThatIsReadAsASeriesHasItsValueAtTheBeat(String query) {
    scene.put("series", query + " within 1");
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 20 * MILLISECOND_US);

    scene.set("a1", 500);

    assertThat(answersTo("series", scene.run(SECOND_US)))
        .isNotEmpty()
        .allSatisfy(answer -> assertThat(answer.range()).isEqualTo(Range.exactly(500)));
  }

  private interface Eavesdropper {
    void onSent(Host from, Host to, MessageCodec.Message message);
  }

  private void onSent(Eavesdropper eavesdropper) {
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                eavesdropper.onSent(from, to, message);
              }
            });
  }

  /** Takes a beat to find out. */
  private RelayHost relayOf(Host source) {
    List<Host> addressed = new ArrayList<>();
    onSent(
        (from, to, message) -> {
          if (from == source) {
            addressed.add(to);
          }
        });
    scene.run(BEAT_US);
    return (RelayHost) addressed.get(0);
  }

  private static Runnable sleep(Host host) {
    Runnable resumeProcess = host.pause();
    Runnable resumeClock = host.clock().halt();
    return () -> {
      resumeClock.run();
      resumeProcess.run();
    };
  }

  private static List<Answer> answersTo(String query, List<Told> told) {
    return told.stream().map(Told::answer).filter(answer -> answer.query().equals(query)).toList();
  }
}
