package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.WallClock;
import io.leeway.simulation.world.SourceHost;

/**
 * Two agents' declared clocks are stepped, one each way, by more than a round trip, and stay so
 * beyond their probation. Random trials put such a step right sooner, because their round trips may
 * be too long to refute it.
 */
public final class SteppedClocks implements Runnable {
  private static final long STEP_US = 200_000;
  private static final long SAMPLE_EVERY_US = 90_000;

  @Override
  public void run() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost ahead = scene.startWithDeclaredClock("ahead", "a");
    SourceHost behind = scene.startWithDeclaredClock("behind", "b");
    scene.run(5 * ScenarioCluster.BEAT_US + SAMPLE_EVERY_US / 2);
    Runnable sample =
        () -> {
          double value = 200 + 10 * (scene.nowUs() / SAMPLE_EVERY_US % 50);
          scene.set("ahead", value);
          scene.set("behind", value);
        };
    scene.world.timeline().every(SAMPLE_EVERY_US, sample);

    ahead.clock().stepWall(STEP_US);
    behind.clock().stepWall(-STEP_US);
    scene.run(WallClock.PROBATION_US + 5 * ScenarioCluster.BEAT_US);

    assertThat(scene.run(3 * ScenarioCluster.BEAT_US))
        .isNotEmpty()
        .allMatch(told -> told.answer().status() == Status.BOUNDED);
  }
}
