package io.leeway.commands;

import io.leeway.bench.Bench;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.LocalCluster;
import io.leeway.bench.local.Starvation;
import io.leeway.bench.local.TemporaryFolder;
import io.leeway.workload.Network;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.generator.LongerWarmup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Replay a workload against real processes, check every answer, and measure.",
      "Its commands are the steps of a run, for use by hand on several machines: see docs/internals/bench.md."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  leeway bench",
      "  leeway bench --sources 6000 --seconds 150 --faults",
      "  leeway bench --series --seconds 90",
      "  leeway bench --series --living --sources 12000",
      "  leeway bench --planet --seconds 90 --faults",
      "  leeway bench --workload kestrel --record run1 --json"
    },
    subcommands = {
      GenerateCommand.class,
      IssueKeysCommand.class,
      LayoutCommand.class,
      RelaysCommand.class,
      FleetCommand.class,
      ClientsCommand.class,
      MeterCommand.class,
      JudgeCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  /**
   * A smaller fleet has no zone of the usual size, and its run is better off with fewer processes.
   */
  private static final int LEAST_SOURCES_FOR_A_LONE_ZONE = 2_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "DIR",
      description = "The workload to replay. Default: a built-in one, described below.")
  @Nullable Path workload;

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Where to keep the record and every process's log. Default: nowhere.")
  @Nullable Path record;

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int coordinators = 4;

  @Option(names = "--catalog-members", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int catalogMembers = 3;

  @Option(
      names = "--coordinator-heap",
      paramLabel = "MB",
      description = "Each coordinator's heap. Default: 512, or more for a larger workload.")
  @Nullable Integer coordinatorHeapMegabytes;

  @Option(
      names = "--allocator",
      paramLabel = "NAME",
      description = "As for 'leeway coordinator', and with the same default.")
  @Nullable String allocator;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "Give this to every child's JVM, for instance to profile it. May be repeated.")
  List<String> javaOptions = new ArrayList<>();

  // Without security, 60,000 sources enrolled 5 to 15 s sooner. This is off by default because real
  // clusters have security. Turn it on only to measure that cost. See journal/tls-and-rotation.md.
  @Option(
      names = "--no-security",
      description = "Run without sealed datagrams, TLS and tokens, to see what they cost.")
  boolean noSecurity;

  @Option(
      names = "--rolling-restart",
      description =
          "Restart every catalog member, coordinator and relay in turn, as for an upgrade.")
  boolean rollingRestart;

  @Option(
      names = "--cold-start",
      description = "Launch the cluster at the first step, and time how soon all is bounded.")
  boolean coldStart;

  @Option(
      names = "--estimate-budget",
      paramLabel = "N",
      description =
          "Messages a minute for each source; 0 for no estimates. Default: the cluster's.")
  @Nullable Double estimateBudget;

  @Option(
      names = "--starve",
      paramLabel = "NAME",
      split = ",",
      description = "Have these processes, such as c1 or relays-0, share cores with busy loops.")
  Set<String> starved = new HashSet<>();

  @Option(
      names = "--starved-cores",
      paramLabel = "N",
      description = "How many cores they get, each with one busy loop. Default: ${DEFAULT-VALUE}.")
  int starvedCores = 2;

  @Mixin AsSeriesOption asSeries;
  @Mixin FleetOptions fleet;
  @Mixin OutputOption output;

  @ArgGroup(validate = false, heading = "%nThe built-in workload:%n")
  RecipeOptions recipe = new RecipeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {

    PrintWriter progress = spec.commandLine().getErr();
    try (TemporaryFolder temporary = new TemporaryFolder()) {
      Path recordFolder = Objects.requireNonNullElse(record, temporary.path());
      Path workloadFolder = workloadFolder(recordFolder);
      Workload played = asSeries.applyTo(WorkloadFolder.read(workloadFolder));
      Bench bench =
          new Bench(
              workloadFolder, played, recordFolder, shape(played), !noSecurity, progress::println);
      if (rollingRestart) {
        bench.addRollingRestart();
      }
      if (!starved.isEmpty()) {
        bench.starve(Starvation.of(starved, starvedCores));
      }
      if (coldStart) {
        bench.startFromCold();
      } else if (estimateBudget != null) {
        bench.setEstimateBudget(estimateBudget);
      }
      return output.print(
          bench.run(new Launcher.Program(spec.root().userObject().getClass(), javaOptions)));
    }
  }

  private LocalCluster.Shape shape(Workload played) {
    Optional<Network> network = played.network();
    for (String option : List.of("--coordinators", "--catalog-members")) {
      if (network.isPresent() && spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new IllegalArgumentException("the workload's network.json decides " + option);
      }
    }
    return new LocalCluster.Shape(
        network.map(n -> n.catalog().size()).orElse(catalogMembers),
        network.map(n -> n.coordinators().size()).orElse(coordinators),
        coordinatorHeapMegabytes == null
            ? OptionalInt.empty()
            : OptionalInt.of(coordinatorHeapMegabytes),
        OptionalInt.empty(),
        Optional.ofNullable(allocator),
        fleet.clockErrors(network),
        fleet.zoneSize,
        played.fleet().size() >= LEAST_SOURCES_FOR_A_LONE_ZONE);
  }

  private Path workloadFolder(Path recordFolder) throws IOException {
    Path generated = recordFolder.resolve("workload");
    if (workload == null) {
      recipe.write(Shard.WHOLE, generated);
      return generated;
    }
    for (var option : spec.commandLine().getParseResult().matchedOptions()) {
      if (option.group() != null && !option.longestName().equals(RecipeOptions.WARMUP)) {
        throw new IllegalArgumentException(
            option.longestName() + " describes the built-in workload: leave it or --workload out");
      }
    }
    if (recipe.warmupSeconds == null) {
      return workload;
    }
    if (Files.exists(generated) && Files.isSameFile(generated, workload)) {
      throw new IllegalArgumentException(
          "--warmup would overwrite " + workload + ": give another --record");
    }
    LongerWarmup.write(WorkloadFolder.read(workload), recipe.warmupSeconds, generated);
    return generated;
  }
}
