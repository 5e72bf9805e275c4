package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A machine with a server and its relays is paused just before a beat, with nothing else wrong, and
 * the server's value jumps just after it. The cluster's invariants hold each answer to the truth.
 */
class SmallLagTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aLongPauseGivesNoLaterValue() {
    jumpAfterAPauseOf(100_000);
  }

  @Test
  @ExpectedToFail("Bug 210: a lag of under 15 ms is taken for a delay")
  void aShortPauseGivesNoLaterValue() {
    jumpAfterAPauseOf(12_000);
  }

  private void jumpAfterAPauseOf(long pauseUs) {
    List<Host> hosts = new ArrayList<>(scene.world.relaysOf("a"));
    hosts.add(scene.startRun("new", "a", 1));
    scene.put("sharp", "sum(load{id=\"new\"}) within 1");
    scene.run(8 * BEAT_US);
    scene.runPastBeat(BEAT_US - 10_000 - pauseUs);

    List<Runnable> resumes = hosts.stream().map(Host::pause).toList();
    List<Runnable> thaws = hosts.stream().map(host -> host.clock().freeze()).toList();
    scene.run(pauseUs);
    thaws.forEach(Runnable::run);
    resumes.forEach(Runnable::run);
    scene.runPastBeat(2_000);
    scene.set("new", 300);

    scene.run(5 * BEAT_US);
    assertThat(answersTo("sharp", scene.run(2 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }
}
