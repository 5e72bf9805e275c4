package io.leeway.commands;

import io.leeway.bench.local.ClockErrors;
import io.leeway.workload.Network;
import io.leeway.workload.Zone;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What the simulated servers and their relays must be told alike. */
@Command
final class FleetOptions {
  private static final Duration USUAL_ERROR = Duration.ofNanos(100_000);
  private static final Duration COORDINATORS_ERROR_ON_A_NETWORK = Duration.ofMillis(1);

  @Option(
      names = "--clock-error",
      paramLabel = "DURATION",
      description =
          "How far from true every clock is declared to be. Default: 0.1ms. With a network.json"
              + " only coordinators declare one, by default 1ms.")
  @Nullable Duration clockError;

  @Option(
      names = "--undeclared-clocks",
      description =
          "Relays and agents declare no clock error, and coordinators only a --clock-error.")
  boolean undeclaredClocks;

  @Option(
      names = "--relay-clock-error",
      paramLabel = "DURATION",
      description = "The error that relays declare, even where agents declare none.")
  @Nullable Duration relayClockError;

  @Option(
      names = "--zone-size",
      paramLabel = "N",
      description = "Sites with fewer sources share their relays. Default: ${DEFAULT-VALUE}.")
  int zoneSize = Zone.DEFAULT_LEAST_SOURCES;

  ClockErrors clockErrors(Optional<Network> network) {
    Optional<Duration> given = Optional.ofNullable(clockError);
    Optional<Duration> ofRelays = Optional.ofNullable(relayClockError);
    if (network.isPresent()) {
      return new ClockErrors(
          Optional.of(given.orElse(COORDINATORS_ERROR_ON_A_NETWORK)), ofRelays, Optional.empty());
    }
    Optional<Duration> usual = Optional.of(given.orElse(USUAL_ERROR));
    return undeclaredClocks
        ? new ClockErrors(given, ofRelays, Optional.empty())
        : new ClockErrors(usual, ofRelays.or(() -> usual), usual);
  }
}
