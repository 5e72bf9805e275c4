package io.leeway.daemon.config;

import io.leeway.agent.SourceConfig;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.Sampling;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * All that a config file says.
 *
 * @param inputs not yet opened, and good for one daemon
 * @param stateDir where windows are kept for the next run
 * @param metricsListen where to serve the agent's own metrics
 * @param relay one of the zone's relays, to run in the same process
 */
public record DaemonConfig(
    SourceConfig source,
    Sampling sampling,
    List<Input> inputs,
    boolean retireOnStop,
    Optional<Path> stateDir,
    Optional<InetSocketAddress> metricsListen,
    Optional<Relay> relay) {

  /** The same as the options of {@code leeway relay}. */
  public record Relay(
      String zone,
      InetSocketAddress listen,
      List<String> coordinators,
      Optional<Path> credentials) {}
}
