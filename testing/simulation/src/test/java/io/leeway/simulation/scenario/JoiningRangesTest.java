package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is joining costs its own range, as any missing member does. */
class JoiningRangesTest {
  /** The range of the metric, and what the bounds of the other servers' sum can add. */
  private static final double OWN_WIDTH = 1_000 + 50;

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000})
  void steadyJoinsCostTheirOwnRangesAndChangeNoAlert(long roundTripUs) {
    ScenarioCluster scene =
        new ScenarioCluster(world -> world.network().lengthenUplinks(roundTripUs));
    scene.put("often", "sum(load) within 1% every 1s");
    scene.put("firing", "sum(load) > 500 for 5s");
    scene.put("clear", "sum(load) > 50000");
    scene.put("tolerant", "avg(load) within 1% tolerate 6 missing");
    scene.run(8 * BEAT_US);

    List<Told> told = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      scene.startRun("new" + index, index % 2 == 0 ? "a" : "b", 1);
      told.addAll(scene.run(700_000));
    }

    for (String query : List.of("all", "often")) {
      assertThat(answersTo(query, told))
          .anyMatch(answer -> answer.missing() > 0)
          .allMatch(answer -> widthOf(answer) <= OWN_WIDTH * Math.max(1, answer.missing()));
    }
    assertThat(answersTo("firing", told))
        .isNotEmpty()
        .allMatch(answer -> answer.result().alert() == AlertState.FIRING);
    assertThat(answersTo("clear", told))
        .isNotEmpty()
        .allMatch(answer -> answer.result().alert() == AlertState.CLEAR);
    assertThat(answersTo("tolerant", told))
        .isNotEmpty()
        .allMatch(answer -> answer.result().actOn() != null);
  }

  /** Each id has another slot, and some are later than those of the zone's members. */
  @ParameterizedTest
  @ValueSource(strings = {"a3", "a4", "a5", "a6", "a7", "a8"})
  void onlyTheSideOnWhichItsFirstReportIsOutsideIsOpen(String id) {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(BEAT_US - SECOND_US / 2);

    scene.startRun(id, "a", 1, 60_000);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .map(JoiningRangesTest::rangeOf)
        .allMatch(range -> range.lo() > 700 && range.hi() == Double.POSITIVE_INFINITY);
  }

  /** No roster lists the server under the maximum that it was compared with. */
  @Test
  void aMaximumThatIsRaisedFromALaterBeatLeavesItOutside() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(BEAT_US - 800_000);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 100_000, 0.1)));
    scene.run(300_000);

    scene.startRun("a3", "a", 1, 60_000);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> rangeOf(answer).hi() == Double.POSITIVE_INFINITY);
  }

  @Test
  void oneThatTheInventoryExpectsIsNotHeldToTheRangeThatWasAssumedOfIt() {
    ScenarioCluster scene = new ScenarioCluster();
    Member expected = Member.unheard("a3", new TreeMap<>(Map.of("site", "a")));
    scene.submit(new FleetChange.Expect(List.of(expected)));
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - SECOND_US / 2);

    scene.startWithLimit("a3", "a", 5_000, 4_000);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> widthOf(answer) >= 5_000);
  }

  @Test
  void itsOwnLimitTakesThePlaceOfTheMaximum() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.runPastBeat(BEAT_US - SECOND_US / 2);

    scene.startWithLimit("a3", "a", 5_000, 4_000);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> widthOf(answer) >= 5_000 && widthOf(answer) <= 5_050);
  }

  @Test
  void aRefusedServerThatIsInsideItsRangeCostsNoMore() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceConfig.Builder config = SourceConfig.builder("a1").label("site", "b").gauges("load");
    scene.world.relaysOf("b").forEach(relay -> config.relay(relay.address()));
    SourceHost claimant = scene.world.addSource("claimant", config.build());
    claimant.start();
    claimant.set(0, 100);
    scene.run(4 * BEAT_US);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .allMatch(answer -> widthOf(answer) <= OWN_WIDTH);
  }

  private static Range rangeOf(Answer answer) {
    return requireNonNull(answer.range());
  }

  private static double widthOf(Answer answer) {
    return rangeOf(answer).hi() - rangeOf(answer).lo();
  }
}
