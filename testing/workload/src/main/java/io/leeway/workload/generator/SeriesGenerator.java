package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Fleet;
import io.leeway.workload.Outline;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes a workload of labelled series. Of a recipe it takes the sizes, the times, the bound scale,
 * the seed and whether the fleet is living.
 */
public final class SeriesGenerator {
  /** Agents read their inputs once a beat. The default of twice would send nothing more. */
  private static final int STEP_MS = 1_800;

  private static final int LONGEST_WARMUP_SECONDS = 40;

  /** On a living fleet a reading takes as long as one of a real exporter. */
  private static final double READING_MS = 20;

  private static final int SURGE_SECONDS = 20;

  private SeriesGenerator() {}

  /** Windows must fill during the warm-up, so that may take half of the run. */
  public static Recipe recipe(int sources, int seconds) {
    return Recipe.of(sources, seconds).withWarmup(Math.min(LONGEST_WARMUP_SECONDS, seconds / 2));
  }

  /** A few servers are dead throughout. The other faults come as far as the recipe lasts. */
  public static List<Fault> faults(Recipe recipe) {
    int warm = steps(recipe.warmupSeconds());
    int end = steps(recipe.seconds());
    Selector dead = Storm.everyNth(3_000, recipe.sources());
    Selector aFew = Storm.everyNth(499, recipe.sources());
    Selector aSite = Selector.of(Server.SITE, List.of("site1"));
    return Stream.of(
            new Fault(warm, end - warm, Kind.CUT_SOURCES, dead, 0, 0, false, true),
            Fault.ofProcess(warm + steps(4), steps(6), Kind.KILL_COORDINATOR, true),
            Fault.ofSources(warm + steps(18), steps(5), Kind.CUT_SOURCES, aSite),
            Fault.ofProcess(warm + steps(30), steps(5), Kind.KILL_RELAY, false),
            Fault.loss(warm + steps(42), steps(5), Selector.EVERYONE, 1),
            Fault.ofSources(warm + steps(50), steps(3), Kind.RESTART_SOURCES, aFew))
        .filter(fault -> fault.endStep() <= end)
        .toList();
  }

  public static Workload write(Recipe recipe, List<Fault> faults, Path folder) throws IOException {
    Files.createDirectories(folder);
    Distributions random = new Distributions(recipe.seed());
    Outline outline =
        new Outline(
            "series",
            STEP_MS,
            steps(recipe.seconds()),
            steps(recipe.warmupSeconds()),
            List.of(),
            recipe.seed(),
            recipe.living() ? READING_MS : 0);
    Fleet fleet =
        Turnover.apply(recipe, Servers.make(recipe.sources(), STEP_MS, random.split()), outline);
    WorkloadFolder.write(
        folder,
        new Workload(
            outline,
            fleet,
            Values.create(folder, outline, fleet.size()),
            new SeriesQueries(fleet, outline, recipe, random.split()).make(),
            recipe.living() ? withSurge(recipe, faults) : faults,
            Optional.empty()));
    return WorkloadFolder.read(folder);
  }

  /**
   * The surge begins a third of the way through the measured part, and is no longer than a third.
   */
  private static List<Fault> withSurge(Recipe recipe, List<Fault> faults) {
    int third = (recipe.seconds() - recipe.warmupSeconds()) / 3;
    Fault surge =
        Fault.ofSources(
            steps(recipe.warmupSeconds() + third),
            Math.max(1, steps(Math.min(SURGE_SECONDS, third))),
            Kind.SURGE,
            Storm.everyNth(3, recipe.sources()));
    return Stream.concat(faults.stream(), Stream.of(surge))
        .sorted(Comparator.comparingInt(Fault::step))
        .toList();
  }

  private static int steps(int seconds) {
    return Math.round(seconds * 1_000f / STEP_MS);
  }
}
