package io.leeway.simulation.trial;

import static io.leeway.simulation.trial.WindowFleet.SECOND_US;

import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import java.util.Map;

/**
 * Runs a living fleet for a sixth longer than its budget's window, and prints how often each query
 * was usable. It takes a seed, the window's days, and the lease in seconds.
 *
 * <p>A server is replaced every 20 minutes, and an agent is down for 10 minutes in every two hours.
 * Four times a day a coordinator restarts, and once a day one is cut off. Every four days one loses
 * its disk. Once, before the window has filled, all are down for five minutes.
 */
public final class WindowMonth {
  private static final long MINUTE_US = 60 * SECOND_US;
  private static final int TURNS_PER_DAY = 72;

  private WindowMonth() {}

  public static void main(String[] arguments) {
    int days = Integer.parseInt(arguments[1]);
    long leaseUs = Long.parseLong(arguments[2]) * SECOND_US;
    WindowFleet fleet =
        new WindowFleet(
            Long.parseLong(arguments[0]),
            new WindowFleet.Shape(leaseUs, List.of("ams"), 6, 60, days * 86_400L, 600));
    long startUs = fleet.nowUs();
    long beatsBefore = 0;
    Map<String, Long> usableBefore = Map.of();
    for (int turn = 1; turn <= days * TURNS_PER_DAY * 7 / 6; turn++) {
      live(fleet, turn, days * TURNS_PER_DAY / 2);
      fleet.run(
          startUs
              + turn * 20 * MINUTE_US
              + (turn == days * TURNS_PER_DAY ? 5 * MINUTE_US : 0)
              - fleet.nowUs());
      if (turn % TURNS_PER_DAY == 0 || turn == days * TURNS_PER_DAY * 7 / 6) {
        System.out.printf(
            "day %.1f: %d answers held the truth. Of the last %d beats, usable were:",
            (double) turn / TURNS_PER_DAY, fleet.answersChecked, fleet.beats - beatsBefore);
        for (String query : List.of("budget", "peak", "witness")) {
          long usable =
              fleet.usableBeats.getOrDefault(query, 0L) - usableBefore.getOrDefault(query, 0L);
          System.out.printf(" %s %.3f%%", query, 100.0 * usable / (fleet.beats - beatsBefore));
        }
        System.out.println();
      }
      if (turn == days * TURNS_PER_DAY) {
        beatsBefore = fleet.beats;
        usableBefore = Map.copyOf(fleet.usableBeats);
      }
    }
    System.out.println(fleet.latest(fleet.coordinators().get(0), "budget"));
  }

  private static void live(WindowFleet fleet, int turn, int turnOfOutage) {
    fleet.run(fleet.random.nextLong(5 * MINUTE_US));
    CoordinatorHost host = fleet.anyCoordinator();
    long downUs = fleet.random.nextLong(5 * SECOND_US, 5 * MINUTE_US);
    if (turn == turnOfOutage) {
      fleet.restart(fleet.coordinators(), 5 * MINUTE_US, () -> {});
    } else if (turn % (4 * TURNS_PER_DAY) == TURNS_PER_DAY + 1) {
      fleet.restart(List.of(host), downUs, host.disk()::erase);
    } else if (turn % TURNS_PER_DAY == 2) {
      fleet.cutOff(host, downUs);
    } else if (turn % (TURNS_PER_DAY / 4) == 3) {
      fleet.restart(List.of(host), downUs, () -> {});
    }
    fleet.run(MINUTE_US);
    fleet.replaceAServer();
    if (turn % 6 == 0) {
      fleet.run(MINUTE_US);
      fleet.silenceAServer(10 * MINUTE_US);
    }
  }
}
