package io.leeway.simulation.scenario;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;

/**
 * A source's report comes after its lease has run out, but before a slow catalog lets the beat be
 * answered. Only the relay's memory of the lapse can then show it. Few random trials have this.
 */
public final class LateReports implements Runnable {
  @Override
  public void run() {
    ScenarioCluster scene = new ScenarioCluster();
    SourceHost source = scene.source("a1");
    scene.world.log().impair((host, way) -> true, Conditions.delayed(250_000, 0));

    for (long lateUs = 320_000; lateUs <= 440_000; lateUs += 60_000) {
      scene.runPastBeat(ScenarioCluster.BEAT_US - 10_000);
      Runnable lift =
          scene.world.network().impair((from, to) -> from == source, Conditions.delayed(lateUs, 0));
      scene.run(lateUs);
      lift.run();
      scene.run(3 * ScenarioCluster.BEAT_US);
    }
  }
}
