package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelabelledServerTest {
  /** The long lease keeps the roster from changing while the query is answered. */
  @Test
  void aServerThatMovesBetweenGroupsCountsOnce() {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost before = fleet.addServer("s", "a", config -> config.label("pool", "old"));
    fleet.show(before, "x", "disk", Map.of("sda", 1.0));
    fleet.submit(new Command.Configure(new Settings(new Timetable(20_000_000), 0)));
    fleet.runBeats(30);
    fleet.put("pools", "sum by (pool) (x) within 1% every 1s");
    fleet.runBeats(30);
    before.kill();
    SourceHost after = fleet.addServer("s", "a", config -> config.label("pool", "new"));
    fleet.show(after, "x", "disk", Map.of("sda", 1.0));
    fleet.runBeats(3);

    assertThat(fleet.answers("pools", 20)).isNotEmpty().allMatch(answer -> answer.members() == 1);
  }

  /** It gains the label that its series had, or loses the one that stood in for theirs. */
  @ParameterizedTest
  @CsvSource({"old, new, true", "old, , true", "old, , false", ", new, true"})
  void noGroupThatItsSeriesAreMovingToIsBoundedWithoutThem(
      @Nullable String from, @Nullable String to, boolean anotherLacksTheLabel) {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost before = serverOfPool(fleet, "s", from, "old", 1);
    serverOfPool(fleet, "t", "new", "new", 10);
    serverOfPool(fleet, "u", anotherLacksTheLabel ? null : "other", "other", 100);
    fleet.submit(new Command.Configure(new Settings(new Timetable(20_000_000), 0)));
    fleet.runBeats(30);
    fleet.put("pools", "sum by (pool) (x) within 1% every 1s");
    fleet.runBeats(30);

    before.kill();
    serverOfPool(fleet, "s", to, "new", 1);
    fleet.runBeats(3);

    assertThat(fleet.answers("pools", 2))
        .flatMap(Answer::groups)
        .filteredOn(group -> group.labels().containsValue("new"))
        .isNotEmpty()
        .allSatisfy(group -> assertThat(group.result().status()).isEqualTo(Status.WIDENED));
  }

  private static SourceHost serverOfPool(
      ExporterFleet fleet, String id, @Nullable String pool, String poolOfSeries, double value) {
    SourceHost server =
        fleet.addServer(
            id,
            "a",
            config -> {
              if (pool != null) {
                config.label("pool", pool);
              }
            });
    fleet.show(server, "x", "pool", Map.of(poolOfSeries, value));
    return server;
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 700_000, 1_300_000, 1_700_000})
  void itsGaugesNeverCountUnderItsOldLabels(long phaseUs) {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 1);
    scene.run(3 * BEAT_US);
    scene.put("old", "sum(load{run=\"r1\"}) within 1 tolerate 1 missing");
    scene.put("often", "sum(load{run=\"r1\"}) within 1 tolerate 1 missing every 300ms");
    scene.run(4 * BEAT_US);
    scene.runPastBeat(phaseUs);
    long startUs = scene.nowUs();
    before.kill();
    scene.startRun("a3", "a", 2, 500);

    List<Told> told = scene.run(4 * BEAT_US);
    for (String query : List.of("old", "often")) {
      assertThat(answersTo(query, told))
          .filteredOn(answer -> answer.timestampUs() > startUs)
          .allMatch(answer -> answer.members() - answer.missing() == 1)
          .allMatch(answer -> answer.result().actOn() != null)
          .anyMatch(answer -> answer.status() == Status.BOUNDED);
    }
  }

  @Test
  void noGroupThatItIsMovingToIsBoundedWithoutIt() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.startRun("a5", "a", 3);
    scene.run(3 * BEAT_US);
    scene.put("runs", "sum by (run) (load{run=~\"r.\"}) within 1");
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500_000);
    before.kill();
    scene.startRun("a3", "a", 2);

    assertThat(answersTo("runs", scene.run(BEAT_US)))
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              assertThat(answer.members()).isEqualTo(3);
              assertThat(answer.missing()).isOne();
              assertThat(answer.groups())
                  .extracting(group -> group.result().missing())
                  .containsExactly(1, 1, 0);
            });
    scene.run(2 * BEAT_US + RunTimes.successionUs(Timetable.DEFAULT));
    assertThat(answersTo("runs", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.groups().size() == 2);
  }

  @ParameterizedTest
  @CsvSource({"100, 1100", "5000, Infinity"})
  void inItsNewGroupItCostsTheRangeThatIsAssumedOfItInItsOld(double value, double most) {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.run(3 * BEAT_US);
    scene.put("runs", "sum by (run) (load{run=~\"r.\"}) > 50 within 1");
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500_000);
    before.kill();
    scene.startRun("a3", "a", 2, value);

    assertThat(answersTo("runs", scene.run(BEAT_US)))
        .isNotEmpty()
        .map(answer -> answer.groups().get(1).result())
        .allSatisfy(
            group -> {
              assertThat(group.missing()).isOne();
              assertThat(group.alert()).isEqualTo(AlertState.FIRING);
              assertThat(requireNonNull(group.range()).hi()).isBetween(most, most + 1);
            });
  }

  @Test
  void itsSpikesMakeNoticesOnlyUnderItsNewLabels() {
    ScenarioCluster scene = sceneJustAfterARelabelling();

    spike(scene, 900);
    assertThat(scene.notices()).extracting(Notice::query).doesNotContain("old", "new");

    scene.run(4 * BEAT_US);
    spike(scene, 900);
    assertThat(scene.notices()).extracting(Notice::query).contains("new").doesNotContain("old");
  }

  @Test
  void aSpikeThatMakesNoNoticeStillShowsThatItHasLeftItsRange() {
    ScenarioCluster scene = sceneJustAfterARelabelling();

    scene.set("a3", 5_000);
    scene.run(100_000);
    scene.source("a3").kill();
    scene.run(4 * BEAT_US);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> Double.isInfinite(requireNonNull(answer.result().range()).hi()));
  }

  /** Returns between the beat that misses the server and the beat that moves it. */
  private static ScenarioCluster sceneJustAfterARelabelling() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startRun("a3", "a", 1);
    scene.put("old", "max(load{run=\"r1\"}) > 800");
    scene.put("new", "max(load{run=\"r2\"}) > 800");
    scene.run(8 * BEAT_US);
    scene.runPastBeat(BEAT_US - 300_000);
    before.kill();
    scene.startRun("a3", "a", 2);
    scene.run(400_000);
    return scene;
  }

  private static void spike(ScenarioCluster scene, double value) {
    scene.set("a3", value);
    scene.run(100_000);
    scene.set("a3", 100);
    scene.run(100_000);
  }

  @Test
  void aServerThatChangesOnlyItsLimitGoesOnCounting() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost before = scene.startWithLimit("a3", "a", 600, 100);
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US / 2);
    before.kill();
    scene.startWithLimit("a3", "a", 700, 100);

    assertThat(answersTo("all", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED);
  }
}
