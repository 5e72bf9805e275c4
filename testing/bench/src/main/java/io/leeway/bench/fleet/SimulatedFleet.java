package io.leeway.bench.fleet;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Labels;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SourceKeys;
import io.leeway.workload.Fault;
import io.leeway.workload.Server;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Exporters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard of a workload's servers, each with a real agent that sends its own datagrams. The agents
 * share a few threads and sockets, and the thread that calls {@link #play} feeds them all.
 */
public final class SimulatedFleet implements AutoCloseable {
  /** An agent keeps this much of each gauge's past. */
  private static final long HISTORY_US = 3_000_000;

  /**
   * Tells a new machine from the one whose place it took. It must therefore enrol, and the roster
   * changes, but no query's members do.
   */
  private static final String REPLACEMENT_LABEL = "replacement";

  /** How to run the agents. */
  public record Options(
      RelayLayout relays,
      Shard shard,
      int threads,
      Optional<Duration> clockError,
      Secrets secrets) {}

  /** Told the time, after the start, just before and just after each handover. */
  public interface Witness {
    void handedOver(int step, int source, long beforeUs, long afterUs);
  }

  private final Workload workload;
  private final Timeline timeline;
  private final List<AgentLoop> loops = new ArrayList<>();
  private final List<SimulatedServer> inPhaseOrder = new ArrayList<>();
  private final Set<Integer> stepsWithRestarts = new HashSet<>();
  private final Queue<Integer> toKill = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Labels> sharedLabels = new HashMap<>();
  private final float[] row;

  /** Starts the agents, which enrol at once and have no values until they are played. */
  public SimulatedFleet(Workload workload, Timeline timeline, Options options) throws IOException {
    this.workload = workload;
    this.timeline = timeline;
    this.row = new float[workload.outline().metrics().size()];
    InetAddress relayHost = options.relays().hosts().get(0).getAddress();
    InetSocketAddress anyPort =
        new InetSocketAddress(relayHost.isLoopbackAddress() ? relayHost : null, 0);
    for (int i = 0; i < options.threads(); i++) {
      loops.add(new AgentLoop(anyPort, "agents-" + i));
    }
    for (Fault fault : workload.faults()) {
      if (fault.kind() == Fault.Kind.RESTART_SOURCES) {
        stepsWithRestarts.addAll(List.of(fault.step(), fault.endStep()));
      }
    }
    addServers(options);
    inPhaseOrder.sort(Comparator.comparingLong(server -> server.phaseUs));
    inPhaseOrder.forEach(server -> server.start(0));
  }

  /** Hands over so many steps, each value at its time. After its last step a workload repeats. */
  public void play(int steps, Witness witness) throws InterruptedException {
    for (int step = 0; step < steps; step++) {
      killThoseAskedFor();
      if (stepsWithRestarts.contains(step)) {
        Timeline.sleepUntil(timeline.stepAtUs(step));
        crashAndRestart(step);
      }
      for (SimulatedServer server : inPhaseOrder) {
        load(step, server);
        server.advanceSeries();
        Timeline.sleepUntil(timeline.stepAtUs(step) + server.phaseUs);
        long beforeUs = Timeline.nowUs() - timeline.startUs();
        server.take(row);
        server.publishSeries();
        witness.handedOver(step, server.index, beforeUs, Timeline.nowUs() - timeline.startUs());
      }
    }
  }

  /** Stops a server's agent at the next step. Any thread may call. */
  public void kill(int source) {
    toKill.add(source);
  }

  /** How many datagrams the agents have sent, lost ones included. Any thread may ask. */
  public long sent() {
    return loops.stream().mapToLong(AgentLoop::sent).sum();
  }

  public long bytesSent() {
    return loops.stream().mapToLong(AgentLoop::bytesSent).sum();
  }

  @Override
  public void close() {
    loops.forEach(AgentLoop::close);
  }

  private void killThoseAskedFor() {
    while (!toKill.isEmpty()) {
      int source = toKill.remove();
      inPhaseOrder.stream()
          .filter(server -> server.index == source)
          .forEach(SimulatedServer::crash);
    }
  }

  private void crashAndRestart(int step) {
    for (SimulatedServer server : inPhaseOrder) {
      if (server.sourceFaults.isDownAt(step)) {
        server.crash();
      } else if (!server.isRunning()) {
        server.start(step);
        load(step - 1, server); // What the server still holds, until its phase comes.
        server.take(row);
      }
    }
  }

  private void load(int step, SimulatedServer server) {
    for (int metric = 0; metric < row.length; metric++) {
      row[metric] = workload.values().get(step % workload.outline().steps(), server.index, metric);
    }
  }

  private void addServers(Options options) throws IOException {
    List<Fault> faults = workload.faults();
    List<BitSet> struck = faults.stream().map(f -> workload.fleet().select(f.sources())).toList();
    Optional<Exporters> exporters = workload.exporters();
    int[] held = options.shard().sources(workload.fleet());
    for (int zone = 0; zone < options.relays().zones().size(); zone++) {
      List<RelayLayout.Seat> relays = options.relays().seatsOfZone(zone);
      Supplier<KeyRing> zoneKeys = options.secrets().ofZone(options.relays().zones().get(zone));
      for (int source : options.relays().zones().get(zone).sources()) {
        if (Arrays.binarySearch(held, source) < 0) {
          continue;
        }
        List<Fault> own =
            IntStream.range(0, faults.size())
                .filter(line -> struck.get(line).get(source))
                .mapToObj(faults::get)
                .filter(fault -> fault.kind().strikesSources())
                .toList();
        Server server = workload.fleet().server(source);
        SourceFaults sourceFaults = new SourceFaults(own, timeline);
        inPhaseOrder.add(
            new SimulatedServer(
                source,
                server.phaseUs(),
                step ->
                    config(
                        source,
                        sourceFaults.replacementsBy(step),
                        relays,
                        zoneKeys,
                        options.clockError()),
                sourceFaults,
                loops.get(inPhaseOrder.size() % loops.size()),
                rowInput(),
                exporters.map(all -> input(all.create(source)))));
      }
    }
  }

  private Optional<RowInput> rowInput() {
    return workload.rowsAreSeries()
        ? Optional.of(new RowInput(workload.outline()))
        : Optional.empty();
  }

  private ExporterInput input(Exporter exporter) {
    return new ExporterInput(
        exporter,
        workload.outline().stepUs(),
        set -> sharedLabels.computeIfAbsent(set.index(), first -> Labels.of(set.labels())));
  }

  private SourceConfig config(
      int source,
      long replacements,
      List<RelayLayout.Seat> relays,
      @Nullable Supplier<KeyRing> zoneKeys,
      Optional<Duration> clockError) {
    Server server = workload.fleet().server(source);
    // Two slots a step keep every value apart, in far less memory than the default.
    int slots = (int) Math.max(4, 2 * HISTORY_US / workload.outline().stepUs());
    SourceConfig.Builder config = SourceConfig.builder(server.id()).historySlots(slots);
    clockError.ifPresent(config::clockError);
    server.labels().forEach(config::label);
    if (replacements > 0) {
      config.label(REPLACEMENT_LABEL, String.valueOf(replacements));
    }
    relays.forEach(relay -> config.relay(relay.address()));
    workload.gauges().forEach(metric -> config.gauges(metric.name()));
    workload.limitsOf(source).forEach(config::limit);
    if (zoneKeys != null) {
      config.keys(new SourceKeys(zoneKeys, server.id()));
    }
    return config.build();
  }
}
