package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.evidence.Workers;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A beat's digests come one by one, and workers can share only those that are applied together. */
class GatheredDigestsTest {
  private static final int ZONES = 4;

  @Test
  void digestsThatAreWorthHelpersAreAppliedTogether() {
    assertThat(digestsPerBatch(7)).containsOnly(ZONES);
  }

  @Test
  void digestsThatAreWorthNoHelperDoNotWait() {
    assertThat(digestsPerBatch(0)).contains(1).doesNotContain(ZONES);
  }

  private static List<Integer> digestsPerBatch(int helpers) {
    List<Integer> sizes = new ArrayList<>();
    Workers counting =
        new Workers() {
          @Override
          public int count() {
            return 7;
          }

          @Override
          public int helpersFor(long cells) {
            return helpers;
          }

          @Override
          public long[] runAll(List<Runnable> tasks, int wanted) {
            if (tasks.get(0).getClass().getSimpleName().equals("EarlyRead")) {
              sizes.add(tasks.size());
            }
            return Workers.NONE.runAll(tasks, wanted);
          }
        };
    ScenarioCluster cluster = new ScenarioCluster(world -> world.setWorkers(counting));
    cluster.world.coordinators().stream().skip(1).forEach(CoordinatorHost::kill);
    cluster.run(8 * BEAT_US);
    sizes.clear();
    cluster.run(3 * BEAT_US);
    return sizes;
  }
}
