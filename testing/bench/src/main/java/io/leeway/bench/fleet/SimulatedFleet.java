package io.leeway.bench.fleet;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.workload.Fault;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.series.Exporters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A shard of a workload's servers, each with a real agent that sends its own datagrams. The agents
 * share threads and sockets. One more thread, a player, feeds them gauges. Series are evaluated by
 * the thread that hands them over, so they get several players.
 */
public final class SimulatedFleet implements AutoCloseable {

  /** How to run the agents. */
  public record Options(
      RelayLayout relays,
      Shard shard,
      int threads,
      Optional<Duration> clockError,
      Secrets secrets) {}

  /**
   * A witness is told the time, after the start, just before and just after each handover. Any
   * player may call.
   */
  public interface Witness {
    void handedOver(int step, int source, long beforeUs, long afterUs);
  }

  /** A player takes so many neighbours in time, so that it need not sleep before each of them. */
  private static final int SERVERS_PER_TURN = 64;

  /** A rehearsal ends at least this long before the first step. */
  private static final long CALM_US = 2_000_000;

  private static final int FEWEST_CORES = 4;

  private final Workload workload;
  private final Timeline timeline;
  private final List<AgentLoop> loops = new ArrayList<>();
  private final Joins joins = new Joins();
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final int players;
  private final Set<Integer> stepsWithRestarts = new HashSet<>();
  private final Map<Integer, Labels> sharedLabels = new ConcurrentHashMap<>();

  /** Starts the agents, which enrol at once and have no values until they are played. */
  public SimulatedFleet(Workload workload, Timeline timeline, Options options) throws IOException {
    this.workload = workload;
    this.timeline = timeline;
    this.players =
        workload.gauges().isEmpty()
            ? Math.min(options.threads(), fairShareOfCores(options.shard()))
            : 1;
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
    servers.sort(Comparator.comparingLong(server -> server.phaseUs));
    servers.forEach(SimulatedServer::begin);
  }

  /** Hands over so many steps, each value at its time. After its last step a workload repeats. */
  public void play(int steps, Witness witness) throws IOException, InterruptedException {
    List<Background<?>> threads = new ArrayList<>();
    if (workload.exporters().isPresent()) {
      Rehearsal.run(workload, () -> Timeline.nowUs() < timeline.startUs() - CALM_US);
    }
    try {
      for (int player = 0; player < players; player++) {
        int turn = player;
        List<SimulatedServer> own =
            IntStream.range(0, servers.size())
                .filter(i -> i / SERVERS_PER_TURN % players == turn)
                .mapToObj(servers::get)
                .toList();
        threads.add(Background.run("player-" + player, () -> play(own, steps, witness)));
      }
      for (Background<?> thread : threads) {
        thread.await();
      }
    } finally {
      threads.forEach(Background::close);
    }
  }

  /** Stops a server's agent for good. Any thread may call. */
  public void kill(int source) {
    servers.stream().filter(server -> server.index == source).forEach(SimulatedServer::stop);
  }

  /** Gives each server's present agent one more input, and returns those inputs. */
  public <T> List<T> addInputs(BiFunction<SeriesStore, Integer, T> input) {
    return servers.stream().map(server -> input.apply(server.store(), server.index)).toList();
  }

  /** Returns what the agents of the servers that have changes did. */
  public List<AgentRow> runs() {
    return servers.stream().flatMap(server -> server.runs().stream()).toList();
  }

  /** How many datagrams the agents have sent, lost ones included. Any thread may ask. */
  public long sent() {
    return loops.stream().mapToLong(AgentLoop::sent).sum() + joins.requests();
  }

  public long bytesSent() {
    return loops.stream().mapToLong(AgentLoop::bytesSent).sum();
  }

  @Override
  public void close() {
    joins.close();
    loops.forEach(AgentLoop::close);
  }

  /** Players that are behind never sleep, and must leave cores for the processes beside them. */
  private static int fairShareOfCores(Shard shard) {
    return Math.max(
        FEWEST_CORES, Runtime.getRuntime().availableProcessors() * 3 / 4 / shard.count());
  }

  private void play(List<SimulatedServer> inPhaseOrder, int steps, Witness witness)
      throws InterruptedException {
    for (int step = 0; step < steps; step++) {
      if (stepsWithRestarts.contains(step)) {
        Timeline.sleepUntil(timeline.stepAtUs(step));
        for (SimulatedServer server : inPhaseOrder) {
          server.restartIfDue(step);
        }
      }
      for (SimulatedServer server : inPhaseOrder) {
        server.prepare();
        long dueUs = timeline.stepAtUs(step) + server.phaseUs;
        Timeline.sleepUntil(dueUs);
        server.change(step);
        long beforeUs = Timeline.nowUs() - timeline.startUs();
        server.take(step, dueUs);
        witness.handedOver(step, server.index, beforeUs, Timeline.nowUs() - timeline.startUs());
      }
    }
  }

  private void addServers(Options options) throws IOException {
    List<Fault> faults = workload.faults();
    List<BitSet> struck = faults.stream().map(f -> workload.fleet().select(f.sources())).toList();
    Optional<Exporters> exporters = workload.exporters();
    int[] held = options.shard().sources(workload.fleet());
    for (int zone = 0; zone < options.relays().zones().size(); zone++) {

      Supplier<KeyRing> zoneKeys = options.secrets().ofZone(options.relays().zones().get(zone));
      AgentConfigs configs = new AgentConfigs(workload, options, zone, zoneKeys);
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
        servers.add(
            new SimulatedServer(
                source,
                configs,
                new SourceFaults(own, timeline),
                loops.get(servers.size() % loops.size()),
                joins,
                exporters.map(all -> input(all, source))));
      }
    }
  }

  private ExporterInput input(Exporters exporters, int source) {
    return new ExporterInput(
        exporters.create(source),
        workload.outline(),
        source,
        set -> sharedLabels.computeIfAbsent(set.index(), first -> Labels.of(set.labels())));
  }
}
