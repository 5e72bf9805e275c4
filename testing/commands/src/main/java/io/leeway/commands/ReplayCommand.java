package io.leeway.commands;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.catalog.state.Settings;
import io.leeway.cli.Exit;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.replay.Replay;
import io.leeway.simulation.replay.ReplayText;
import io.leeway.workload.Workload;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = {
      "Run a workload on a simulated cluster, faster than real time, and count its messages.",
      "It carries out network.json, except for the delay and loss on the links to clients.",
      "Computing is free there, so use `bench` for CPU, memory and the real age of answers."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Mixin WorkloadOption workloadOption;
  @Mixin AsSeriesOption asSeries;

  @Option(
      names = "--allocator",
      defaultValue = "priced",
      paramLabel = "NAME",
      description = "priced or equal. Default: ${DEFAULT-VALUE}.")
  Allocator allocator;

  @Option(
      names = "--clock-error",
      defaultValue = "0.1ms",
      paramLabel = "DURATION",
      description = "The error that every host declares. Default: ${DEFAULT-VALUE}.")
  Duration clockError;

  @Option(
      names = "--relay-clock-error",
      paramLabel = "DURATION",
      description = "The error that relays declare, even with a network.json.")
  @Nullable Duration relayClockError;

  @Option(
      names = "--lease",
      defaultValue = "2s",
      paramLabel = "DURATION",
      description = "How long a source may be silent. Default: ${DEFAULT-VALUE}.")
  Duration lease;

  @Option(
      names = "--rtt",
      defaultValue = "0ms",
      paramLabel = "DURATION",
      description = "Added to the round trip of relays to coordinators. Default: ${DEFAULT-VALUE}.")
  Duration roundTrip;

  @Option(
      names = "--estimate-budget",
      paramLabel = "N",
      description =
          "Messages a minute for each source; 0 for no estimates. Default: ${DEFAULT-VALUE}.")
  double estimateBudget = Settings.DEFAULT_ESTIMATE_BUDGET;

  @Option(
      names = "--coordinators",
      defaultValue = "4",
      paramLabel = "N",
      description = "Unless a network.json places them. Default: ${DEFAULT-VALUE}.")
  int coordinators;

  // Questions are off by default, since they add their traffic to the figures. Turn them on to see
  // how
  // long they wait and what they cost the standing queries. See journal/questions.md.
  @Option(
      names = "--questions",
      paramLabel = "N",
      description = "Also ask so many new questions a second, after a warm-up of over a minute.")
  int questions;

  // There are none by default, so that one figure of --costs is all of a coordinator's work. Add
  // some to see how that work is shared, and what that costs. See journal/threads.md.
  @Option(
      names = "--evaluators",
      paramLabel = "N",
      description = "Give each coordinator so many threads that answer the queries of series.")
  int evaluators;

  // There are none by default, for the same reason. With some, --costs also says how long the
  // coordinator's own thread would take beside them. See journal/the-coordinators-own-thread.md.
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Give each coordinator so many threads that share its tasks.")
  int workers;

  // Costs are off by default, since they differ from run to run and no other figure does. Turn them
  // on to see what a change does to a coordinator's thread. See journal/folding.md.
  @Option(
      names = "--costs",
      description = "Print each beat's processor time and allocation of a coordinator to stderr.")
  boolean costs;

  // A slowdown is off by default, since no two runs with one are alike. Turn it on to see how the
  // coordinators bear an overload at the real price of their work. See journal/shedding.md.
  @Option(
      names = "--slowdown",
      paramLabel = "X",
      description = "From the fourth beat, a coordinator's work takes X times its processor time.")
  double slowdown;

  @Option(names = "--record", paramLabel = "DIR", description = "Keep the run's record here.")
  @Nullable Path recordDir;

  @Mixin OutputOption output;

  @Override
  public Integer call() throws IOException {
    SimulatedLogs.turnOff();
    Replay.Setup setup =
        new Replay.Setup(
            allocator,
            MICROSECONDS.convert(clockError),
            relayClockError == null
                ? OptionalLong.empty()
                : OptionalLong.of(MICROSECONDS.convert(relayClockError)),
            new Settings(new Timetable(MICROSECONDS.convert(lease)), 0, estimateBudget),
            MICROSECONDS.convert(roundTrip),
            coordinators);
    Workload workload = asSeries.applyTo(workloadOption.read());
    Replay.Extras extras =
        new Replay.Extras(
            questions, evaluators, workers, costs ? System.err::println : null, slowdown);
    Replay.Result result =
        recordDir == null
            ? Replay.run(workload, setup, extras)
            : Replay.run(workload, setup, extras, RecordFolder.create(recordDir));
    output.print(result, ReplayText::of);
    return (result.verdict().offences().isEmpty() ? Exit.OK : Exit.FAILED).code();
  }
}
