package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a server between its first hello and the beat from which it counts. */
class ApplicantsTest {
  @Test
  void aServerThatAppliedWhileTheCatalogWasDownIsMissedThoughItIsCutOffSince() {
    ScenarioCluster scene = new ScenarioCluster();
    Runnable mendCatalog = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(4 * BEAT_US);
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(4 * BEAT_US);
    Runnable mendServer = cutOff(scene, source);
    scene.run(10 * BEAT_US);

    mendCatalog.run();
    scene.run(6 * BEAT_US);

    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
    mendServer.run();
    scene.run(6 * BEAT_US);
    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> isBounded(answer) && answer.members() == 9);
  }

  @Test
  void aGroupThatOnlyAJoiningServerMakesNamesItThoughAnotherTermHasNoMembers() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.put("share", "sum(load) by (run) / sum(load{id=\"b1\"}) by (run) within 1%");
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 300_000);
    scene.startRun("a3", "a", 1);

    assertThat(answersTo("share", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.groups().size() == 2)
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void theFirstAnswersAfterAnOutageLeaveOutNoServerThatStartedDuringIt(
      boolean ofTheCatalog, boolean isCutOff) {
    ScenarioCluster scene = new ScenarioCluster();
    Runnable mend = () -> scene.world.coordinators().forEach(Host::start);
    if (ofTheCatalog) {
      mend = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    } else {
      scene.world.coordinators().forEach(Host::kill);
    }
    scene.run(2 * BEAT_US);
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(4 * BEAT_US);
    if (isCutOff) {
      cutOff(scene, source);
    }
    scene.run(4 * BEAT_US);
    mend.run();

    assertThat(answersTo("all", scene.run(6 * BEAT_US)))
        .noneMatch(answer -> isBounded(answer) && answer.members() < 9);
    List<Told> told = scene.run(BEAT_US);
    assertThat(answersTo("all", told))
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9 && answer.missing() == (isCutOff ? 1 : 0));
  }

  @Test
  void anApplicationThatWasLostWithItsOwnerGoesToTheNextOwner() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(SECOND_US);
    Host owner = scene.ownerOf("a");
    owner.pause();
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(SECOND_US / 10);
    cutOff(scene, source);

    owner.kill();

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().contains("a3"));
  }

  @ParameterizedTest
  @ValueSource(longs = {50_000, 1_300_000, 3_100_000, 9_700_000})
  void aRefusedServerThatStopsIsNotAppliedForAgain(long runsForUs) {
    ScenarioCluster scene = new ScenarioCluster();
    SourceConfig.Builder config = SourceConfig.builder("a1").label("site", "b").gauges("load");
    scene.world.relaysOf("b").forEach(relay -> config.relay(relay.address()));
    SourceHost claimant = scene.world.addSource("claimant", config.build());
    claimant.start();
    List<Told> told = new ArrayList<>(scene.run(runsForUs));
    claimant.kill();
    told.addAll(scene.run(8 * BEAT_US));

    assertThat(answersTo("all", told).get(0).missingSources()).containsExactly("a1");

    assertThat(answersTo("all", scene.run(15 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> isBounded(answer) && answer.members() == 8);
  }

  @Test
  void aServerThatCameAndLeftWhileTheCatalogWasDownIsNotEnrolled() {
    ScenarioCluster scene = new ScenarioCluster();
    Runnable mendCatalog = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(4 * BEAT_US);
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(2 * BEAT_US);
    source.source().leave();
    scene.run(2 * BEAT_US);
    source.kill();

    mendCatalog.run();
    scene.run(8 * BEAT_US);

    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> isBounded(answer) && answer.members() == 8);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000})
  void steadyJoinsCostOnlyTheQueriesThatSelectThemAndDoNotTolerateThem(long roundTripUs) {
    ScenarioCluster scene =
        new ScenarioCluster(world -> world.network().lengthenUplinks(roundTripUs));
    scene.put("tolerant", "avg(load) within 1% tolerate 6 missing");
    scene.put("old", "sum(load{run=\"\"}) within 1%");
    scene.run(4 * BEAT_US);

    List<Told> told = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      scene.startRun("new" + index, "a", 1);
      told.addAll(scene.run(700_000));
    }

    assertThat(answersTo("old", told)).isNotEmpty().allMatch(ApplicantsTest::isBounded);
    assertThat(answersTo("b", told)).isNotEmpty().allMatch(ApplicantsTest::isBounded);
    assertThat(answersTo("tolerant", told))
        .isNotEmpty()
        .allMatch(answer -> answer.result().actOn() != null);
    scene.run(3 * BEAT_US);
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> isBounded(answer) && answer.members() == 38);
  }

  @Test
  void aServerThatWasHeardOutsideItsRangeOnlyBeforeItCountedIsNotAssumedToBeInside() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(BEAT_US - SECOND_US / 2);
    SourceHost source = scene.startRun("a3", "a", 1, 60_000);
    scene.runPastBeat(1_000);
    scene.run(50_000);

    cutOff(scene, source);
    scene.runPastBeat(-1_000);

    assertThat(answersTo("a", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).hi() >= 60_000);
  }

  /** Two of the twelve servers have the gauge, and a quarter of those that have it may be out. */
  @ParameterizedTest
  @CsvSource({"gpu, false", "other, true"})
  void aToleratedShareHoldsAmongTheServersWithTheGaugeAsMoreJoin(String gauge, boolean isUsable) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.declare(new Metric("gpu", "", 0, 100, 1));
    for (int index = 0; index < 10; index++) {
      fleet.addServer("plain" + index, "a");
    }
    for (String id : List.of("gpu1", "gpu2")) {
      fleet.addServer(id, "a", config -> config.gauges("gpu")).set(0, 10);
    }
    fleet.put("total", "sum(gpu) within 1 tolerate 25% missing");
    fleet.runBeats(4);

    for (String id : List.of("new1", "new2")) {
      fleet.addServerWithOnly(gauge, id, "a").set(0, 90);
    }

    Answer answer = fleet.answers("total", 1).get(0);
    assertThat(answer.missingSources()).isEqualTo(isUsable ? List.of() : List.of("new1", "new2"));
    assertThat(answer.result().actOn() != null).isEqualTo(isUsable);
    assertThat(fleet.answers("total", 3).get(2).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aPendingServerThatIsHeardOutsideItsRangeIsNotAssumedToBeInside() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(BEAT_US - SECOND_US / 2);

    scene.startRun("a3", "a", 1, 60_000);

    assertThat(answersTo("a", scene.run(BEAT_US)))
        .allMatch(answer -> requireNonNull(answer.range()).hi() >= 60_000);
  }

  @Test
  void aRelabelledServerIsMissedUnderItsNewLabels() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.put("second", "sum(load{run=\"r2\"}) within 1%");
    scene.run(6 * BEAT_US);
    scene.runPastBeat(BEAT_US - SECOND_US / 2);

    before.kill();
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("second", scene.run(3 * BEAT_US)))
        .noneMatch(answer -> isBounded(answer) && answer.members() == 1);
  }

  @Test
  void aRelabelledServerIsMissedOnlyWhereItIsNewAndThenCountsOnce() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.run(3 * BEAT_US);
    scene.put("runs", "sum by (run) (load{run=~\"r.\"}) within 1%");
    scene.put("second", "sum by (run) (load{run=\"r2\"}) within 1%");
    scene.put("share", "sum(load{run=\"r2\"}) / sum(load) within 1% tolerate 1 missing");
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US - SECOND_US / 2);
    before.kill();
    scene.startRun("a3", "a", 2);

    List<Told> told = scene.run(BEAT_US);
    assertThat(answersTo("all", told)).isNotEmpty().allMatch(answer -> answer.members() == 10);
    assertThat(answersTo("b", told)).isNotEmpty().allMatch(ApplicantsTest::isBounded);
    assertThat(answersTo("share", told))
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 10 && answer.result().actOn() == null);
    assertThat(answersTo("runs", told))
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 2 && answer.missingSources().equals(List.of("a3")))
        .allMatch(answer -> answer.groups().size() == 2);
    Result second = answersTo("second", told).get(0).groups().get(0).result();
    assertThat(second.reason()).isEqualTo(Reason.NOT_ENROLLED);
    assertThat(second.members()).isOne();

    scene.run(2 * BEAT_US);
    assertThat(answersTo("runs", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> isBounded(answer) && answer.members() == 2);
  }

  @Test
  void aServerThatWasRelabelledWhileTheCatalogWasDownIsMissedThoughItIsCutOffSince() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.put("second", "sum(load{run=\"r2\"}) within 1%");
    scene.run(6 * BEAT_US);
    Runnable mendCatalog = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    before.kill();
    SourceHost after = scene.startRun("a3", "a", 2);
    scene.run(4 * BEAT_US);
    cutOff(scene, after);
    scene.run(10 * BEAT_US);
    mendCatalog.run();
    scene.run(6 * BEAT_US);

    assertThat(answersTo("second", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
  }

  @Test
  void aRefusedServerThatIsOutsideItsRangeIsNotAssumedToBeInside() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.run(BEAT_US);
    SourceConfig.Builder config = SourceConfig.builder("a1").label("site", "b").gauges("load");
    scene.world.relaysOf("b").forEach(relay -> config.relay(relay.address()));
    SourceHost claimant = scene.world.addSource("claimant", config.build());
    claimant.start();
    claimant.set(0, 60_000);

    assertThat(answersTo("b", scene.run(6 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).hi() >= 60_000);
  }

  @Test
  void aServerWhoseZoneIsFullIsMissedUntilItHasRoomOrStops() {
    ExporterFleet fleet = withFullZone();
    fleet.addServer("late", "a", config -> config.gauges("load")).set(0, 10);
    assertThat(fleet.answers("site", 5).subList(1, 5))
        .allMatch(answer -> answer.reason() == Reason.NOT_ENROLLED)
        .allMatch(answer -> answer.missingSources().equals(List.of("late")));

    fleet.submit(new Command.Retire(List.of("other1")));
    fleet.runBeats(4);
    assertThat(fleet.latest("site")).matches(answer -> isBounded(answer) && answer.members() == 2);

    SourceHost brief = fleet.addServer("brief", "a", config -> config.gauges("load"));
    fleet.runBeats(3);
    assertThat(fleet.latest("site").missingSources()).containsExactly("brief");

    brief.kill();
    fleet.runBeats(4);
    assertThat(fleet.latest("site")).matches(answer -> isBounded(answer) && answer.members() == 2);
  }

  @Test
  void aServerIsMissedWhileItsApplicationIsOnItsWay() {
    ScenarioCluster scene = new ScenarioCluster(world -> world.network().lengthenUplinks(300_000));
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US - 50_000);
    scene.startRun("a3", "a", 1);

    assertThat(answersTo("all", scene.run(BEAT_US))).noneMatch(ApplicantsTest::isBounded);
  }

  @Test
  void coordinatorsAgreeOnAServerWhoseApplicationIsBeingCommittedAtTheInstant() {
    ScenarioCluster scene = new ScenarioCluster();
    Host owner = scene.ownerOf("a");
    scene.runPastBeat(BEAT_US - 100_000);
    scene.world.log().impair((host, way) -> host == owner, Conditions.delayed(150_000, 150_000));
    scene.startRun("a3", "a", 1);

    List<Answer> answers = answersTo("all", scene.run(BEAT_US));
    assertThat(answers.stream().map(Answer::members).distinct()).hasSize(1);
  }

  @Test
  void aServerIsMissedThoughItsZonesListIsFull() {
    ExporterFleet fleet = withFullZone();

    for (int index = 0; index < UndescribedRuns.MAX_NAMED; index++) {
      fleet.addServerWithOnly("other", "without" + index, "a");
    }
    fleet.runBeats(1);
    fleet.addServer("late", "a", config -> config.gauges("load")).set(0, 10);

    assertThat(fleet.answers("site", 3).get(2).reason()).isEqualTo(Reason.NOT_ENROLLED);
  }

  @Test
  void serversBeyondAllRoomCostOnlyTheQueriesThatMaySelectThemAndOnlyWhileTheyApply() {
    ExporterFleet fleet = withFullZone(2);
    fleet.addServer("db", "b", config -> config.label("pool", "db").gauges("load")).set(0, 10);
    fleet.addServer("web", "b", config -> config.label("pool", "web").gauges("load")).set(0, 10);
    fleet.put("db", "sum(load{pool=\"db\"}) within 1");
    fleet.put("web", "sum(load{pool=\"web\"}) within 1");

    for (int index = 0; index < UndescribedRuns.MAX_NAMED; index++) {
      fleet.addServer("idle" + index, "a", config -> config.label("pool", "idle").gauges("other"));
    }
    fleet.runBeats(3);
    SourceHost late =
        fleet.addServer("late", "a", config -> config.label("pool", "web").gauges("load"));
    fleet.runBeats(1);

    assertThat(fleet.answers("web", 5))
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.NOT_ENROLLED);
    assertThat(fleet.world.coordinators())
        .allMatch(host -> fleet.latestAt(host, "web").reason() == Reason.NOT_ENROLLED);
    assertThat(fleet.answers("db", 3)).isNotEmpty().allMatch(ApplicantsTest::isBounded);

    late.source().leave();
    fleet.runBeats(5);
    assertThat(fleet.answers("web", 3)).isNotEmpty().allMatch(ApplicantsTest::isBounded);
  }

  @Test
  void anApplicationThatTheCatalogCannotTakeDoesNotSilenceItsZone() {
    ExporterFleet fleet = withFullZone();

    fleet.addServerWithOnly("other", "late", "a");
    fleet.runBeats(4);

    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(2);

    assertThat(fleet.answers("site", 3)).allMatch(ApplicantsTest::isBounded);
  }

  /** The query "site" selects one server of the zone, and any that is added. */
  private static ExporterFleet withFullZone() {
    return withFullZone(1);
  }

  private static ExporterFleet withFullZone(int coordinators) {
    ExporterFleet fleet = new ExporterFleet(coordinators);
    fleet.declare(new Metric("load", "", 0, 100, 1));
    fleet.addServer("first", "a", config -> config.gauges("load")).set(0, 10);
    fleet.put("site", "sum(load{site=\"a\"}) within 1");
    fleet.runBeats(3);
    fleet.submit(new Command.Enrol("a", elsewhere("other", Zone.MAX_SOURCES - 1)));
    return fleet;
  }

  private static List<Member> elsewhere(String prefix, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(index -> new Member(prefix + index, new TreeMap<>(Map.of("site", "b"))))
        .toList();
  }

  private static boolean isBounded(Answer answer) {
    return answer.status() == Status.BOUNDED;
  }

  private static Runnable cutOff(ScenarioCluster scene, SourceHost source) {
    return scene.world.network().impair((from, to) -> from == source, Conditions.CUT);
  }
}
