package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No one clock decides the catalog's time, and the past never changes. */
class CatalogTimeTest {
  private static final long DAY_US = 86_400 * SECOND_US;
  private static final long WINDOW_US = 20 * BEAT_US;

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aChangeThatIsCommittedLateCountsFromABeatThatNobodyHasAnswered() {
    scene.submit(maintenanceOf("a1", DAY_US));
    scene.run(3 * BEAT_US);
    CoordinatorHost slow = scene.world.coordinators().get(1);
    scene.runPastBeat(600_000);
    List<Outcome> outcomes = new ArrayList<>();
    Command end = new FleetChange.EndMaintenance("a1", "");

    Runnable mend = delayWritesOf(slow, 3_400_000);
    slow.request(api -> api.submit("end", end, outcome -> {}));
    List<Told> told = new ArrayList<>(scene.run(3_500_000));
    mend.run();
    scene.world.coordinators().get(0).request(api -> api.submit("end", end, outcomes::add));
    told.addAll(scene.run(5 * BEAT_US));

    long effectiveUs = outcomes.get(0).effectiveUs();
    List<Answer> bounded =
        told.stream()
            .map(Told::answer)
            .filter(answer -> answer.query().equals("all") && answer.status() == Status.BOUNDED)
            .toList();
    assertThat(bounded).map(Answer::members).contains(7, 8);
    assertThat(bounded)
        .allMatch(answer -> answer.members() == (answer.timestampUs() < effectiveUs ? 7 : 8));
  }

  @ParameterizedTest
  @ValueSource(longs = {50 * SECOND_US, DAY_US})
  void whatAClockThatWasAheadHasWrittenCountsFromNow(long aheadUs) {
    scene.submit(maintenanceOf("b1", 2 * DAY_US));
    scene.run(3 * BEAT_US);
    long longEndUs = scene.catalog().fleet().maintenance().firstEndUs();

    writeWithClockOffBy(
        aheadUs,
        maintenanceOf("a1", WINDOW_US),
        new Command.PutQuery("early", Query.parse("max(load) within 1")));
    scene.startRun("c3", "c", 1);
    scene.run(5 * BEAT_US);
    assertAllBounded("all", 7);
    assertAllBounded("early", 7);

    scene.world.log().compact(scene.catalog().toSnapshot());
    scene.world.coordinators().forEach(this::restart);
    scene.run(WINDOW_US);
    assertAllBounded("all", 8);
    assertThat(scene.catalog().fleet().maintenance().firstEndUs()).isEqualTo(longEndUs);
  }

  /** Nothing else changes, so every relay keeps the session in which it was told of the query. */
  @Test
  void aQueryThatWasDatedAheadIsAnsweredOnceItIsBroughtBack() {
    writeWithClockOffBy(DAY_US, new Command.PutQuery("early", Query.parse("min(load) within 1")));
    scene.run(5 * BEAT_US);

    assertAllBounded("early", 8);
  }

  @Test
  void whatAClockThatWasBehindHasWrittenLeavesThePastAlone() {
    long beforeUs = scene.nowUs();

    writeWithClockOffBy(-DAY_US, maintenanceOf("a1", 2 * DAY_US));

    assertThat(scene.catalog().rosters().latestStartUs()).isGreaterThan(beforeUs);
    scene.run(3 * BEAT_US);
    assertAllBounded("all", 7);
  }

  @Test
  void theFirstCoordinatorBackCannotTurnTheCatalogBackByItself() {
    scene.submit(maintenanceOf("a1", DAY_US / 2));
    scene.run(3 * BEAT_US);
    long startUs = scene.catalog().rosters().latestStartUs();
    long sinceUs = scene.catalog().latestSinceUs();
    long endUs = scene.catalog().fleet().maintenance().firstEndUs();

    List<CoordinatorHost> others = List.copyOf(scene.world.coordinators());
    startAloneWithClockOffBy(-DAY_US).kill();
    others.forEach(CoordinatorHost::start);
    scene.run(10 * BEAT_US);

    assertThat(scene.catalog().fleet().maintenance().firstEndUs()).isEqualTo(endUs);
    assertThat(scene.catalog().rosters().latestStartUs()).isEqualTo(startUs);
    assertThat(scene.catalog().latestSinceUs()).isEqualTo(sinceUs);
    assertAllBounded("all", 7);
  }

  @Test
  void nothingIsBoundedWhileTheRosterIsFrozenAndNoTwoClocksAgree() {
    List<CoordinatorHost> others = List.copyOf(scene.world.coordinators());
    CoordinatorHost wrong = startAloneWithClockOffBy(DAY_US);
    wrong.request(api -> api.submit("w", maintenanceOf("a1", 2 * DAY_US), outcome -> {}));
    scene.run(SECOND_US);
    wrong.kill();

    others.get(0).start();
    scene.startRun("c3", "c", 1);
    scene.startRun("c4", "c", 1);
    assertThat(ScenarioCluster.answersTo("all", scene.run(15 * BEAT_US)))
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 8);

    others.get(1).start();
    scene.run(10 * BEAT_US);
    assertAllBounded("all", 9);
  }

  @Test
  void aQueryThatIsDatedAheadIsNotGivenATimestampInTheFuture() {
    CoordinatorHost right = scene.world.coordinators().get(0);
    CoordinatorHost wrong = startAloneWithClockOffBy(DAY_US);
    Command put = new Command.PutQuery("early", Query.parse("max(load) within 1"));
    wrong.request(api -> api.submit("put", put, outcome -> {}));
    scene.run(SECOND_US);
    wrong.kill();
    right.start();
    scene.run(3 * SECOND_US);

    assertThat(scene.read(right, "early").timestampUs()).isLessThanOrEqualTo(scene.nowUs());
  }

  @Test
  void aCoordinatorThatAnsweredForTheFutureSaysThatItCannotAnswer() {
    List<CoordinatorHost> others = List.copyOf(scene.world.coordinators());
    CoordinatorHost wrong = startAloneWithClockOffBy(DAY_US);
    scene.run(5 * BEAT_US);
    others.forEach(CoordinatorHost::start);
    scene.run(5 * BEAT_US);

    wrong.clock().stepWall(-DAY_US);
    scene.run(60 * SECOND_US);

    assertAllBounded("all", 8);
    assertThat(wrong.coordinatorApi().problem()).contains("restart");
    restart(wrong);
    scene.run(5 * BEAT_US);
    assertThat(wrong.coordinatorApi().problem()).isNull();
    StandingQuery all = requireNonNull(scene.catalog().queries().get("all"));
    assertThat(wrong.coordinatorApi().latest(all).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aWindowThatALoneClockEndedEarlyIsInForceOnceOthersOutvoteIt() {
    scene.submit(maintenanceOf("a1", DAY_US / 2));
    scene.run(3 * BEAT_US);
    List<CoordinatorHost> others = List.copyOf(scene.world.coordinators());

    startAloneWithClockOffBy(DAY_US).kill();
    others.forEach(CoordinatorHost::start);
    scene.run(10 * BEAT_US);

    assertAllBounded("all", 7);
  }

  @Test
  void aPutThatIsCommittedLateWithdrawsTheAnswerToTheFormerExpression() {
    CoordinatorHost slow = scene.world.coordinators().get(1);
    Command put = new Command.PutQuery("all", Query.parse("min(load{site='b'}) within 1"));
    scene.runPastBeat(600_000);
    Runnable mend = delayWritesOf(slow, 2_000_000);
    List<Answer> read = new ArrayList<>();

    slow.request(api -> api.submit("put", put, outcome -> read.add(scene.read(slow, "all"))));
    scene.run(2_200_000);
    scene.world.coordinators().forEach(host -> read.add(scene.read(host, "all")));

    assertThat(read).hasSize(4).noneMatch(answer -> answer.members() == 8);
    mend.run();
    scene.run(3 * BEAT_US);
    assertAllBounded("all", 2);
  }

  private Runnable delayWritesOf(CoordinatorHost slow, long byUs) {
    return scene
        .world
        .log()
        .impair(
            (host, way) -> host == slow && way == SimulatedLog.Way.WRITING,
            Conditions.delayed(byUs, 0));
  }

  /** Every coordinator stops, and one with a wrong clock takes over. */
  private CoordinatorHost startAloneWithClockOffBy(long errorUs) {
    scene.world.coordinators().forEach(CoordinatorHost::kill);
    CoordinatorHost wrong = scene.addUncheckedCoordinator();
    wrong.clock().stepWall(errorUs);
    wrong.start();
    scene.run(15 * SECOND_US);
    // It acknowledges nothing unless one of the others has read of it.
    Command admit = new Command.Admit(scene.catalog().revision());
    scene.world.log().commit(LogEntry.encode(scene.nowUs(), List.of(admit)));
    assertThat(scene.catalog().placement().isActive(wrong.config().id())).isTrue();
    return wrong;
  }

  /**
   * A coordinator starts with a wrong clock, and takes writes before it has met a peer. Its own
   * answers are beyond any promise, and are not checked.
   */
  private void writeWithClockOffBy(long errorUs, Command... commands) {
    CoordinatorHost wrong = scene.addUncheckedCoordinator();
    wrong.clock().stepWall(errorUs);
    scene.world.network().impair((from, to) -> from == wrong || to == wrong, Conditions.CUT);
    wrong.start();
    scene.run(3 * SECOND_US);
    for (Command command : commands) {
      wrong.request(api -> api.submit(command.toString(), command, outcome -> {}));
    }
    scene.run(SECOND_US);
    wrong.kill();
  }

  private void restart(CoordinatorHost host) {
    if (host.isAlive()) {
      host.kill();
      host.start();
      scene.run(3 * BEAT_US);
    }
  }

  private void assertAllBounded(String query, int members) {
    assertThat(scene.run(2 * BEAT_US))
        .map(Told::answer)
        .filteredOn(answer -> answer.query().equals(query))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }

  private static Command maintenanceOf(String source, long durationUs) {
    return new FleetChange.StartMaintenance(source, List.of(source), null, durationUs, "");
  }
}
