package io.leeway.commands;

import io.leeway.workload.Fault;
import io.leeway.workload.Shard;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Planet;
import io.leeway.workload.generator.Profile;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.generator.SeriesGenerator;
import io.leeway.workload.generator.Storm;
import io.leeway.workload.generator.Weather;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the built-in generator is to make. */
final class RecipeOptions {
  static final String WARMUP = "--warmup";

  /**
   * A fleet of this size is run for its figures, so by default it waits until compiling has ended.
   */
  private static final int LARGE_SOURCES = 10_000;

  private static final int COMPILING_SECONDS = 160;
  private static final int SECONDS_OF_A_SMALL_FLEET = 60;
  private static final int SECONDS_OF_A_LARGE_FLEET = 120;

  @Option(names = "--sources", paramLabel = "N", description = "Default: 2000.")
  int sources = 2_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description =
          "A third of it, up to 40 s, is warm-up. Default: 60, or 120 from 10,000 sources on.")
  @Nullable Integer seconds;

  @Option(
      names = WARMUP,
      paramLabel = "SECONDS",
      description =
          "Lengthen the warm-up to this, and the run with it. Compiling takes up to 160 s, which is the default from 10,000 sources on, unless --seconds or --workload is given.")
  @Nullable Integer warmupSeconds;

  @Option(names = "--queries", paramLabel = "N", description = "Default: one for 12 sources.")
  @Nullable Integer queries;

  @Option(names = "--metrics", paramLabel = "N", description = "For each source. Default: 3.")
  int metrics = 3;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "How values move: everyday (default), white_noise, spikes, near_zero, lockstep.")
  Profile profile = Profile.EVERYDAY;

  @Option(names = "--noise", paramLabel = "X", description = "Multiplies every move. Default: 1.")
  double noise = 1;

  @Option(
      names = "--bound-scale",
      paramLabel = "X",
      description = "Multiplies every bound. Default: 1.")
  double boundScale = 1;

  @Option(names = "--churn", description = "Add, change and delete queries during the run.")
  boolean churn;

  @Option(names = "--faults", description = "A fault every 14 s; all seven kinds take 140 s.")
  boolean faults;

  @Option(
      names = "--planet",
      description =
          "Six regions on long, lossy links. With --faults, a coordinator is killed and a region"
              + " cut off, which takes 75 s.")
  boolean planet;

  @Option(
      names = "--weather",
      description =
          "A few servers are always dead or restarting. Sources declare limits, and queries a tolerance.")
  boolean weather;

  @Option(
      names = "--series",
      description =
          "Servers have 200 labelled series each, and queries are of rates, histograms, rankings"
              + " and alerts. Full windows take 80 s, and all --faults 100 s.")
  boolean series;

  @Option(
      names = "--living",
      description =
          "Each minute 1%% of the servers are replaced and 1%% relabelled, and queries tolerate that. With --series: slow readings, alerts for single customers, and a surge.")
  boolean living;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  void write(Shard shard, Path folder) throws IOException {
    Recipe usual = timedRecipe();
    Recipe recipe =
        usual
            .withSeed(seed)
            .withLiving(living)
            .withQueries(Objects.requireNonNullElse(queries, usual.queries()), boundScale, churn)
            .withValues(metrics, profile, noise);
    if (series) {
      writeSeries(recipe, folder);
    } else {
      writeGauges(recipe, shard, folder);
    }
    if (planet) {
      WorkloadFolder.writeNetwork(folder, Planet.network());
    }
  }

  private Recipe timedRecipe() {
    boolean isLong = seconds == null && sources >= LARGE_SOURCES;
    int length =
        Objects.requireNonNullElse(
            seconds, isLong ? SECONDS_OF_A_LARGE_FLEET : SECONDS_OF_A_SMALL_FLEET);
    Recipe recipe = series ? SeriesGenerator.recipe(sources, length) : Recipe.of(sources, length);
    return recipe.afterWarmupOf(
        Objects.requireNonNullElse(
            warmupSeconds, isLong ? COMPILING_SECONDS : recipe.warmupSeconds()));
  }

  private void writeSeries(Recipe recipe, Path folder) throws IOException {
    if (weather || churn || noise != 1 || profile != Profile.EVERYDAY) {
      throw new IllegalArgumentException(
          "--series takes only --sources, --seconds, --queries, --bound-scale, --faults,"
              + " --planet, --living, --warmup and --seed");
    }
    SeriesGenerator.write(recipe, faults ? SeriesGenerator.faults(recipe) : List.of(), folder);
  }

  private void writeGauges(Recipe recipe, Shard shard, Path folder) throws IOException {
    List<Fault> all = new ArrayList<>(faults ? faultsOf(recipe) : List.of());
    if (weather) {
      all.addAll(Weather.faults(recipe));
      all.sort(Comparator.comparingInt(Fault::step));
    }
    Generator.write(recipe, all, shard, folder);
    if (weather) {
      Weather.allowForMissing(folder);
    }
  }

  private List<Fault> faultsOf(Recipe recipe) {
    return planet ? Planet.faults(recipe) : Storm.during(recipe);
  }
}
