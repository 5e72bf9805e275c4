package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Fleet;
import io.leeway.workload.Metric;
import io.leeway.workload.Operation;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Tolerance;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** An ordinary day: a few servers are always missing, and sources and queries allow for it. */
public final class Weather {
  private static final int DEAD_ONE_IN = 2_000;
  private static final int FIRST_STEP = 5 * Recipe.STEPS_PER_SECOND;
  private static final int DEPLOY_STEPS = 10 * Recipe.STEPS_PER_SECOND;

  /** A server's limit is this many times the most that it holds in the workload. */
  private static final float HEADROOM = 2;

  /** A query tolerates one member in so many, but no fewer and no more than these. */
  private static final int TOLERATED_ONE_IN = 20;

  private static final int FEWEST_TOLERATED = 2;
  private static final int MOST_TOLERATED = 100;

  private Weather() {}

  /** Some servers are dead from the first seconds on, and one other at a time is restarting. */
  public static List<Fault> faults(Recipe recipe) {
    List<Fault> faults = new ArrayList<>();
    Selector dead = Storm.everyNth(DEAD_ONE_IN, recipe.sources());
    faults.add(background(FIRST_STEP, recipe.steps() - 1 - FIRST_STEP, Kind.CUT_SOURCES, dead));
    for (int step = FIRST_STEP; step + DEPLOY_STEPS < recipe.steps(); step += DEPLOY_STEPS) {
      Selector deployed = Selector.of(Server.ID, List.of("s" + step % recipe.sources()));
      faults.add(background(step, DEPLOY_STEPS, Kind.RESTART_SOURCES, deployed));
    }
    return faults;
  }

  /**
   * Gives each source of the workload in the folder its limits, and each query that has none a
   * tolerance.
   */
  public static Workload allowForMissing(Path folder) throws IOException {
    Workload plain = WorkloadFolder.read(folder);
    Values.writeLimits(
        folder,
        IntStream.range(0, plain.fleet().size())
            .mapToObj(source -> limitsOf(plain, source))
            .toArray(float[][]::new));
    List<Operation> operations =
        plain.operations().stream().map(operation -> tolerant(operation, plain.fleet())).toList();
    WorkloadFolder.write(
        folder,
        new Workload(
            plain.outline(),
            plain.fleet(),
            plain.values(),
            operations,
            plain.faults(),
            plain.network()));
    return WorkloadFolder.read(folder);
  }

  private static float[] limitsOf(Workload workload, int source) {
    List<Metric> metrics = workload.outline().metrics();
    float[] limits = new float[metrics.size()];
    for (int metric = 0; metric < limits.length; metric++) {
      float peak = 0;
      for (int step = 0; step < workload.outline().steps(); step++) {
        peak = Math.max(peak, workload.values().get(step, source, metric));
      }
      limits[metric] = (float) Math.min(HEADROOM * peak, metrics.get(metric).max());
    }
    return limits;
  }

  private static Operation tolerant(Operation operation, Fleet fleet) {
    if (!(operation instanceof Operation.Put put) || !put.tolerance().equals(Tolerance.NONE)) {
      return operation;
    }
    int members = fleet.select(put.expression().selector()).cardinality();
    int tolerate = Math.max(FEWEST_TOLERATED, Math.min(MOST_TOLERATED, members / TOLERATED_ONE_IN));
    return new Operation.Put(
        put.step(), put.id(), put.expression(), put.bound(), Tolerance.of(tolerate));
  }

  private static Fault background(int step, int forSteps, Kind kind, Selector sources) {
    return new Fault(
        step, forSteps, kind, sources, 0, 0, /* wipe= */ false, /* background= */ true);
  }
}
