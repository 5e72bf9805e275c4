package io.leeway.bench.fleet;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.workload.Life;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AgentRow;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server, whose agent may be stopped and started. Any thread may call. */
final class SimulatedServer implements Life.Agent {
  private static final Gauge[] NO_GAUGES = {};

  /**
   * A successor takes over its predecessor's state, with which the agents' thread must have
   * finished.
   */
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

  final int index;
  final long phaseUs;
  private final Workload workload;
  private final AgentConfigs configs;
  private final SourceFaults faults;
  private final AgentLoop loop;
  private final Joins joins;
  private final Optional<RowInput> rows;
  private final Optional<ExporterInput> series;
  private final float[] row;

  private @Nullable Life life;
  private Server description;
  private @Nullable Supplier<KeyRing> keys;

  /** Whether the server has joined and has not gone, so that only a fault keeps its agent down. */
  private boolean isPresent;

  private boolean isDown;
  private long replacements;

  /** When the first agent of a server that joined was started, and otherwise zero. */
  private long bornUs;

  private @Nullable Source agent;
  private @Nullable Source predecessor;
  private Gauge[] gauges = NO_GAUGES;
  private boolean hasValues;

  SimulatedServer(
      int index,
      AgentConfigs configs,
      SourceFaults faults,
      AgentLoop loop,
      Joins joins,
      Optional<ExporterInput> series) {
    this.index = index;
    this.workload = configs.workload();
    this.description = workload.fleet().server(index);
    this.phaseUs = description.phaseUs();
    this.configs = configs;
    this.faults = faults;
    this.loop = loop;
    this.joins = joins;
    this.rows =
        workload.rowsAreSeries() ? Optional.of(new RowInput(workload.outline())) : Optional.empty();
    this.series = series;
    this.row = new float[workload.outline().metrics().size()];
  }

  /** Starts the agent, unless the server is to join later. */
  synchronized void begin() {
    if (!workload.fleet().changesOf(index).isEmpty()) {
      life = new Life(workload.fleet(), index, this, Timeline::nowUs);
    }
    if (workload.fleet().isOriginal(index)) {
      isPresent = true;
      useKeys(configs.installedKeys(description));
    }
  }

  /** Works out a step's values ahead of their time. Only the server's player may call. */
  void prepare() {
    series.ifPresent(ExporterInput::advance);
  }

  /** Hands a step's values to the agent, if there is one. */
  synchronized void take(int step, long dueUs) {
    for (int metric = 0; metric < row.length; metric++) {
      row[metric] = workload.values().get(step % workload.outline().steps(), index, metric);
    }
    hasValues = true;
    handOverRow();
    // A player that is behind must not give a new server readings from before it existed.
    if (dueUs >= bornUs) {
      series.ifPresent(ExporterInput::publish);
    }
  }

  /** Makes the step's change of the fleet, if it has one for this server. */
  synchronized void change(int step) {
    if (life != null) {
      life.onStep(step);
    }
  }

  /** Stops or starts the agent, if a restart begins or ends at this step. */
  synchronized void restartIfDue(int step) {
    isDown = faults.isDownAt(step);
    replacements = faults.replacementsBy(step);
    if (isDown) {
      stopAgent();
    }
    startAgentIfAble();
  }

  /** Its agent must be running. */
  synchronized SeriesStore store() {
    return Objects.requireNonNull(agent).series();
  }

  synchronized List<AgentRow> runs() {
    return life == null ? List.of() : life.rows();
  }

  @Override
  public synchronized void join() {
    isPresent = true;
    configs
        .joinToken()
        .ifPresent(
            token ->
                joins.fetchKey(
                    configs.of(index, description, replacements),
                    token,
                    faults::isSilenced,
                    granted -> useKeys(() -> granted)));
    startAgentIfAble();
  }

  @Override
  public synchronized void relabel(Server relabelled) {
    description = relabelled;
    if (agent != null) {
      loop.remove(agent);
      predecessor = agent;
      agent = null;
      AFTER_A_PAUSE.execute(this::startSuccessor);
    }
  }

  @Override
  public synchronized void sayGoodbye() {
    if (agent != null) {
      agent.leave();
    }
  }

  @Override
  public synchronized void stop() {
    isPresent = false;
    stopAgent();
  }

  @Override
  public synchronized boolean isReady() {
    return agent != null && agent.isReady();
  }

  @Override
  public synchronized boolean isRetired() {
    return agent != null && agent.isRetired();
  }

  private synchronized void useKeys(@Nullable Supplier<KeyRing> own) {
    keys = own;
    startAgentIfAble();
  }

  /** The new agent remembers nothing, and is given the gauges that the server still holds. */
  private void startAgentIfAble() {
    if (agent != null
        || predecessor != null
        || !isPresent
        || isDown
        || (keys == null && configs.zoneKeys() != null)) {
      return;
    }
    SourceConfig config = config();
    agent =
        loop.add(
            config,
            faults,
            life == null ? faults::passes : this::passesAndIsNoted,
            this::connectInputs);
    if (bornUs == 0 && !workload.fleet().isOriginal(index)) {
      bornUs = Timeline.nowUs();
    }
    gauges = config.gauges().stream().map(agent::gauge).toArray(Gauge[]::new);
    if (hasValues) {
      handOverRow();
    }
  }

  /** The gauges and the feeds of the predecessor go on working. */
  private synchronized void startSuccessor() {
    if (predecessor != null) {
      SourceConfig config = config();
      agent = loop.addSuccessor(predecessor, config, this::passesAndIsNoted);
      gauges = config.gauges().stream().map(agent::gauge).toArray(Gauge[]::new);
      predecessor = null;
    }
  }

  private SourceConfig config() {
    SourceConfig.Builder builder = configs.of(index, description, replacements);
    return (keys == null ? builder : builder.keys(keys)).build();
  }

  private void stopAgent() {
    if (agent != null) {
      loop.remove(agent);
    }
    rows.ifPresent(RowInput::disconnect);
    series.ifPresent(ExporterInput::disconnect);
    agent = null;
    predecessor = null;
    gauges = NO_GAUGES;
  }

  /** Only the relay in charge sends orders, and only to an agent that it has heard. */
  private boolean passesAndIsNoted(Datagram datagram) {
    boolean passes = faults.passes(datagram);
    if (passes && datagram instanceof Order) {
      noteHeard();
    }
    return passes;
  }

  private synchronized void noteHeard() {
    Objects.requireNonNull(life).onHeard();
  }

  private void handOverRow() {
    for (int metric = 0; metric < gauges.length; metric++) {
      gauges[metric].set(row[metric]);
    }
    if (rows.isPresent()) {
      rows.get().publish(row);
    }
  }

  private void connectInputs(SeriesStore store) {
    rows.ifPresent(input -> input.connect(store));
    series.ifPresent(input -> input.connect(store));
  }
}
