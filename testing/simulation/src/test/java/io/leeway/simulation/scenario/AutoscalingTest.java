package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Roster;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers come and go with no operator, whatever is down meanwhile. */
class AutoscalingTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void twoHundredThatStartAtOnceAreMissingUntilTheyCount() {
    List<SourceHost> servers =
        IntStream.range(0, 200).mapToObj(index -> scene.startRun("new" + index, "a", 1)).toList();

    List<Answer> answers = answersTo("all", scene.run(10 * SECOND_US));

    assertThat(answers).extracting(Answer::members).containsOnly(208);
    assertThat(answers).extracting(Answer::missing).startsWith(200).endsWith(0);
    assertThat(servers).allMatch(server -> server.source().isReady());
  }

  @Test
  void aServerIsReadyOnlyFromTheBeatAtWhichItCounts() {
    SourceHost server = scene.startRun("a3", "a", 1);

    for (int look = 0; look < 500 && !server.source().isReady(); look++) {
      scene.run(10_000);
    }

    assertThat(server.source().isReady()).isTrue();

    Roster counting = requireNonNull(scene.catalog().rosters().settledAt(scene.nowUs()));
    assertThat(counting.sources()).isEqualTo(9);
  }

  @Test
  void aServerStaysReadyThroughFailoversAndATwinNeverIs() {
    SourceHost server = scene.source("a1");
    SourceHost twin = scene.addTwin("a1");
    Set<List<Boolean>> seen = new HashSet<>();
    scene
        .world
        .timeline()
        .every(10_000, () -> seen.add(List.of(server.source().isReady(), twin.source().isReady())));

    for (Host host :
        Stream.concat(scene.world.relaysOf("a").stream(), scene.world.coordinators().stream())
            .toList()) {
      scene.run(4 * BEAT_US);
      host.kill();
      scene.run(4 * BEAT_US);
      host.start();
    }

    assertThat(seen).containsExactly(List.of(true, false));
  }

  @Test
  void aJoinDuringAnOutageOfTheCatalogLeavesItsZonesReports() {
    scene.world.listAbsentCoordinator();
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(5 * BEAT_US);

    scene.startRun("a3", "a", 1);

    assertThat(answersTo("a", scene.run(10 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.reported() != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGoodbyeIsHonouredAfterALongOutage(boolean doOthersRestart) {
    Runnable mend = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.source("a1").source().leave();
    scene.run(2 * BEAT_US);
    scene.scrap("a1");
    scene.run(60 * SECOND_US);
    if (doOthersRestart) {
      List<Host> others = List.of(scene.world.relaysOf("a").get(1), scene.ownerOf("a"));
      others.forEach(Host::kill);
      others.forEach(Host::start);
    }
    scene.run(60 * SECOND_US);

    mend.run();

    assertBoundedSoonOver(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aServerThatRestartsAndLeavesAtOnceIsGone(int labels) {
    SourceHost first = scene.startRun("a3", "a", 1);
    scene.run(4 * BEAT_US);

    first.kill();
    SourceHost second = scene.startRun("a3", "a", labels);
    scene.run(SECOND_US / 10);
    second.source().leave();
    scene.run(BEAT_US);
    scene.scrap("a3");

    assertBoundedSoonOver(8);
  }

  @Test
  void aZoneWithoutRelaysDelaysNoOtherAndKeepsItsLastList() {
    scene.put("second", "sum(load{run=\"r2\"}) within 1");
    scene.startRun("b3", "b", 2);
    scene.startRun("c1", "a", 2);
    scene.run(4 * BEAT_US);

    scene.world.relaysOf("a").forEach(Host::kill);
    scene.run(4 * BEAT_US);
    List<Told> told = scene.run(10 * BEAT_US);

    assertPrompt("b", told);
    assertThat(answersTo("second", told))
        .extracting(Answer::missingSources)
        .containsOnly(List.of("c1"));
  }

  @Test
  void aQueryDoesNotWaitForAFarZoneWhosePinsRuleItOut() {
    scene.submit(
        new FleetChange.PinZone("a", new Pins(new TreeMap<>(Map.of("site", List.of("a"))))));
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                scene.world.relaysOf("a").contains(from) && scene.world.coordinators().contains(to),
            Conditions.delayed(300_000, 0));
    scene.run(10 * BEAT_US);

    assertPrompt("b", scene.run(4 * BEAT_US));
  }

  private static void assertPrompt(String query, List<Told> told) {
    assertThat(told)
        .filteredOn(one -> one.answer().query().equals(query))
        .isNotEmpty()
        .allMatch(one -> one.answer().status() == Status.BOUNDED)
        .allMatch(one -> one.atUs() - one.answer().timestampUs() < 250_000);
  }

  private void assertBoundedSoonOver(int members) {
    scene.run(8 * BEAT_US);
    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }
}
