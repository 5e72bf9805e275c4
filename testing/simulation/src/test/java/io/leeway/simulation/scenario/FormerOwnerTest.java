package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.model.roster.Member;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone's owner is paused with a request unread, and resumes long after it has been evicted. */
class FormerOwnerTest {
  private static final String ID = "a3";

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void oneThatRestartsIsToldOfAServerThatOnlyItsPeersRemember() {
    CoordinatorHost owner = scene.ownerOf("a");
    scene.runPastBeat(-200_000);
    Runnable mend = scene.world.log().impair((host, way) -> host == owner, Conditions.CUT);
    scene.startRun(ID, "a", 1);
    scene.runPastBeat(300_000);
    scene.world.relaysOf("a").forEach(Host::kill);
    owner.kill();
    mend.run();
    owner.start();
    scene.run(4 * BEAT_US);

    assertThat(scene.catalog().rosters().member(ID)).isNull();
    assertThat(scene.read(owner, "all").members()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itNeitherRetiresNorRelabelsAServerThatHasComeBack(boolean isRelabelled) {
    SourceHost first = scene.startRun(ID, "a", 1);
    scene.put("first", "sum(load{run!=\"r2\"}) within 1%");
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US * 9 / 10);

    Runnable resume = scene.ownerOf("a").pauseUntilItReads();
    if (isRelabelled) {
      first.kill();
      scene.startRun(ID, "a", 2);
    } else {
      first.source().leave();
    }
    scene.run(5 * BEAT_US);
    scene.scrap(ID);
    scene.run(3 * BEAT_US);
    SourceHost last = scene.startRun(ID, "a", 1);
    scene.run(5 * BEAT_US);
    last.kill();
    scene.run(2 * BEAT_US);
    Member before = scene.catalog().rosters().member(ID);
    scene
        .catalogHistory()
        .follow(command -> assertThat(scene.catalog().rosters().member(ID)).isEqualTo(before));
    resume.run();

    List<Told> told = scene.run(10 * BEAT_US);
    assertThat(answersTo("first", told))
        .filteredOn(answer -> answer.status() != Status.UNAVAILABLE)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9 && answer.missing() > 0);
    scene.startRun(ID, "a", 1);
    scene.run(5 * BEAT_US);
    assertThat(scene.read(scene.ownerOf("a"), "all").status()).isEqualTo(Status.BOUNDED);
  }
}
