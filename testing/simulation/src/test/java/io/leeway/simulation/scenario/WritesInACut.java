package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Scripts in which a write changes the answers of a region that is already cut off. */
public final class WritesInACut {
  private WritesInACut() {}

  /** A client tightens the region's bound, and retries until it is told that this is done. */
  public static final class Tightening implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = cutOffARegion();
      scene.put("region", "sum(load{site=~\"a|b\"}) within 0.1%");
      scene.run(6 * BEAT_US);
    }
  }

  /** The same, for a client that takes one of the region's servers out of every query. */
  public static final class Maintenance implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = cutOffARegion();
      scene.submit(new FleetChange.StartMaintenance("w", List.of("a1"), null, 99 * BEAT_US, ""));
      scene.run(6 * BEAT_US);
    }
  }

  /** A zone outside is allowed one of the region's sites, and a server of that site joins it. */
  public static final class ReadyTooSoon implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = cutOffARegion();
      Pins wider = new Pins(new TreeMap<>(Map.of("site", List.of("c", "a"))));
      scene.submit(new FleetChange.PinZone("c", wider));
      scene.run(2 * BEAT_US);
      SourceHost joiner = scene.startElsewhere("a3", "a", "c");
      scene.run(4 * BEAT_US);
      if (requireNonNull(joiner.run()).saysItIsReady()
          && ScenarioCluster.answersTo("region", scene.run(2 * BEAT_US)).stream()
              .anyMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 4)) {
        throw new Violation(this, "an answer is bounded without a server that is ready");
      }
    }
  }

  private static ScenarioCluster cutOffARegion() {
    PinnedSites sites = new PinnedSites();
    sites.cutOff(sites.scene.ownerOf("b"));
    sites.scene.run(4 * BEAT_US);
    return sites.scene;
  }
}
