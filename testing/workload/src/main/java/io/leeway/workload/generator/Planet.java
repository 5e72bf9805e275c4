package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Network;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Long, lossy links between the regions of a generated fleet, and the faults to go with them. */
public final class Planet {
  /** Milliseconds from each of {@link Servers#REGIONS} to those after it. */
  private static final int[][] ROUND_TRIPS_MS = {
    {80, 220, 140, 30, 190}, {160, 70, 100, 120}, {110, 240, 280}, {160, 180}, {210}
  };

  private static final double JITTER_MS = 10;
  private static final double USUAL_LOSS_PERCENT = 0.1;
  private static final String LOSSY_REGION = "latam";
  private static final double HIGH_LOSS_PERCENT = 1;
  private static final int RECOVERY_SECONDS = 10;

  private Planet() {}

  public static Network network() {
    List<Network.Link> links = new ArrayList<>();
    for (int from = 0; from < ROUND_TRIPS_MS.length; from++) {
      for (int i = 0; i < ROUND_TRIPS_MS[from].length; i++) {
        List<String> ends = List.of(Servers.REGIONS.get(from), Servers.REGIONS.get(from + 1 + i));
        double loss = ends.contains(LOSSY_REGION) ? HIGH_LOSS_PERCENT : USUAL_LOSS_PERCENT;
        links.add(new Network.Link(ends, ROUND_TRIPS_MS[from][i], JITTER_MS, loss));
      }
    }
    return new Network(
        links,
        List.of("us-east", "eu-west", "us-west", "apac-east"),
        List.of("us-east", "eu-west", "us-west"),
        List.of("eu-west", "apac-east"));
  }

  /**
   * A coordinator is killed 10 s after the warm-up, and 20 s later a region is cut off. A fault is
   * left out if the recipe ends less than 10 s after it.
   */
  public static List<Fault> faults(Recipe recipe) {
    int warm = recipe.warmupSteps();
    Selector region = Selector.of(Server.REGION, List.of("us-east"));
    return Stream.of(
            Fault.ofProcess(warm + steps(10), steps(5), Kind.KILL_COORDINATOR, false),
            Fault.ofSources(warm + steps(30), steps(10), Kind.CUT_REGION, region))
        .filter(fault -> fault.endStep() + steps(RECOVERY_SECONDS) <= recipe.steps())
        .toList();
  }

  private static int steps(int seconds) {
    return seconds * Recipe.STEPS_PER_SECOND;
  }
}
