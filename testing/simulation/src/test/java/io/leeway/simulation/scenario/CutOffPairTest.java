package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Coordinators that have lost the catalog and some of their peers, and still hear each other. */
class CutOffPairTest {
  /** Bugs 6001 and 6005. */
  @Test
  void theirRelaysFindTheZonesNewOwner() {
    ScenarioCluster scene = new ScenarioCluster();
    Zone zone = requireNonNull(scene.catalog().rosters().zoneNamed("a"));
    String successor = scene.catalog().placement().of(zone).successor();
    List<CoordinatorHost> all = scene.world.coordinators();
    CoordinatorHost owner = scene.ownerOf("a");
    List<CoordinatorHost> pair =
        all.stream().filter(host -> host == owner || host.config().id().equals(successor)).toList();
    CoordinatorHost other = all.stream().filter(host -> !pair.contains(host)).findAny().get();

    scene.world.log().impair((host, way) -> pair.contains(host), Conditions.CUT);
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                (pair.contains(from) && to == other) || (pair.contains(to) && from == other),
            Conditions.CUT);
    scene.run(15 * BEAT_US);

    assertThat(scene.read(other, "all")).matches(Answer::mayBeActedOn);
    assertThat(pair).allMatch(host -> host.coordinatorApi().mayHaveLostItsShare(), "bug 6004");
  }

  @Test
  void theyKeepTheirScrapesWhileTheyAnswerForTheWholeFleet() {
    ScenarioCluster scene = new PinnedSites().scene;
    List<CoordinatorHost> all = scene.world.coordinators();

    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    all.get(0).kill();
    scene.run(15 * BEAT_US);

    assertThat(all.subList(1, 3))
        .allMatch(host -> scene.read(host, "all").mayBeActedOn())
        .noneMatch(host -> host.coordinatorApi().mayHaveLostItsShare());
  }
}
