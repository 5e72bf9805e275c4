package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A relay has heard a new server, and the zone's list comes late. */
class LateListTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void noAnswerIsBoundedWithoutIt() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "sum(load{run='r1'}) within 1");

    assertThat(answersAsItJoins("q", 800_000))
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 1);
  }

  /** Bug 1612. */
  @Test
  void noIntervalLeavesItOut() {
    assertThat(answersAsItJoins("all", 800_000))
        .noneMatch(
            answer ->
                answer.members() == 8
                    && answer.range() != null
                    && Double.isFinite(answer.range().hi()));
  }

  @Test
  @ExpectedToFail("Bug 2263: a zone that is cut off looks like one whose new server is on its way")
  void aQueryWithNoMemberInAZoneThatIsCutOffStaysBounded() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "sum(load{run='r1'}) within 1");
    scene.run(5 * BEAT_US);
    scene.impairUplink("b", Conditions.CUT);

    assertThat(answersTo("q", scene.run(4 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void aQueryThatIsAnsweredAfterTheListHasComeMissesIt() {
    scene.put("q", "sum(load) within 1% tolerate 1 missing");
    // A query that already lacks a member waits for the catalog.
    scene.world.listAbsentCoordinator();
    scene.source("a1").kill();
    joinJustBeforeABeat();
    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) ->
                    scene.world.relaysOf("b").contains(from) && to instanceof CoordinatorHost,
                Conditions.delayed(600_000, 0));
    scene.world.timeline().after(550_000, lift);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertThat(answersTo("q", scene.run(BEAT_US - 1)))
        .last()
        .matches(answer -> answer.missingSources().contains("b3"));
  }

  @Test
  void aCoordinatorKeepsTheListsThatCameWhileItWasUnsureOfTheTime() {
    CoordinatorHost unsure =
        scene.world.coordinators().stream()
            .filter(host -> host != scene.ownerOf("b"))
            .findAny()
            .orElseThrow();
    unsure.clock().stepWall(-4_500_000);
    scene.run(2 * BEAT_US);
    scene.startRun("a1", "b", 1);
    scene.run(3 * BEAT_US);
    unsure.clock().stepWall(4_500_000);

    assertThat(answersTo("all", scene.run(25 * BEAT_US)))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE)
        .extracting(Answer::members)
        .containsOnly(9);
  }

  /** Bug 5352. The zone's known servers cannot reach the threshold, but its new one has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAlertIsClearOverAllWhileAZoneOfItsMembersIsCutOff(boolean isTolerant) {
    scene.put("q", "sum(load) > 5000" + (isTolerant ? " tolerate 2 missing" : ""));
    scene.run(3 * BEAT_US);
    scene.impairUplink("b", Conditions.CUT);
    scene.startWithLimit("b3", "b", 9_000, 9_000);
    scene.run(5 * BEAT_US);

    assertThat(answersTo("q", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .extracting(answer -> answer.result().alertDecision())
        .allMatch(decision -> decision.basis() == (isTolerant ? Basis.REPORTED : null));
  }

  /** Bug 5352. The known servers have 100 each, and the new ones 9,000 and 0. */
  @ParameterizedTest
  @CsvSource({
    "sum(load), 18800",
    "max(load), 9000",
    "min(load), 0",
    "avg(load), 1709.1",
    "count(load), 11",
    "'quantile(0.99, load)', 9000",
    "sum(load) * 2 - max(load), 28600"
  })
  void anIntervalHoldsTheServersThatStartInAZoneThatIsCutOff(String expression, double truth) {
    scene.put("q", expression + " within 1% tolerate 2 missing");

    assertThat(answersBesideNewServers())
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).contains(Range.exactly(truth)))
        .allMatch(answer -> answer.result().actOn() == Basis.REPORTED);
  }

  @Test
  void anAlertFiresOverAllOnlyIfNoNewServerCouldEndIt() {
    scene.put("q", "sum(load) < 5000");
    scene.put("high", "sum(load) > 500");

    assertThat(answersBesideNewServers())
        .isNotEmpty()
        .allMatch(answer -> answer.result().alert() == AlertState.UNKNOWN);
    assertThat(answersTo("high", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .extracting(answer -> answer.result().alertDecision())
        .allMatch(decision -> decision.state() == AlertState.FIRING)
        .allMatch(decision -> decision.basis() == Basis.ALL);
  }

  @Test
  void theGroupOfOneServerKeepsItsOwnRangeInAZoneThatIsCutOff() {
    scene.put("q", "sum by (id) (load) within 1%");

    assertThat(answersBesideNewServers())
        .flatExtracting(Answer::groups)
        .isNotEmpty()
        .extracting(group -> group.result().range())
        .allMatch(range -> range == null || range.hi() <= 1_000);
  }

  @Test
  void aLateZoneOpensASumThatHasNoMemberThereAndLeavesItUsable() {
    scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 1);
    scene.put("q", "sum(load{run='r1'}) within 1 tolerate 1 missing");
    scene.run(3 * BEAT_US);
    scene.source("a4").kill();

    assertThat(answersAsItJoins("q", 1_400_000))
        .filteredOn(answer -> answer.members() == 2)
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).isOpen())
        .allMatch(answer -> answer.result().actOn() == Basis.REPORTED);
  }

  @Test
  void aLateZoneOpensTheRanksOfServersAndNotTheirValues() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "topk(1, load{run='r1'}) within 1 tolerate 1 missing");

    assertThat(answersAsItJoins("q", 1_400_000))
        .filteredOn(answer -> answer.members() == 1)
        .flatExtracting(answer -> answer.result().ranking())
        .isNotEmpty()
        .allMatch(leader -> !leader.range().isOpen() && leader.worstRank() > 1);
  }

  private List<Answer> answersBesideNewServers() {
    scene.run(3 * BEAT_US);
    scene.impairUplink("b", Conditions.CUT);
    scene.startWithLimit("b3", "b", 9_000, 9_000);
    scene.startWithLimit("b4", "b", 9_000, 9_000);
    scene.startWithLimit("b5", "b", 9_000, 0);
    scene.run(5 * BEAT_US);
    return answersTo("q", scene.run(3 * BEAT_US));
  }

  @Test
  void aListThatMissesTheDeadlineLeavesNothingToActOn() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "sum(load{run='r1'}) > 150");

    assertThat(answersAsItJoins("q", 1_400_000))
        .filteredOn(answer -> answer.members() == 1)
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.WIDENED && !answer.mayBeActedOn())
        .allMatch(answer -> answer.result().alert() == AlertState.UNKNOWN)
        .allMatch(answer -> answer.unheardZones().equals(List.of("b")));
  }

  @Test
  void aWidenedAnswerThatLacksItNamesItsZone() {
    assertThat(answersAsItJoins("all", 800_000))
        .filteredOn(answer -> answer.members() == 8)
        .isNotEmpty()
        .allMatch(answer -> answer.unheardZones().contains("b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site='a'", "id='a1'"})
  void aQueryOfAnotherPlaceStaysBoundedWithoutPins(String selector) {
    scene.put("q", "sum(load{" + selector + "}) within 1%");

    assertThat(answersAsItJoins("q", 5_000_000))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void noAnswerBetweenBeatsIsBoundedWithoutIt() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "sum(load{run='r1'}) within 1 every 450ms");
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US / 3);
    scene.impairUplink("b", Conditions.delayed(250_000, 0));
    long startUs = scene.nowUs();
    scene.startRun("b3", "b", 1);

    assertThat(answersTo("q", scene.run(2 * BEAT_US)))
        .filteredOn(answer -> answer.timestampUs() > startUs)
        .extracting(Answer::members)
        .containsOnly(2);
  }

  @Test
  void noGroupIsBoundedWithoutIt() {
    scene.startRun("a3", "a", 1);
    scene.startRun("b4", "b", 2);
    scene.put("q", "sum by (run) (load{run=~'r1|r2'}) within 1");

    assertThat(answersAsItJoins("q", 800_000))
        .flatExtracting(Answer::groups)
        .filteredOn(group -> group.labels().containsValue("r1") && group.result().members() == 1)
        .extracting(group -> group.result().status())
        .containsOnly(Status.WIDENED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site", "id"})
  void aGroupOfAnotherPlaceStaysBounded(String label) {
    scene.put("q", "sum by (" + label + ") (load) within 1%");

    assertThat(answersAsItJoins("q", 5_000_000))
        .flatExtracting(Answer::groups)
        .filteredOn(group -> group.labels().getOrDefault(label, "").startsWith("a"))
        .extracting(group -> group.result().status())
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void aGroupOfAnotherPlaceStaysBoundedThoughTheQueryMayGainAGroup() {
    scene.startRun("a3", "a", 1);
    scene.put("q", "sum by (site) (load{run='r1'}) within 1");

    assertThat(answersAsItJoins("q", 5_000_000))
        .allMatch(answer -> answer.status() == Status.WIDENED)
        .flatExtracting(Answer::groups)
        .filteredOn(group -> group.labels().containsValue("a"))
        .extracting(group -> group.result().status())
        .containsOnly(Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum by (site) (load{instance=~'.3'}) / scalar(sum(load{instance=~'.3'}))",
        "sum by (site) (load{instance=~'.3'}) / on () group_left sum(load{instance=~'.3'})",
        "sum by (instance) (load{instance=~'.3'}) / scalar(sum(load{instance=~'.3'}))",
        "label_replace(sum(load{instance=~'.3'}), 'site', 'a', 'site', '')"
      })
  void noGroupIsBoundedWhoseValueDependsOnOtherPlaces(String expression) {
    scene.startRun("a3", "a", 1);
    scene.put("q", expression + " within 1");
    assertThat(answersTo("q", scene.run(4 * BEAT_US)))
        .last()
        .returns(Status.BOUNDED, Answer::status);

    assertThat(answersAsItJoins("q", 5_000_000))
        .flatExtracting(Answer::groups)
        .extracting(group -> group.result().status())
        .containsOnly(Status.WIDENED);
  }

  @Test
  void anEmptyZoneWidensNoQueryOfAnotherSite() {
    scene.put("q", "sum(load{site='a'}) within 1%");
    List<String> ofB = List.of("b1", "b2");
    ofB.forEach(id -> scene.source(id).kill());
    scene.submit(new Command.Retire(ofB));
    scene.run(4 * BEAT_US);
    scene.impairUplink("b", Conditions.delayed(5_000_000, 0));

    assertThat(answersTo("q", scene.run(3 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  private List<Answer> answersAsItJoins(String query, long delayUs) {
    joinJustBeforeABeat();
    scene.impairUplink("b", Conditions.delayed(delayUs, 0));
    return answersTo(query, scene.run(2 * BEAT_US));
  }

  private void joinJustBeforeABeat() {
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 100_000);
    scene.startRun("b3", "b", 1);
    scene.run(100_000);
  }
}
