package io.leeway.commands;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.simulation.trial.Campaign;
import io.leeway.simulation.trial.CheckCounts;
import io.leeway.simulation.trial.ClusterSize;
import io.leeway.simulation.trial.Hardship;
import io.leeway.simulation.trial.Inputs;
import io.leeway.simulation.trial.Trial;
import io.leeway.simulation.trial.TrialResults;
import io.leeway.simulation.trial.TrialResults.Failure;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = {
      "Check every promise on small simulated clusters while things fail.",
      "Each seed picks a cluster, a fleet, queries and faults, and always gives the same run."
    })
final class SimulateCommand implements Callable<Integer> {
  private static final int SEEDS_NAMED = 5;
  private static final int SEEDS_PER_PROGRESS_LINE = 1_000;

  private final AtomicLong finished = new AtomicLong();

  @Spec CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
  long seeds = 1;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The first seed. A negative one turns estimates on. Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "How many seeds to run at once. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  // This checks the sharing of queries, and found a late pass of probes in 2 of 900 clusters. It is
  // off by default so that a seed keeps its run. Turn it on after a change to coordinators. See
  // journal/sharing-the-queries.md.
  @Option(
      names = "--large",
      description = "Have 5 to 13 coordinators, which share the queries, in place of 1 to 5.")
  boolean large;

  // This checks queries of series too; there is no figure for that gain. It is off by default so
  // that a seed keeps its run. Turn it on after a change to series or formulas. See
  // journal/series-through-the-cluster.md.
  @Option(names = "--series", description = "Give the servers labelled series too, and query them.")
  boolean series;

  // Harsher trials reach what the usual ones do not, and found bugs 720 to 722. They are off by
  // default so that a seed keeps its faults. Turn them on to hunt for bugs, and after a change to
  // what one of them strains. See journal/bugs/bug-609-narrowed-trials.md.
  @Option(
      names = "--hardship",
      paramLabel = "NAME",
      split = ",",
      description = "Make the trials harsher, with any of: ${COMPLETION-CANDIDATES}.")
  Set<Hardship> hardships = EnumSet.noneOf(Hardship.class);

  @Option(
      names = "--no-churn",
      description = "Leave out the constant joins, goodbyes, crashes, relabellings and twins.")
  boolean noChurn;

  @Option(names = "--trace", description = "Print every fault, message and answer of one seed.")
  boolean trace;

  @Override
  public Integer call() throws InterruptedException {
    if (seeds < 1 || threads < 1) {
      throw new CommandFailure(Exit.BAD_INPUT, "--seeds and --threads must be at least 1");
    }
    if (trace && seeds > 1) {
      throw new CommandFailure(Exit.BAD_INPUT, "--trace follows one seed: leave out --seeds");
    }
    SimulatedLogs.turnOff();
    PrintWriter out = spec.commandLine().getOut();
    ClusterSize size = large ? ClusterSize.LARGE : ClusterSize.SMALL;
    Inputs inputs = series ? Inputs.GAUGES_AND_SERIES : Inputs.GAUGES;
    Set<Hardship> all = new HashSet<>(hardships);
    if (!noChurn) {
      all.add(Hardship.CHURN);
    }
    TrialResults findings =
        trace
            ? Trial.run(firstSeed, size, inputs, all, out::println)
            : Campaign.run(firstSeed, seeds, size, inputs, all, threads, this::showProgress);
    CheckCounts checked = findings.checked();
    out.printf(
        "Through %,d faults: %,d bounded, %,d widened and %,d unavailable answers, %,d notices and %,d estimates.%n",
        checked.faults(),
        checked.bounded(),
        checked.widened(),
        checked.unavailable(),
        checked.notices(),
        checked.estimates());
    if (findings.failures().isEmpty()) {
      out.printf("Seeds %d to %d kept every promise.%n", firstSeed, firstSeed + seeds - 1);
      return Exit.OK.code();
    }
    describe(findings.failures(), out);
    return Exit.FAILED.code();
  }

  /** Each failure is named at once, so that a long campaign is of use even if it is stopped. */
  private void showProgress(TrialResults trial) {
    PrintWriter err = spec.commandLine().getErr();
    for (Failure failure : trial.failures()) {
      err.printf("Seed %d failed %s%n", failure.seed(), failure.invariant());
    }
    long count = finished.incrementAndGet();
    if (count % SEEDS_PER_PROGRESS_LINE == 0) {
      err.printf("%,d of %,d seeds%n", count, seeds);
    }
  }

  /** Describes the first failure of each kind, since one bug tends to fail many seeds. */
  private void describe(List<Failure> failures, PrintWriter out) {
    Map<String, List<Failure>> byInvariant =
        failures.stream()
            .collect(Collectors.groupingBy(Failure::invariant, TreeMap::new, Collectors.toList()));
    byInvariant.forEach(
        (invariant, all) -> {
          Failure first = all.get(0);
          List<Long> some = all.stream().limit(SEEDS_NAMED).map(Failure::seed).toList();
          out.printf("%s failed in %d, among them %s.%n", invariant, all.size(), some);
          out.printf("Seed %d, %s%n", first.seed(), first.description());
          out.printf(
              "To replay it: ./leeway simulate --seed %d%s --trace%n%n",
              first.seed(),
              (large ? " --large" : "")
                  + (series ? " --series" : "")
                  + (noChurn ? " --no-churn" : "")
                  + hardships.stream()
                      .map(one -> " --hardship " + one)
                      .collect(Collectors.joining()));
        });
    out.printf("%,d of %,d seeds failed.%n", failures.size(), seeds);
  }
}
