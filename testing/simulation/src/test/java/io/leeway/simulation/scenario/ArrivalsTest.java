package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A server joins zone a. The query "second" selects it, and has its only other member in zone b.
 */
class ArrivalsTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  ArrivalsTest() {
    scene.startRun("b3", "b", 2);
    scene.put("second", "sum(load{run=\"r2\"}) within 1%");
    scene.run(5 * BEAT_US);
  }

  @Test
  void itIsMissedWhileItsApplicationIsBeingCommitted() {
    Host owner = scene.ownerOf("a");
    scene.runPastBeat(BEAT_US - 100_000);
    scene.world.log().impair((host, way) -> host == owner, Conditions.delayed(150_000, 0));
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("second", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")));
    assertCountedInTheEnd();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 450_000, 900_000, 1_350_000})
  void itIsMissedInTheFirstAnswersAfterAnOutageOfTheCatalog(long phaseUs) {
    Runnable mend = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(2 * BEAT_US);
    scene.startRun("a3", "a", 2);
    scene.run(6 * BEAT_US + phaseUs);
    mend.run();

    List<Told> told = scene.run(6 * BEAT_US);
    assertThat(answersTo("second", told)).noneMatch(ArrivalsTest::leavesItOut);
    assertMembersChangeOnlyAtBeats(answersTo("all", told));
    assertCountedInTheEnd();
  }

  @Test
  void itIsMissedWhileItsApplicationIsOnItsWayToItsOwner() {
    scene.runPastBeat(BEAT_US - 100_000);
    delayUplinksOfItsZone(300_000);
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("second", scene.run(BEAT_US))).noneMatch(ArrivalsTest::leavesItOut);
  }

  @ParameterizedTest
  @ValueSource(longs = {300_000, 700_000, 1_000_000})
  void aSlowLinkNeitherHidesItFromItsZonesQueriesNorChangesAnInstantsMembers(long delayUs) {
    scene.put("often", "sum(load) within 1% every 450ms");
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 100_000);
    Runnable mend = delayUplinksOfItsZone(delayUs);
    long startUs = scene.nowUs();
    scene.startRun("a3", "a", 2);
    List<Told> told = new ArrayList<>(scene.run(200_000));
    mend.run();
    told.addAll(scene.run(3 * BEAT_US));

    assertThat(answersTo("all", told))
        .filteredOn(answer -> answer.timestampUs() > startUs)
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() < 10);
    List<Answer> both = new ArrayList<>(answersTo("all", told));
    both.addAll(answersTo("often", told));
    both.removeIf(
        answer ->
            answer.status() != Status.BOUNDED
                && answer.members() < 10
                && answer.unheardZones().contains("a"));
    assertMembersChangeOnlyAtBeats(both);
    assertCountedInTheEnd();
  }

  @Test
  void betweenBeatsItIsNeitherLeftOutNorANewMember() {
    scene.put("often", "sum(load) within 1% every 450ms");
    scene.put("other", "sum(load{site=\"c\"}) within 1% every 450ms");
    scene.run(3 * BEAT_US);
    List<Told> told = new ArrayList<>(scene.runPastBeat(SECOND_US / 3));
    long startUs = scene.nowUs();
    scene.startRun("a3", "a", 2);
    told.addAll(scene.run(3 * BEAT_US));

    assertMembersChangeOnlyAtBeats(answersTo("often", told));
    assertThat(answersTo("often", told))
        .filteredOn(answer -> answer.timestampUs() > startUs)
        .allMatch(answer -> answer.members() == 10)
        .anyMatch(
            answer -> answer.status() == Status.BOUNDED && answer.timestampUs() % BEAT_US > 0);
    assertThat(answersTo("other", told).stream().map(Answer::timestampUs).distinct())
        .filteredOn(atUs -> atUs > startUs && atUs < startUs + BEAT_US)
        .hasSize(4);
  }

  @Test
  void aRelabelledServerIsNeverAMemberUnderBothItsLabels() {
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.put("first", "sum(load{run=\"r1\"}) within 1%");
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US - SECOND_US / 2);
    before.kill();
    scene.startRun("a3", "a", 2);

    List<Told> told = scene.run(BEAT_US);
    assertThat(answersTo("first", told)).isNotEmpty().allMatch(answer -> answer.members() == 1);
    assertThat(answersTo("second", told))
        .isNotEmpty()
        .allMatch(answer -> answer.status() != Status.BOUNDED && answer.members() < 2);
    assertCountedInTheEnd();
  }

  @Test
  void aRollingDeployLeavesWhatIsCertainAndWhatIsTolerated() {
    List<SourceHost> old =
        IntStream.range(0, 8).mapToObj(index -> scene.startRun("old" + index, "a", 1)).toList();
    scene.set("b3", 950);
    scene.put("hot", "max(load{run=\"r2\"}) > 900");
    scene.put("tolerant", "sum(load{run=\"r2\"}) within 1% tolerate 4 missing");
    scene.run(5 * BEAT_US);

    List<Told> told = new ArrayList<>();
    for (int index = 0; index < old.size(); index++) {
      old.get(index).kill();
      scene.startRun("old" + index, "a", 2);
      told.addAll(scene.run(1_500_000));
    }

    assertThat(answersTo("hot", told))
        .isNotEmpty()
        .allMatch(answer -> answer.result().alert() == AlertState.FIRING);
    assertThat(answersTo("tolerant", told))
        .anyMatch(answer -> answer.reason() == Reason.NOT_ENROLLED)
        .allMatch(answer -> answer.result().actOn() != null);
    scene.run(3 * BEAT_US);
    assertThat(answersTo("second", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 9);
  }

  @Test
  void aCommitThatComesAfterTheEvidenceIsDueIsWaitedFor() {
    scene.put("tolerant", "sum(load) within 1% tolerate 1 missing");
    scene.run(3 * BEAT_US);
    Host owner = scene.ownerOf("a");
    scene.runPastBeat(BEAT_US - 100_000);
    Runnable mend =
        scene
            .world
            .log()
            .impair(
                (host, way) -> host == owner && way == Way.WRITING, Conditions.delayed(850_000, 0));
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("tolerant", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missingSources().equals(List.of("a3")))
        .allMatch(answer -> answer.result().actOn() != null);
    mend.run();
    assertCountedInTheEnd();
  }

  @Test
  void itIsMissedAsTheHundredthOfItsZoneToApply() {
    assertIsMissedBehind(99);
  }

  @Test
  void itIsMissedBehindAHundredOthersThatAreApplying() {
    assertIsMissedBehind(100);
  }

  /** The query has a member in the zone, and selects none of the others, whose commit is slow. */
  private void assertIsMissedBehind(int others) {
    scene.startRun("a4", "a", 2);
    scene.run(4 * BEAT_US);
    Host owner = scene.ownerOf("a");
    scene.runPastBeat(BEAT_US - 600_000);
    scene
        .world
        .log()
        .impair((host, way) -> host == owner && way == Way.WRITING, Conditions.delayed(900_000, 0));
    IntStream.range(0, others).forEach(index -> scene.startRun("new" + index, "a", 1));
    scene.run(400_000);
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("second", scene.run(BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED);
  }

  private Runnable delayUplinksOfItsZone(long delayUs) {
    return scene
        .world
        .network()
        .impair(
            (from, to) ->
                scene.world.relaysOf("a").contains(from) && scene.world.coordinators().contains(to),
            Conditions.delayed(delayUs, 0));
  }

  private void assertCountedInTheEnd() {
    scene.run(3 * BEAT_US);
    assertThat(answersTo("second", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 2);
  }

  private static void assertMembersChangeOnlyAtBeats(List<Answer> answers) {
    assertThat(
            answers.stream()
                .filter(answer -> answer.status() != Status.UNAVAILABLE)
                .filter(answer -> answer.reason() != Reason.CATALOG_UNCONFIRMED)
                .collect(
                    groupingBy(
                        answer -> answer.timestampUs() / BEAT_US,
                        mapping(Answer::members, toSet()))))
        .isNotEmpty()
        .allSatisfy((beat, counts) -> assertThat(counts).hasSize(1));
  }

  private static boolean leavesItOut(Answer answer) {
    return answer.status() == Status.BOUNDED && answer.members() < 2;
  }
}
