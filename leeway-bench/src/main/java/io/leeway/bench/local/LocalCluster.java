package io.leeway.bench.local;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.Timeline;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.security.authority.KeyFolder;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A catalog, coordinators and relays for one workload's fleet, each in processes of their own. */
public final class LocalCluster {
  /** What a catalog member logs once it serves. */
  static final String MEMBER_READY = "is up to date";

  private static final int PORTS_PER_CATALOG_MEMBER = 4;
  private static final int CATALOG_HEAP_MEGABYTES = 512;
  private static final long STARTUP_US = 90_000_000;
  private static final long POLL_US = 100_000;

  /**
   * The cluster's make-up.
   *
   * @param coordinatorHeapMegabytes if empty, it follows from the workload
   * @param firstHttpPort the coordinators' ports count up from it; if empty, any free ones do
   * @param zoneSize sites with fewer sources share a zone
   */
  public record Shape(
      int catalogMembers,
      int coordinators,
      OptionalInt coordinatorHeapMegabytes,
      OptionalInt firstHttpPort,
      Optional<String> allocator,
      Duration clockError,
      int zoneSize) {

    public Shape {
      if (catalogMembers < 1 || coordinators < 1) {
        throw new IllegalArgumentException("a cluster needs a catalog member and a coordinator");
      }
    }
  }

  final List<Child> catalog = new ArrayList<>();
  final List<Child> coordinators = new ArrayList<>();
  final List<Child> relayHosts = new ArrayList<>();

  private final Shape shape;
  private final Secrets secrets;
  private final Sizing sizing;
  private final Launcher launcher;
  private final Path data;
  private final int coordinatorHeapMegabytes;
  private final List<InetSocketAddress> catalogAddresses;
  private final List<InetSocketAddress> coordinatorAddresses;
  private final List<InetSocketAddress> httpAddresses;
  private final RelayLayout relays;
  private final List<Path> trafficFiles = new ArrayList<>();

  /** Chooses the ports and makes the keys, and starts nothing yet. */
  public LocalCluster(
      Shape shape, Secrets secrets, Workload workload, Sizing sizing, Launcher launcher, Path data)
      throws IOException {
    this.shape = shape;
    this.secrets = secrets;
    this.sizing = sizing;
    this.launcher = launcher;
    this.data = Files.createDirectories(data);
    this.coordinatorHeapMegabytes =
        shape
            .coordinatorHeapMegabytes()
            .orElse(
                sizing.coordinatorHeapMegabytes(
                    shape.coordinators(), workload.clientByQuery().size()));
    Ports ports = new Ports();
    httpAddresses =
        shape.firstHttpPort().isPresent()
            ? Ports.exactly(shape.firstHttpPort().getAsInt(), shape.coordinators())
            : ports.blocks(shape.coordinators(), 1);
    catalogAddresses = ports.blocks(shape.catalogMembers(), PORTS_PER_CATALOG_MEMBER);
    coordinatorAddresses = ports.blocks(shape.coordinators(), 1);
    List<Zone> zones = Zone.group(workload.fleet(), shape.zoneSize());
    int hosts = sizing.relayProcesses();
    relays = new RelayLayout(zones, ports.blocks(hosts, RelayLayout.portsPerHost(zones, hosts)));
    secrets.issue(
        httpAddresses.stream().map(InetSocketAddress::getHostString).distinct().toList(), zones);
  }

  /** Starts the catalog and the coordinators, and does not wait for them. */
  public void startCore() throws IOException {
    for (int member = 0; member < shape.catalogMembers(); member++) {
      catalog.add(startCatalogMember(member));
    }
    for (int index = 0; index < shape.coordinators(); index++) {
      coordinators.add(startCoordinator(index));
    }
  }

  public void startRelays(Path workloadFolder) throws IOException {
    for (int host = 0; host < relays.hosts().size(); host++) {
      relayHosts.add(startRelayHost(host, workloadFolder));
    }
  }

  /** Returns when every member of the catalog has said that it serves. */
  public void awaitCatalog() throws IOException, InterruptedException {
    long deadlineUs = Timeline.nowUs() + STARTUP_US;
    for (Child member : catalog) {
      while (member.linesLoggedWith(MEMBER_READY) == 0) {
        launcher.check();
        if (Timeline.nowUs() > deadlineUs) {
          throw new IOException(member.name() + " did not start: see its log");
        }
        Timeline.sleepUntil(Timeline.nowUs() + POLL_US);
      }
    }
  }

  /** Returns when every coordinator has said that it is healthy. */
  public void awaitHealthy() throws IOException, InterruptedException {
    long deadlineUs = Timeline.nowUs() + STARTUP_US;
    for (URI coordinator : urls()) {
      awaitHealthy(coordinator, deadlineUs);
    }
  }

  public List<URI> urls() {
    return httpAddresses.stream()
        .map(
            address ->
                URI.create(secrets.scheme() + address.getHostString() + ":" + address.getPort()))
        .toList();
  }

  /** Those of the coordinators that are neither killed nor paused. */
  List<URI> standingUrls() {
    return IntStream.range(0, coordinators.size())
        .filter(index -> !coordinators.get(index).isStruck())
        .mapToObj(urls()::get)
        .toList();
  }

  public List<Child> coordinators() {
    return List.copyOf(coordinators);
  }

  public Secrets secrets() {
    return secrets;
  }

  public RelayLayout relays() {
    return relays;
  }

  public List<Path> trafficFiles() {
    return List.copyOf(trafficFiles);
  }

  /** Where a child keeps its data, if it has any. */
  Path diskOf(String name) {
    return data.resolve(name);
  }

  private Child startCatalogMember(int member) throws IOException {
    String name = "catalog-" + (member + 1);
    Arguments arguments =
        new Arguments("catalog")
            .with("--id", member + 1)
            .with("--members", catalogAddresses)
            .with("--data", diskOf(name))
            .with("--credentials", secrets.folder().map(KeyFolder::catalog))
            .atFirst("--bootstrap");
    return launcher.start(Duty.CATALOG, name, CATALOG_HEAP_MEGABYTES, arguments);
  }

  private Child startCoordinator(int index) throws IOException {
    String name = "c" + (index + 1);
    Arguments arguments =
        new Arguments("coordinator")
            .with("--id", name)
            .with("--listen", coordinatorAddresses.get(index))
            .with("--http", httpAddresses.get(index))
            .with("--spread", sizing.spread())
            .with("--catalog", catalogAddresses)
            .with("--credentials", secrets.folder().map(KeyFolder::coordinator))
            .with("--clock-error", shape.clockError())
            .with("--allocator", shape.allocator())
            .with("--traffic-file", newTrafficFile(name));
    return launcher.start(Duty.COORDINATORS, name, coordinatorHeapMegabytes, arguments);
  }

  private Child startRelayHost(int host, Path workloadFolder) throws IOException {
    String name = "relays-" + host;
    Arguments arguments =
        new Arguments("bench", "relays")
            .with("--workload", workloadFolder)
            .with("--zone-size", shape.zoneSize())
            .with("--relays", relays.hosts())
            .with("--index", host)
            .with("--keys", secrets.folder().map(KeyFolder::root))
            .with("--threads", sizing.threadsPerRelayProcess())
            .with("--coordinators", coordinatorAddresses)
            .with("--clock-error", shape.clockError())
            .with("--traffic-file", newTrafficFile(name));
    int held = relays.seatsOfHost(host).stream().mapToInt(s -> s.zone().sources().size()).sum();
    return launcher.start(Duty.RELAYS, name, sizing.heapMegabytes(held), arguments);
  }

  private Path newTrafficFile(String name) {
    Path file = data.resolve(name + ".traffic");
    trafficFiles.add(file);
    return file;
  }

  private void awaitHealthy(URI coordinator, long deadlineUs)
      throws IOException, InterruptedException {
    String problem = "it was not asked";
    try (LeewayClient client =
        secrets.client(List.of(coordinator)).timeout(Duration.ofSeconds(1)).build()) {
      while (Timeline.nowUs() < deadlineUs) {
        launcher.check();
        try {
          ClusterStatus status = client.status();
          if (status.healthy()) {
            return;
          }
          problem = String.valueOf(status.problem());
        } catch (LeewayException e) {
          problem = String.valueOf(e.getMessage());
        }
        Timeline.sleepUntil(Timeline.nowUs() + POLL_US);
      }
    }
    throw new IOException("the coordinator at " + coordinator + " did not start: " + problem);
  }
}
