package io.leeway.bench.fleet;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import org.jspecify.annotations.Nullable;

/** One server, whose agent may be stopped and started. Used by the thread that plays the fleet. */
final class SimulatedServer {
  private static final Gauge[] NO_GAUGES = {};

  final int index;
  final long phaseUs;
  final SourceFaults sourceFaults;

  private final SourceConfig config;
  private final AgentLoop loop;
  private @Nullable Source agent;
  private Gauge[] gauges = NO_GAUGES;

  SimulatedServer(
      int index, long phaseUs, SourceConfig config, SourceFaults sourceFaults, AgentLoop loop) {
    this.index = index;
    this.phaseUs = phaseUs;
    this.config = config;
    this.sourceFaults = sourceFaults;
    this.loop = loop;
  }

  boolean isRunning() {
    return agent != null;
  }

  /** Starts an agent that remembers nothing. */
  void start() {
    agent = loop.add(config, sourceFaults, sourceFaults::passes);
    gauges = config.gauges().stream().map(agent::gauge).toArray(Gauge[]::new);
  }

  void crash() {
    if (agent != null) {
      loop.remove(agent);
      agent = null;
      gauges = NO_GAUGES;
    }
  }

  /** Hands a value for each metric to the agent, if there is one. */
  void take(float[] row) {
    for (int metric = 0; metric < gauges.length; metric++) {
      gauges[metric].set(row[metric]);
    }
  }
}
