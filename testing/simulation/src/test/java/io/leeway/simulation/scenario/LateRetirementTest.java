package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.RunClaims;
import io.leeway.model.membership.RunClaim;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network.Lie;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server comes back while its retirement is on its way to the roster. */
class LateRetirementTest {
  private static final String ID = "a3";

  private final ScenarioCluster scene = new ScenarioCluster();
  private final SourceHost first = scene.startRun(ID, "a", 1);
  private final List<Command> applied = new ArrayList<>();

  @BeforeEach
  void enrol() {
    scene.put("own", "sum(load{run=\"r1\"}) within 1");
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US * 2 / 3);
    scene
        .catalogHistory()
        .follow(
            command -> {
              if (isRetirement(command)) {
                applied.add(command);
              }
            });
  }

  /** To the catalog, an owner that is paused just before it writes is the same as a slow link. */
  @ParameterizedTest
  @ValueSource(longs = {7, 100})
  void aServerThatComesBackAndFallsSilentIsMissing(long heldForSeconds) {
    leave(heldForSeconds * SECOND_US);

    startAndFallSilent();

    assertMissingUntilItReports(heldForSeconds * SECOND_US, FleetChange.RecordRuns.class);
  }

  @Test
  void soIsOneThatComesBackThroughAnotherRelay() {
    // The standby would otherwise have the goodbye honoured before the server comes back.
    Host standby = scene.world.relaysOf("a").get(0);
    scene.world.network().impair((from, to) -> from == first && to == standby, Conditions.CUT);
    leave(15 * SECOND_US);
    scene.world.relaysOf("a").get(1).kill();
    scene.run(4 * BEAT_US);

    startAndFallSilent();

    assertThat(hasApplied(FleetChange.RecordRuns.class)).isFalse();
    assertMissingUntilItReports(8 * SECOND_US, FleetChange.RecordRuns.class);
  }

  @Test
  void soIsOneThatComesBackThroughAStandbyThatHeardItsGoodbye() {
    leave(15 * SECOND_US);
    scene.world.relaysOf("a").get(1).kill();
    scene.run(4 * BEAT_US);

    startAndFallSilent();

    assertMissingUntilItReports(8 * SECOND_US, FleetChange.RecordRuns.class);
  }

  @Test
  void soIsOneWhoseRelayIsPausedAsTheRetirementArrives() {
    leave(7 * SECOND_US);
    startAndFallSilent();
    scene.run(2 * BEAT_US);

    scene.world.relaysOf("a").get(1).pause();

    assertAMemberOf(scene.run(6 * BEAT_US));
  }

  @Test
  void soIsOneThatWasBeingRetiredForItsSilence() {
    // Otherwise the next beat would close in time to propose the retirement again.
    scene.world.listAbsentCoordinator();
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 41 * BEAT_US / 2)));
    Runnable resume = first.pause();
    scene.run(21 * BEAT_US);
    scene.runPastBeat(SECOND_US / 10);
    holdWrites(10 * SECOND_US);
    scene.run(2 * BEAT_US);

    resume.run();
    scene.run(2 * BEAT_US);
    first.kill();

    assertThat(hasApplied(FleetChange.RetireSilent.class)).isFalse();
    assertMissingUntilItReports(3 * SECOND_US, FleetChange.RetireSilent.class);
  }

  @Test
  void aRetirementThatTheLogRepeatsLeavesAServerThatHasEnrolledAgain() {
    leave(0);
    scene.run(3 * BEAT_US);
    Command retirement =
        applied.stream().filter(FleetChange.RecordRuns.class::isInstance).findFirst().orElseThrow();
    scene.run(5 * BEAT_US);
    startAndFallSilent();
    scene.run(3 * BEAT_US);

    scene.ownerOf("a").request(api -> api.submit("again", retirement, outcome -> {}));

    assertMissingUntilItReports(0, FleetChange.RecordRuns.class);
  }

  @Test
  void aServerThatComesBackAndReportsIsAMemberThroughout() {
    leave(7 * SECOND_US);

    scene.startRun(ID, "a", 1);

    assertAMemberOf(scene.run(10 * BEAT_US));
    assertThat(hasApplied(FleetChange.RecordRuns.class)).isTrue();
    assertBounded(1);
  }

  @Test
  void anOperatorsRetirementOfAServerThatHadComeBackStands() {
    leave(7 * SECOND_US);
    startAndFallSilent();
    scene.run(10 * BEAT_US);

    scene.scrap(ID);
    scene.submit(new Command.Retire(List.of(ID)));

    scene.run(5 * BEAT_US);
    assertThat(scene.catalog().rosters().isEnrolled(ID)).isFalse();
  }

  @Test
  void itAlsoStandsOnceTheCatalogHasForgottenIt() {
    retireJustAfterAComeback();
    scene.run(3 * BEAT_US);

    forgetRetirements();

    assertRetiredUntilItStarts();
  }

  @Test
  void itStandsIfTheCatalogForgetsItAtOnce() {
    retireJustAfterAComeback();

    forgetRetirements();

    assertRetiredUntilItStarts();
  }

  @Test
  void aServerThatComesBackAndLeavesAgainIsRetired() {
    leave(7 * SECOND_US);
    SourceHost second = scene.startRun(ID, "a", 1);
    scene.run(BEAT_US);

    second.source().leave();

    scene.run(10 * BEAT_US);
    assertThat(scene.catalog().rosters().isEnrolled(ID)).isFalse();
  }

  /** The first run asks to leave and stops, and the writes that this causes are held up. */
  private void leave(long heldForUs) {
    first.source().leave();
    scene.runPastBeat(SECOND_US / 10);
    holdWrites(heldForUs);
    scene.run(SECOND_US / 2);
    first.kill();
  }

  /** Delays the writes of the next two beats, after which a coordinator has given a write up. */
  private void holdWrites(long forUs) {
    Runnable release =
        scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.delayed(forUs, 0));
    scene.world.timeline().after(2 * BEAT_US, release);
  }

  private void startAndFallSilent() {
    SourceHost second = scene.startRun(ID, "a", 1);
    scene.run(SECOND_US / 10);
    second.kill();
  }

  private void retireJustAfterAComeback() {
    first.kill();
    startAndFallSilent();
    scene.run(2 * BEAT_US);
    scene.scrap(ID);
    scene.submit(new Command.Retire(List.of(ID)));
  }

  /** A restored catalog knows of none, so it takes applications as if they had no dates. */
  private void forgetRetirements() {
    Lie undated =
        sent ->
            List.of(
                sent instanceof RunClaims dated
                    ? new RunClaims(
                        dated.claims().stream().map(LateRetirementTest::undated).toList())
                    : sent);
    scene.world.relaysOf("a").forEach(relay -> scene.world.network().corrupt(relay, undated));
  }

  private void assertRetiredUntilItStarts() {
    scene.run(5 * BEAT_US);
    assertThat(scene.catalog().rosters().isEnrolled(ID)).isFalse();

    scene.startRun(ID, "a", 1);
    scene.run(4 * BEAT_US);
    assertBounded(1);
  }

  private void assertMissingUntilItReports(long heldForUs, Class<? extends Command> retirement) {
    assertAMemberOf(scene.run(heldForUs + 6 * BEAT_US));
    assertThat(hasApplied(retirement)).isTrue();
    assertThat(scene.read(scene.ownerOf("a"), "own").missing()).isOne();

    scene.startRun(ID, "a", 1);
    scene.run(4 * BEAT_US);
    assertBounded(1);
  }

  private boolean hasApplied(Class<? extends Command> kind) {
    return applied.stream().anyMatch(kind::isInstance);
  }

  private static void assertAMemberOf(List<Told> told) {
    assertThat(answersTo("all", told))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
  }

  private void assertBounded(int members) {
    assertThat(answersTo("own", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }

  private static RunClaim undated(RunClaim claim) {
    return new RunClaim(
        claim.member(), claim.number(), claim.replaces(), Long.MAX_VALUE, claim.leaving());
  }

  private static boolean isRetirement(Command command) {
    return command instanceof FleetChange.RetireSilent
        || (command instanceof FleetChange.RecordRuns runs
            && runs.claims().stream().anyMatch(RunClaim::leaving));
  }
}
