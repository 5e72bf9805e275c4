package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.roster.Member;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers come and go while the catalog cannot record them, and count as if it had. */
class ChurnWithoutTheCatalogTest {
  private static final List<String> SITES = List.of("a", "b", "c", "d");

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aFleetThatIsReplacedSeveralTimesStaysUsableAndIsRecordedAfterwards() {
    scene.put("lax", "sum(load) within 1% tolerate 3 missing");
    Deque<String> living = new ArrayDeque<>();
    for (int number = 0; number < 8; number++) {
      living.add("s" + number);
      scene.startRun("s" + number, SITES.get(number % 4), 1);
    }
    scene.run(5 * BEAT_US);
    Runnable restore = beginOutage();

    List<Told> told = new ArrayList<>();
    for (int number = 8; number < 48; number++) {
      living.add("s" + number);
      scene.startRun("s" + number, SITES.get(number % 3), 1);
      String oldest = living.remove();
      scene.source(oldest).source().leave();
      told.addAll(scene.run(3 * SECOND_US));
      scene.scrap(oldest);
    }
    restore.run();
    told.addAll(scene.run(10 * SECOND_US));

    assertThat(answersTo("lax", told)).hasSizeGreaterThan(200).allMatch(Answer::mayBeActedOn);
    assertThat(living).allMatch(id -> scene.source(id).source().isReady());
    assertThat(scene.catalog().rosters().latest().sources()).isEqualTo(16);
    assertBoundedOver(16);
    scene.run(10 * BEAT_US);
    assertThat(scene.world.coordinators())
        .allMatch(host -> host.coordinatorApi().catalog().rosters().amendments().isEmpty());
  }

  /** Bug 1510. */
  @Test
  void aFloodOfNewServersIsSeatedOverSeveralBeatsAndIsMissingUntilThen() {
    beginOutage();
    IntStream.range(0, 1_200).forEach(number -> scene.startRun("s" + number, "a", 1));

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .anyMatch(answer -> answer.members() == 1_208 && answer.missing() == 200);
    assertBoundedOver(1_208);
  }

  @Test
  void aNewServerCountsAndIsNotReadyUntilItsRecordDoes() {
    Runnable restore = beginOutage();
    SourceHost added = scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    assertBoundedOver(9);
    assertThat(added.source().isReady()).isFalse();

    restore.run();
    while (!added.source().isReady()) {
      assertThat(answersTo("all", scene.run(10_000)))
          .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 9);
    }
    assertThat(requireNonNull(scene.catalog().rosters().settledAt(scene.nowUs())).sources())
        .isEqualTo(9);
  }

  @Test
  void aServerThatSaysGoodbyeNoLongerCountsAndIsNotToldThatItIsRetired() {
    Runnable restore = beginOutage();
    SourceHost leaving = scene.source("a1");
    leaving.source().leave();
    scene.run(3 * BEAT_US);
    assertBoundedOver(7);
    assertThat(leaving.source().isRetired()).isFalse();

    restore.run();
    assertBoundedOver(7);
    scene.run(3 * BEAT_US);
    assertThat(leaving.source().isRetired()).isTrue();
  }

  @Test
  void oneThatStartsAgainAfterItsGoodbyeCountsAgain() {
    scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);
    beginOutage();
    scene.source("a3").source().leave();
    scene.run(3 * BEAT_US);
    scene.scrap("a3");
    assertBoundedOver(8);

    scene.startRun("a3", "a", 1);
    assertThat(answersTo("all", scene.run(3 * BEAT_US))).allMatch(one -> one.members() == 9);
    assertBoundedOver(9);
  }

  @Test
  void aRelabelledServerIsNotLeftOutAndCountsOnceTheCatalogIsBack() {
    Runnable restore = relabelDuringAnOutage();
    assertThat(answersTo("all", scene.run(10 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
    restore.run();
    scene.run(4 * BEAT_US);

    assertBoundedOver(9);
  }

  @Test
  void aRelabelledServerCountsDuringTheOutage() {
    relabelDuringAnOutage();
    scene.run(10 * BEAT_US);

    assertBoundedOver(9);
  }

  @Test
  void itLeavesTheQueriesOfItsOldLabelsAndIsReadyOnlyOnceItIsRecorded() {
    scene.put("old", "sum(load{run!='r2'}) within 1%");
    Runnable restore = relabelDuringAnOutage();
    scene.run(6 * BEAT_US);
    assertThat(scene.source("a3").source().isReady()).isFalse();

    List<Told> told = new ArrayList<>(scene.run(12 * BEAT_US));
    restore.run();
    told.addAll(scene.run(12 * BEAT_US));
    assertThat(answersTo("old", told)).isNotEmpty().allMatch(one -> isBoundedOver(one, 8));
    assertThat(answersTo("all", told)).isNotEmpty().allMatch(one -> isBoundedOver(one, 9));
    assertThat(scene.source("a3").source().isReady()).isTrue();
    assertThat(scene.catalog().rosters().amendments().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itCountsAfterAnotherRestartWithAnyLabels(int run) {
    Runnable restore = relabelDuringAnOutage();
    scene.run(6 * BEAT_US);
    scene.source("a3").kill();
    scene.startRun("a3", "a", run);
    scene.run(8 * BEAT_US);
    assertBoundedOver(9);

    restore.run();
    scene.run(6 * BEAT_US);
    assertThat(scene.source("a3").source().isReady()).isTrue();
    assertBoundedOver(9);
  }

  @Test
  void itCountsThroughAChangeOfRelayAndIsRecordedAfterwards() {
    Runnable restore = relabelDuringAnOutage();
    scene.run(6 * BEAT_US);
    scene.world.relaysOf("a").stream()
        .filter(host -> host.relay().state().active())
        .forEach(Host::kill);
    scene.run(8 * BEAT_US);
    assertBoundedOver(9);

    restore.run();
    scene.run(6 * BEAT_US);
    assertThat(scene.source("a3").source().isReady()).isTrue();
    assertBoundedOver(9);
  }

  @Test
  void itsGoodbyeTakesItsServerOut() {
    relabelDuringAnOutage();
    scene.run(6 * BEAT_US);
    scene.source("a3").source().leave();
    scene.run(4 * BEAT_US);

    assertThat(answersTo("all", scene.run(12 * BEAT_US)))
        .isNotEmpty()
        .allMatch(one -> isBoundedOver(one, 8));
  }

  @Test
  void aPredecessorThatWasOnlyPausedIsItsTwin() {
    SourceHost first = scene.startRun("a3", "a", 1);
    scene.put("old", "sum(load{run!='r2'}) within 1%");
    scene.run(5 * BEAT_US);
    beginOutage();
    Runnable resume = first.pause();
    scene.startRun("a3", "a", 2);
    scene.run(8 * BEAT_US);
    resume.run();
    scene.run(2 * BEAT_US);

    List<Told> told = scene.run(12 * BEAT_US);
    for (String query : List.of("old", "all")) {
      assertThat(answersTo(query, told))
          .isNotEmpty()
          .allMatch(one -> one.missingSources().contains("a3"));
    }
  }

  private static boolean isBoundedOver(Answer answer, int members) {
    return answer.status() == Status.BOUNDED && answer.members() == members;
  }

  @Test
  void aNewServerThatDiesIsMissingThroughTheOutageAndAfterIt() {
    Runnable restore = beginOutage();
    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    scene.source("a3").kill();

    List<Told> told = new ArrayList<>(scene.run(12 * BEAT_US));
    restore.run();
    told.addAll(scene.run(12 * BEAT_US));
    assertThat(answersTo("all", told))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
  }

  /** Bug 5310. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itIsRecordedEvenIfTheOnlyRelayThatHeardItIsLost(int lost) {
    Runnable restore = beginOutage();
    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    scene.source("a3").kill();
    scene.run(5 * BEAT_US);
    scene.world.relaysOf("a").get(lost).kill();
    scene.run(6 * BEAT_US);

    restore.run();
    assertThat(answersTo("all", scene.run(15 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
    assertThat(scene.catalog().rosters().homeOf("a3")).isNotNull();
  }

  @Test
  void aNewServerThatIsRetiredAsTheCatalogReturnsIsGoneFromTheNextBeats() {
    Runnable restore = beginOutage();
    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    scene.scrap("a3");
    scene.run(2 * BEAT_US);

    restore.run();
    while (scene.catalog().rosters().latest().sources() < 9) {
      scene.run(10_000);
    }
    scene.submit(new Command.Retire(List.of("a3")));
    scene.run(2 * BEAT_US);
    assertBoundedOver(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aNewServerThatTheInventoryListsElsewhereABeatBeforeItsRecordCountsOnce(int sixths) {
    Runnable restore = beginOutage();
    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US + sixths * BEAT_US / 6);

    restore.run();
    Member expected = Member.unheard("a3", new TreeMap<>(Map.of("site", "b")));
    scene.submit(new FleetChange.Expect(List.of(expected)));
    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
    assertBoundedOver(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theOtherRelayGoesOnWithTheSameServers(int lost) {
    beginOutage();
    scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 1);
    scene.source("a1").source().leave();
    scene.run(3 * BEAT_US);
    scene.scrap("a1");
    scene.world.relaysOf("a").get(lost).kill();
    scene.run(10 * BEAT_US);

    assertBoundedOver(9);
  }

  @Test
  void anIdThatJoinsTwoZonesCountsInOneAndIsMissingInTheOther() {
    beginOutage();
    scene.startRun("same", "a", 1);
    scene.startRun("same", "b", 2);
    scene.run(3 * BEAT_US);

    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .extracting(Answer::members, Answer::missing)
        .containsOnly(tuple(10, 1));
  }

  @Test
  void aPeerWhoseLinkBreaksIsToldAgain() {
    beginOutage();
    CoordinatorHost owner = scene.ownerOf("a");
    Runnable mend =
        scene
            .world
            .network()
            .impair((from, to) -> from == owner && to instanceof CoordinatorHost, Conditions.CUT);
    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    scene.world.network().resetLinks(owner);
    mend.run();
    scene.run(3 * BEAT_US);

    assertBoundedOver(9);
  }

  @Test
  void theNextOwnerGoesOnFromTheLastOnesAmendment() {
    Runnable restore = beginOutage();
    SourceHost added = scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);
    Host owner = scene.ownerOf("a");
    owner.kill();
    restore.run();

    assertThat(answersTo("all", scene.run(8 * BEAT_US)))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
    assertBoundedOver(9);
    assertThat(added.source().isReady()).isTrue();
  }

  private void assertBoundedOver(int members) {
    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .extracting(Answer::status, Answer::members)
        .containsOnly(tuple(Status.BOUNDED, members));
  }

  private Runnable relabelDuringAnOutage() {
    SourceHost first = scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);
    Runnable restore = beginOutage();
    first.kill();
    scene.startRun("a3", "a", 2);
    return restore;
  }

  private Runnable beginOutage() {
    Runnable restore = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(BEAT_US);
    return restore;
  }
}
