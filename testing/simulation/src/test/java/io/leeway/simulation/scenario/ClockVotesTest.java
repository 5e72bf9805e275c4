package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockVotesTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void twoThatDisagreeBothStopWhateverADeadCoordinatorLastSaid() {
    List<CoordinatorHost> all = scene.world.coordinators();
    all.get(2).kill();
    scene.run(8 * BEAT_US);
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);

    Runnable endSlew = all.get(0).clock().slew(-6_000);
    scene.run(14 * BEAT_US);
    endSlew.run();
    scene.run(20 * BEAT_US);

    assertThat(all.subList(0, 2))
        .allSatisfy(host -> assertThat(host.coordinatorApi().problem()).contains("clock"));
    assertThat(answersTo("all", scene.run(3 * BEAT_US)))
        .noneMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void aDeadCoordinatorThatWasOutvotedDoesNotStopTheLastOne() {
    List<CoordinatorHost> all = scene.world.coordinators();
    driftUntilItStops(all.get(2));
    all.get(2).kill();
    scene.run(10 * BEAT_US);

    all.get(1).kill();
    scene.run(10 * BEAT_US);

    assertThat(all.get(0).coordinatorApi().problem()).isNull();
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void aWrongClockStaysSuspectWhenThoseThatRefutedItHaveDied() {
    List<CoordinatorHost> all = scene.world.coordinators();
    driftUntilItStops(all.get(2));

    all.subList(0, 2).forEach(CoordinatorHost::kill);
    scene.run(20 * BEAT_US);

    assertThat(all.get(2).coordinatorApi().problem()).contains("clock");
  }

  private void driftUntilItStops(CoordinatorHost host) {
    Runnable endSlew = host.clock().slew(-6_000);
    scene.run(14 * BEAT_US);
    endSlew.run();
    scene.run(20 * BEAT_US);
    assertThat(host.coordinatorApi().problem()).contains("clock");
  }
}
