package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server is dead, and three others' reports come one by one after a beat has been answered. */
class TricklingReportsTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aUsableAnswerIsGivenOnlyOnceMoreWithAllOfThem() {
    List<Told> told = answersWhileReportsTrickle("sum(load) within 1% tolerate 4 missing");

    assertThat(answersTo("q", told)).extracting(Answer::missing).containsExactly(4, 1);
  }

  @Test
  void anAnswerIsGivenAgainAsSoonAsItIsUsable() {
    List<Told> told = answersWhileReportsTrickle("sum(load) within 1% tolerate 3 missing");

    assertThat(answersTo("q", told)).extracting(Answer::missing).containsExactly(4, 3, 1);
  }

  @Test
  void anAnswerIsNotGivenAgainForEachReportThatLeavesItUnusable() {
    List<Told> told = answersWhileReportsTrickle("sum(load) within 1% tolerate 1 missing");

    assertThat(answersTo("q", told)).extracting(Answer::missing).containsExactly(4, 1);
  }

  @Test
  void aLateReportFiresAnAlertBeforeItsAnswerBetweenBeats() {
    assertThat(verdictsOfABeat("max(load) > 900 tolerate 2 missing every 900ms", 500_000))
        .endsWith(AlertState.FIRING);
  }

  @Test
  void aLateReportFiresAnAlertBeforeItsAnswerOfTheNextBeat() {
    assertThat(verdictsOfABeat("max(load) > 900 tolerate 2 missing", 1_680_000))
        .endsWith(AlertState.FIRING);
  }

  @Test
  @ExpectedToFail("Bug 7131: the answer with one more group has more doubts, and is dropped")
  void aLateReportFiresAnAlertOnEachSeries() {
    assertThat(verdictsOfABeat("load > 900 tolerate 2 missing", 500_000))
        .endsWith(AlertState.FIRING);
  }

  /** Returns them for the second beat at which the report of the only server at fault is late. */
  private List<AlertState> verdictsOfABeat(String query, long delayUs) {
    scene.put("q", query);
    Host source = scene.startRun("hot", "b", 1, 1_000);
    scene.source("a1").kill();
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US - 10_000);
    scene.world.network().impair((from, to) -> from == source, Conditions.delayed(delayUs, 0));
    long beatUs = Timetable.DEFAULT.beatAfter(scene.nowUs()) + BEAT_US;
    Host owner = scene.ownerOf("b");
    return answersTo("q", scene.run(3 * BEAT_US).stream().filter(one -> one.by() == owner).toList())
        .stream()
        .filter(answer -> answer.timestampUs() == beatUs)
        .map(answer -> answer.result().alert())
        .toList();
  }

  private List<Told> answersWhileReportsTrickle(String query) {
    scene.put("q", query);
    scene.source("a1").kill();
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US - 10_000);
    long delayUs = 300_000;
    for (String id : List.of("b1", "c1", "d1")) {
      Host source = scene.source(id);
      scene.world.network().impair((from, to) -> from == source, Conditions.delayed(delayUs, 0));
      delayUs += 50_000;
    }
    Host owner = scene.ownerOf("a");
    return scene.run(BEAT_US).stream().filter(one -> one.by() == owner).toList();
  }
}
