package io.leeway.commands;

import io.leeway.cli.Exit;
import io.leeway.simulation.replay.LoneCoordinator;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "time-beats",
    description = {
      "Time the beats of one coordinator in a cluster that is too large to replay.",
      "Its relays and agents are simulated, and its peers are made up. Nothing is judged."
    })
public final class TimeBeatsCommand implements Callable<Integer> {
  @Mixin WorkloadOption workloadOption;

  @Option(
      names = "--coordinators",
      defaultValue = "16",
      paramLabel = "N",
      description = "How many share the fleet. Default: ${DEFAULT-VALUE}.")
  int coordinators;

  @Option(
      names = "--calm",
      defaultValue = "15",
      paramLabel = "BEATS",
      description = "For how long every zone is heard. Default: ${DEFAULT-VALUE}.")
  int calmBeats;

  @Option(
      names = "--silent",
      defaultValue = "6",
      paramLabel = "BEATS",
      description = "For how long most zones are silent after that. Default: ${DEFAULT-VALUE}.")
  int silentBeats;

  // There are none by default, as in `replay`, so that one figure is all of the coordinator's work.
  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "Also say how long the coordinator's own thread would take beside so many others.")
  int workers;

  @Override
  public Integer call() throws IOException {
    SimulatedLogs.turnOff();
    new LoneCoordinator(workloadOption.read(), coordinators)
        .withWorkers(workers)
        .run(calmBeats, silentBeats, System.out::println);
    return Exit.OK.code();
  }
}
