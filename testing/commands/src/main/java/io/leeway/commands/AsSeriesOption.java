package io.leeway.commands;

import io.leeway.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Chooses whether a workload's values reach the agents as gauges or as series. */
@Command
final class AsSeriesOption {
  @Option(
      names = "--as-series",
      description = "Hand the values to the agents as labelled series that nobody has declared.")
  boolean asSeries;

  Workload applyTo(Workload workload) {
    return asSeries ? workload.asSeries() : workload;
  }
}
