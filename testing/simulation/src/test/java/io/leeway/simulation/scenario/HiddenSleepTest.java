package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * While a zone's relays are paused, their hosts sleep and their wall clocks are set back by as
 * much. Their round trips are then too long to refute their idea of the time, and a new agent
 * learns it. Random trials seldom have the two cancel.
 */
class HiddenSleepTest {
  private static final long SLEEP_US = 120_000;
  private static final long SAMPLE_EVERY_US = 90_000;

  @Test
  void aSleepThatARelayCannotSeeGivesNoWrongAnswer() {
    ScenarioCluster scene = new ScenarioCluster();
    List<? extends Host> relays = scene.world.relaysOf("a");
    List<Runnable> resumes = relays.stream().map(Host::pause).toList();
    scene.run(3 * BEAT_US);
    List<Runnable> wakes = relays.stream().map(relay -> relay.clock().halt()).toList();
    scene.run(SLEEP_US);
    wakes.forEach(Runnable::run);
    relays.forEach(relay -> relay.clock().stepWall(-SLEEP_US));
    Runnable shorten = scene.world.network().lengthenUplinks(3 * SLEEP_US);
    resumes.forEach(Runnable::run);

    scene.startRun("new", "a", 1);
    scene.runPastBeat(SAMPLE_EVERY_US / 2);
    Runnable sample = () -> scene.set("new", 200 + 10 * (scene.nowUs() / SAMPLE_EVERY_US % 50));
    scene.world.timeline().every(SAMPLE_EVERY_US, sample);
    scene.run(8 * BEAT_US);
    shorten.run();
    scene.run(5 * BEAT_US);

    assertThat(scene.run(3 * BEAT_US))
        .isNotEmpty()
        .allMatch(told -> told.answer().status() == Status.BOUNDED);
  }
}
