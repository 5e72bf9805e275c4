package io.leeway.bench.fleet;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.SeriesStore;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One server, whose agent may be stopped and started. Used by the thread that plays the fleet. */
final class SimulatedServer {
  private static final Gauge[] NO_GAUGES = {};

  final int index;
  final long phaseUs;
  final SourceFaults sourceFaults;

  private final LongFunction<SourceConfig> configAtStep;
  private final AgentLoop loop;
  private final Optional<RowInput> rows;
  private final Optional<ExporterInput> series;
  private @Nullable Source agent;
  private Gauge[] gauges = NO_GAUGES;

  SimulatedServer(
      int index,
      long phaseUs,
      LongFunction<SourceConfig> configAtStep,
      SourceFaults sourceFaults,
      AgentLoop loop,
      Optional<RowInput> rows,
      Optional<ExporterInput> series) {
    this.index = index;
    this.phaseUs = phaseUs;
    this.configAtStep = configAtStep;
    this.sourceFaults = sourceFaults;
    this.loop = loop;
    this.rows = rows;
    this.series = series;
  }

  boolean isRunning() {
    return agent != null;
  }

  /** Starts an agent that remembers nothing. */
  void start(int step) {
    SourceConfig config = configAtStep.apply(step);
    agent = loop.add(config, sourceFaults, sourceFaults::passes, this::connectInputs);
    gauges = config.gauges().stream().map(agent::gauge).toArray(Gauge[]::new);
  }

  void crash() {
    if (agent != null) {
      loop.remove(agent);
      rows.ifPresent(RowInput::disconnect);
      series.ifPresent(ExporterInput::disconnect);
      agent = null;
      gauges = NO_GAUGES;
    }
  }

  /** Works out the next step of its series, if it has any. */
  void advanceSeries() {
    series.ifPresent(ExporterInput::advance);
  }

  void publishSeries() {
    series.ifPresent(ExporterInput::publish);
  }

  /** Hands a value for each metric to the agent, if there is one. */
  void take(float[] row) {
    for (int metric = 0; metric < gauges.length; metric++) {
      gauges[metric].set(row[metric]);
    }
    rows.ifPresent(input -> input.publish(row));
  }

  private void connectInputs(SeriesStore store) {
    rows.ifPresent(input -> input.connect(store));
    series.ifPresent(input -> input.connect(store));
  }
}
