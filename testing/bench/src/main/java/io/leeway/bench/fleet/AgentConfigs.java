package io.leeway.bench.fleet;

import io.leeway.agent.SourceConfig;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SourceKeys;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Configures the agents of one zone.
 *
 * @param zoneKeys null in a run without security
 */
record AgentConfigs(
    Workload workload,
    SimulatedFleet.Options options,
    int zone,
    @Nullable Supplier<KeyRing> zoneKeys) {
  /** An agent keeps this much of each gauge's past. */
  private static final long HISTORY_US = 3_000_000;

  /**
   * This label tells a new machine from the one whose id it took. It must therefore enrol, and the
   * roster changes, but no query's members do.
   */
  private static final String REPLACEMENT_LABEL = "replacement";

  /** Returns the key that an original server was given when it was installed. */
  @Nullable Supplier<KeyRing> installedKeys(Server server) {
    return zoneKeys == null ? null : new SourceKeys(zoneKeys, server.id());
  }

  Optional<Path> joinToken() {
    return options.secrets().joinToken(options.relays().zones().get(zone));
  }

  /** Returns all of a config but its keys. */
  SourceConfig.Builder of(int source, Server server, long replacements) {
    // Two slots a step keep every value apart, in far less memory than the default.
    int slots = (int) Math.max(4, 2 * HISTORY_US / workload.outline().stepUs());
    SourceConfig.Builder config = SourceConfig.builder(server.id()).historySlots(slots);
    options.clockError().ifPresent(config::clockError);
    server.labels().forEach(config::label);
    if (replacements > 0) {
      config.label(REPLACEMENT_LABEL, String.valueOf(replacements));
    }
    options.relays().seatsOfZone(zone).forEach(relay -> config.relay(relay.address()));
    workload.gauges().forEach(metric -> config.gauges(metric.name()));
    workload.limitsOf(source).forEach(config::limit);
    return config;
  }
}
