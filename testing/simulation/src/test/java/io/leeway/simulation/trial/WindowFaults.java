package io.leeway.simulation.trial;

import static io.leeway.simulation.trial.WindowFleet.SECOND_US;

import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SimulatedDisk.State;
import java.util.List;

/**
 * Puts windows of 300 steps through each fault of coordinators and disks. First one disk fails at a
 * time, which may cost no step, and then all fail together, which may clear no alert.
 */
public final class WindowFaults implements Runnable {
  private static final WindowFleet.Shape SHAPE =
      new WindowFleet.Shape(2 * SECOND_US, List.of("ams", "lon"), 6, 2, 600, 120);
  private static final long CALM_US = 45 * SECOND_US;

  @Override
  public void run() {
    run(1);
  }

  /** Returns the fleet as it is afterwards. */
  static WindowFleet run(long seed) {
    WindowFleet fleet = new WindowFleet(seed, SHAPE);
    fleet.run((SHAPE.lengthS() + 60) * SECOND_US);
    for (int round = 0; round < 7; round++) {
      failOne(fleet, (int) ((seed + round) % 7));
      fleet.run(CALM_US);
    }
    for (CoordinatorHost host : fleet.coordinators()) {
      fleet.restart(List.of(host), SECOND_US, host.disk()::erase);
      fleet.run(CALM_US);
    }
    for (int round = 0; round < 3; round++) {
      failAll(fleet, (int) ((seed + round) % 3));
      fleet.run((SHAPE.lengthS() + 60) * SECOND_US);
    }
    return fleet;
  }

  private static void failOne(WindowFleet fleet, int kind) {
    CoordinatorHost host = fleet.anyCoordinator();
    long forUs = fleet.random.nextLong(SECOND_US, 6 * SECOND_US);
    switch (kind) {
      case 0 -> fleet.restart(List.of(host), forUs, () -> {});
      case 1 -> fleet.restart(fleet.coordinators(), forUs, () -> {});
      case 2 -> fleet.cutOff(host, forUs);
      case 3 -> fleet.restart(List.of(host), forUs, () -> damage(fleet, List.of(host), 100));
      case 4 -> {
        fleet.replaceAServer();
        fleet.silenceAServer(forUs);
      }
      default -> {
        host.disk().set(kind == 5 ? State.FULL : State.FAILING);
        fleet.run(270 * SECOND_US);
        fleet.restart(List.of(host), forUs, () -> host.disk().set(State.SOUND));
      }
    }
  }

  /** Few steps are lost, so that they would be tolerated if they were taken for a gap. */
  private static void failAll(WindowFleet fleet, int kind) {
    List<CoordinatorHost> all = fleet.coordinators();
    if (kind == 0) {
      all.forEach(host -> host.disk().set(State.FULL));
      fleet.run(20 * SECOND_US);
    }
    fleet.noteDestruction();
    fleet.restart(
        all,
        SECOND_US,
        () -> {
          all.forEach(host -> host.disk().set(State.SOUND));
          if (kind == 1) {
            damage(fleet, all, 20);
          } else if (kind == 2) {
            all.stream().skip(1).forEach(host -> host.disk().erase());
            damage(fleet, all, 20);
          }
        });
    fleet.noteDestruction();
  }

  private static void damage(WindowFleet fleet, List<CoordinatorHost> hosts, long lastSeconds) {
    long fromUs = fleet.nowUs() - lastSeconds * SECOND_US;
    hosts.forEach(host -> host.disk().damage(fromUs, Long.MAX_VALUE));
  }
}
