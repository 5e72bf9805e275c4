package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Metric;
import io.leeway.workload.Outline;
import io.leeway.workload.Shard;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Writes a workload folder from a recipe. */
public final class Generator {
  private static final double SURGE_FACTOR = 2.5;

  /**
   * Sources that are cut off drift, so that an answer that took silence for consent is wrong. Those
   * of a background fault do not, since they would soon be at the metric's maximum.
   */
  private static final double DRIFT_PER_STEP = 0.04;

  private final Recipe recipe;
  private final List<Fault> faults;
  private final Outline outline;
  private final Fleet fleet;
  private final List<BitSet> struck;
  private final double[] fleetScaleFactor;

  private Generator(Recipe recipe, List<Fault> faults, Distributions random) {
    this.recipe = recipe;
    this.faults = faults;
    this.outline =
        new Outline(
            recipe.profile().name().toLowerCase(Locale.ROOT),
            1_000.0 / Recipe.STEPS_PER_SECOND,
            recipe.steps(),
            recipe.warmupSteps(),
            IntStream.range(0, recipe.metrics())
                .mapToObj(index -> Quantity.metric(index, recipe.profile()))
                .toList(),
            null);
    this.fleet =
        Turnover.apply(
            recipe,
            Servers.make(recipe.sources(), (int) outline.stepMs(), random.split()),
            outline);
    this.struck = faults.stream().map(fault -> fleet.select(fault.sources())).toList();
    this.fleetScaleFactor = Signal.scaleFactor(recipe.steps(), random.split());
  }

  /**
   * Fills the folder. Sources are named s0, s1, ... and sites site0, site1, ...
   *
   * @param faults none, {@link Storm#during}, or any others in order of step
   */
  public static Workload write(Recipe recipe, List<Fault> faults, Path folder) throws IOException {
    return write(recipe, faults, Shard.WHOLE, folder);
  }

  /** The same, but with values for one shard only, which is all that a machine of many needs. */
  public static Workload write(Recipe recipe, List<Fault> faults, Shard shard, Path folder)
      throws IOException {
    Files.createDirectories(folder);
    Distributions random = new Distributions(recipe.seed());
    Generator generator = new Generator(recipe, faults, random.split());
    Values values = Values.create(folder, generator.outline, generator.fleet.size());
    generator.fill(values, shard, random.split());
    WorkloadFolder.write(
        folder,
        new Workload(
            generator.outline,
            generator.fleet,
            values,
            Queries.make(recipe, generator.fleet, random.split()),
            faults,
            Optional.empty()));
    return WorkloadFolder.read(folder);
  }

  private void fill(Values values, Shard shard, Distributions random) {
    Map<String, double[]> siteScaleFactors = new HashMap<>();
    List<double[]> scaleFactors =
        fleet.servers().stream()
            .map(
                s ->
                    siteScaleFactors.computeIfAbsent(
                        s.site(), site -> Signal.scaleFactor(recipe.steps(), random)))
            .toList();
    List<Distributions> ownDice = fleet.servers().stream().map(server -> random.split()).toList();
    IntStream.of(shard.sources(fleet))
        .parallel()
        .forEach(source -> fill(values, source, scaleFactors.get(source), ownDice.get(source)));
  }

  private void fill(Values values, int source, double[] siteScaleFactor, Distributions random) {
    List<Fault> own =
        IntStream.range(0, faults.size())
            .filter(line -> struck.get(line).get(source))
            .mapToObj(faults::get)
            .toList();
    for (int index = 0; index < recipe.metrics(); index++) {
      Metric metric = outline.metrics().get(index);
      Signal signal = new Signal(Quantity.ofMetric(index), recipe, random);
      for (int step = 0; step < recipe.steps(); step++) {
        double value =
            signal.next(siteScaleFactor[step], fleetScaleFactor[step]) * disturbance(own, step);
        double rounded = Math.rint(value / metric.resolution()) * metric.resolution();
        values.set(
            step, source, index, (float) Math.max(metric.min(), Math.min(metric.max(), rounded)));
      }
    }
  }

  private static double disturbance(List<Fault> faults, int step) {
    double factor = 1;
    for (Fault fault : faults) {
      if (step < fault.step() || step >= fault.endStep()) {
        continue;
      }
      int stepsIn = step - fault.step() + 1;
      if (fault.kind() == Fault.Kind.SURGE) {
        factor *= 1 + (SURGE_FACTOR - 1) * Math.min(1, (double) stepsIn / Recipe.STEPS_PER_SECOND);
      } else if (fault.kind().silences() && !fault.background()) {
        factor *= 1 + DRIFT_PER_STEP * stepsIn;
      }
    }
    return factor;
  }
}
