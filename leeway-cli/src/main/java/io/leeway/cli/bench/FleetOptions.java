package io.leeway.cli.bench;

import io.leeway.workload.Zone;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What the simulated servers and their relays must be told alike. */
@Command
final class FleetOptions {
  @Option(
      names = "--clock-error",
      paramLabel = "DURATION",
      defaultValue = "0.1ms",
      description = "How far from true every clock is declared to be. Default: ${DEFAULT-VALUE}.")
  Duration clockError;

  @Option(
      names = "--zone-size",
      paramLabel = "N",
      description = "Sites with fewer sources share their relays. Default: ${DEFAULT-VALUE}.")
  int zoneSize = Zone.DEFAULT_LEAST_SOURCES;
}
