package io.leeway.bench.local;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.network.Router;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.workload.Fault;
import io.leeway.workload.Zone;
import io.leeway.workload.files.Folders;
import io.leeway.workload.record.FaultRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries out a workload's faults that strike processes, with real signals, or regions. */
public final class ProcessFaults implements AutoCloseable {
  /** The cluster is asked who holds most sources this long before the fault is due. */
  private static final long AIM_US = 300_000;

  private final LocalCluster cluster;

  private final Timeline timeline;
  private final List<Background<FaultRow>> blows;

  /** A process, and the zones that depend on it. */
  private record Victim(Child child, List<Zone> zones) {
    List<Integer> sources() {
      return zones.stream().flatMap(zone -> zone.sources().stream()).toList();
    }
  }

  /** Starts to wait for the faults' times. */
  public ProcessFaults(LocalCluster cluster, Timeline timeline, List<Fault> faults) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.blows =
        IntStream.range(0, faults.size())
            .filter(line -> !faults.get(line).kind().strikesSources())
            .mapToObj(
                line -> Background.start("fault " + line, () -> carryOut(line, faults.get(line))))
            .toList();
  }

  /** Waits until every fault is over, and says when each really began and ended. */
  public List<FaultRow> await() throws IOException, InterruptedException {
    List<FaultRow> rows = new ArrayList<>();
    for (Background<FaultRow> blow : blows) {
      rows.add(blow.await());
    }
    return rows;
  }

  @Override
  public void close() {
    blows.forEach(Background::close);
  }

  private FaultRow carryOut(int line, Fault fault) throws IOException, InterruptedException {
    return fault.kind().strikesProcess() ? strikeProcess(line, fault) : cutRegions(line, fault);
  }

  /** No packet passes during the whole of the recorded span. */
  private FaultRow cutRegions(int line, Fault fault) throws IOException, InterruptedException {
    Router router = cluster.placement().router().orElseThrow();
    Timeline.sleepUntil(timeline.stepAtUs(fault.step()) - AIM_US);
    Optional<String> leader = cluster.regionOfCatalogLeader();
    Timeline.sleepUntil(timeline.stepAtUs(fault.step()));
    for (String region : fault.regions()) {
      router.cut(region);
    }
    long startUs = Timeline.nowUs();
    Timeline.sleepUntil(Math.min(timeline.stepAtUs(fault.endStep()), timeline.endUs()));
    long endUs = Timeline.nowUs();
    for (String region : fault.regions()) {
      router.heal(region);
    }
    return new FaultRow(line, startUs, endUs, null, leader.orElse(null));
  }

  private FaultRow strikeProcess(int line, Fault fault) throws IOException, InterruptedException {
    Timeline.sleepUntil(timeline.stepAtUs(fault.step()) - AIM_US);
    List<Victim> candidates = candidates(line, fault.kind());
    Timeline.sleepUntil(timeline.stepAtUs(fault.step()));
    boolean pauses =
        fault.kind() == Fault.Kind.PAUSE_COORDINATOR || fault.kind() == Fault.Kind.PAUSE_RELAY;
    Victim victim = strikeFirstStanding(candidates, pauses);
    long startUs = Timeline.nowUs();
    Timeline.sleepUntil(Math.min(timeline.stepAtUs(fault.endStep()), timeline.endUs()));
    if (pauses) {
      victim.child().resume();
    } else {
      if (fault.wipe()) {
        Folders.delete(cluster.diskOf(victim.child().name()));
      }
      victim.child().restart();
    }
    return new FaultRow(line, startUs, Timeline.nowUs(), victim.sources());
  }

  /** One at a time, so that two faults due together strike two processes. */
  private synchronized Victim strikeFirstStanding(List<Victim> candidates, boolean pauses)
      throws IOException {
    Victim victim =
        candidates.stream()
            .filter(candidate -> !candidate.child().isStruck())
            .findFirst()
            .orElseThrow(() -> new IOException("every process of its kind is down already"));
    if (pauses) {
      victim.child().pause();
    } else {
      victim.child().kill();
    }
    return victim;
  }

  /**
   * In order of preference. Relay processes and catalog members take turns, by the fault's line.
   */
  private List<Victim> candidates(int line, Fault.Kind kind) {
    return switch (kind) {
      case KILL_RELAY, PAUSE_RELAY -> turns(line, cluster.relayHosts).map(this::relayHost).toList();
      case KILL_CATALOG ->
          turns(line, cluster.catalog)
              .map(member -> new Victim(cluster.catalog.get(member), cluster.relays().zones()))
              .toList();
      default -> coordinatorsByLoad();
    };
  }

  private static Stream<Integer> turns(int line, List<Child> children) {
    return IntStream.range(line, line + children.size()).mapToObj(turn -> turn % children.size());
  }

  private Victim relayHost(int host) {
    return new Victim(
        cluster.relayHosts.get(host),
        cluster.seatsOfHost(host).stream().map(RelayLayout.Seat::zone).distinct().toList());
  }

  private List<Victim> coordinatorsByLoad() {
    List<ClusterStatus.Zone> zones;
    try (LeewayClient client = cluster.secrets().client(cluster.standingUrls()).build()) {
      zones = client.status().zones();
    }
    return cluster.coordinators.stream()
        .map(child -> new Victim(child, ownedBy(child, zones)))
        .sorted(Comparator.comparingInt(victim -> -victim.sources().size()))
        .toList();
  }

  private List<Zone> ownedBy(Child coordinator, List<ClusterStatus.Zone> zones) {
    Set<String> owned =
        zones.stream()
            .filter(zone -> coordinator.name().equals(zone.owner()))
            .map(ClusterStatus.Zone::name)
            .collect(Collectors.toSet());
    return cluster.relays().zones().stream().filter(zone -> owned.contains(zone.name())).toList();
  }
}
