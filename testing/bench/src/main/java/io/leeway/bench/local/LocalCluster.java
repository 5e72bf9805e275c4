package io.leeway.bench.local;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.network.Host;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Settings;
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
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A catalog, coordinators and relays for one workload's fleet, each in processes of their own. */
public final class LocalCluster {
  /** What a catalog member logs once it serves. */
  static final String MEMBER_READY = "is up to date";

  private static final String MEMBER_LEADS = MEMBER_READY + ", and leading";

  /** This is the size of Kestrel's mean zone. */
  private static final int LONE_ZONE_SOURCES = 220;

  private static final long STARTUP_US = 90_000_000;
  private static final long POLL_US = 100_000;

  /**
   * The cluster's make-up.
   *
   * @param coordinatorHeapMegabytes if empty, it follows from the workload
   * @param firstHttpPort the coordinators' ports count up from it; if empty, any free ones do
   * @param zoneSize sites with fewer sources share a zone
   * @param hasLoneZone whether one zone has each of its relays in a process of its own
   */
  public record Shape(
      int catalogMembers,
      int coordinators,
      OptionalInt coordinatorHeapMegabytes,
      OptionalInt firstHttpPort,
      Optional<String> allocator,
      ClockErrors clockErrors,
      int zoneSize,
      boolean hasLoneZone) {

    public Shape {
      if (catalogMembers < 1 || coordinators < 1) {
        throw new IllegalArgumentException("a cluster needs a catalog member and a coordinator");
      }
    }
  }

  final List<Child> catalog = new ArrayList<>();
  final List<Child> coordinators = new ArrayList<>();
  final List<Child> relayHosts = new ArrayList<>();
  final List<Child> loneRelays = new ArrayList<>();

  private final Shape shape;
  private final Secrets secrets;
  private final Sizing sizing;
  private final Launcher launcher;
  private final Placement placement;
  private final Optional<Duration> spread;
  private final Path data;
  private final int coordinatorHeapMegabytes;
  private final Addresses addresses;
  private final List<Path> trafficFiles = new ArrayList<>();

  /** Chooses the ports and makes the keys, and starts nothing yet. */
  public LocalCluster(
      Shape shape,
      Secrets secrets,
      Workload workload,
      Sizing sizing,
      Launcher launcher,
      Placement placement,
      Path data)
      throws IOException {
    this.shape = shape;
    this.secrets = secrets;
    this.sizing = sizing;
    this.launcher = launcher;
    this.placement = placement;
    this.spread = workload.network().isPresent() ? Optional.empty() : Optional.of(sizing.spread());
    this.data = Files.createDirectories(data);
    this.coordinatorHeapMegabytes =
        shape
            .coordinatorHeapMegabytes()
            .orElse(
                sizing.coordinatorHeapMegabytes(
                    shape.coordinators(), workload.clientByQuery().size()));
    this.addresses = Addresses.choose(shape, workload, placement);
    for (int index = 0; index < shape.coordinators(); index++) {
      placement.expose(index, addresses.http().get(index).getPort());
    }
    secrets.issue(addresses.certifiedHosts(), workload.fleet(), relays().zones());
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
    for (int host = 0; host < relays().hosts().size(); host++) {
      relayHosts.add(startRelayHost(host, workloadFolder));
    }
    for (RelayLayout.Seat seat : loneSeats()) {
      loneRelays.add(startLoneRelay(seat));
    }
  }

  /** Returns the zone whose relays are each in a process of their own, if there is one. */
  public Optional<Zone> loneZone() {
    return loneSeats().stream().map(RelayLayout.Seat::zone).findFirst();
  }

  /** Returns the relays that share a process. */
  List<RelayLayout.Seat> seatsOfHost(int host) {
    List<RelayLayout.Seat> seats = new ArrayList<>(relays().seatsOfHost(host));
    seats.removeAll(loneSeats());
    return seats;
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

  /** Where this process reaches the coordinators. */
  public List<URI> urls() {
    return addresses.http().stream()
        .map(address -> url(Host.LOOPBACK.at(address.getPort())))
        .toList();
  }

  /** Where the other processes of the run reach them. */
  public List<URI> urlsForClients() {
    return addresses.http().stream().map(this::url).toList();
  }

  public int zoneSize() {
    return shape.zoneSize();
  }

  /** The options with which a process of agents or of relays finds its place. */
  public Arguments withLayout(Arguments arguments) {
    List<String> regions = placement.relayRegions();
    return arguments
        .with("--relays", relays().hosts())
        .with("--relay-regions", regions.isEmpty() ? Optional.empty() : Optional.of(regions))
        .with("--zone-size", shape.zoneSize())
        .withFleetClock(shape.clockErrors());
  }

  /** The region of the member that last said that it leads. A log's lines begin with the time. */
  Optional<String> regionOfCatalogLeader() throws IOException {
    TreeMap<String, Integer> claims = new TreeMap<>();
    for (int member = 0; member < catalog.size(); member++) {
      for (String line : catalog.get(member).logged(MEMBER_LEADS)) {
        claims.put(line, member);
      }
    }
    return Optional.ofNullable(claims.lastEntry())
        .flatMap(claim -> placement.regionOfCatalogMember(claim.getValue()));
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

  public Placement placement() {
    return placement;
  }

  public Secrets secrets() {
    return secrets;
  }

  public RelayLayout relays() {
    return addresses.relays();
  }

  public List<Path> trafficFiles() {
    return List.copyOf(trafficFiles);
  }

  /** Where a child keeps its data, if it has any. */
  Path diskOf(String name) {
    return data.resolve(name);
  }

  private URI url(InetSocketAddress address) {
    return URI.create(secrets.scheme() + address.getHostString() + ":" + address.getPort());
  }

  private Child startCatalogMember(int member) throws IOException {
    String name = "catalog-" + (member + 1);
    Arguments arguments =
        new Arguments("catalog")
            .with("--id", member + 1)
            .with("--members", addresses.catalog())
            .with("--data", diskOf(name))
            .with("--credentials", secrets.folder().map(KeyFolder::catalog))
            .atFirst("--bootstrap");
    return launcher.start(
        ProcessRole.CATALOG,
        name,
        placement.catalogMember(member),
        JvmOptions.CATALOG_HEAP_MEGABYTES,
        arguments);
  }

  private Child startCoordinator(int index) throws IOException {
    String name = "c" + (index + 1);
    Arguments arguments =
        new Arguments("coordinator")
            .with("--id", name)
            .with("--listen", addresses.coordinators().get(index))
            .with("--http", addresses.http().get(index))
            .with("--spread", spread)
            .with("--catalog", addresses.catalog())
            .with("--state-dir", diskOf(name))
            .with("--credentials", secrets.folder().map(KeyFolder::coordinator))
            .with("--clock-error", shape.clockErrors().coordinators())
            .with("--allocator", shape.allocator())
            .with("--traffic-file", newTrafficFile(name));
    return launcher.start(
        ProcessRole.COORDINATORS,
        name,
        placement.coordinator(index),
        coordinatorHeapMegabytes,
        arguments);
  }

  private Child startRelayHost(int host, Path workloadFolder) throws IOException {
    String name = "relays-" + host;
    Placement.Group group = placement.relayProcesses().get(host);
    Arguments arguments =
        withLayout(new Arguments("bench", "relays"))
            .with("--workload", workloadFolder)
            .with("--index", host)
            .with("--without-zone", loneZone().map(Zone::name))
            .with("--keys", secrets.folder().map(KeyFolder::root))
            .with("--threads", group.sizing().threadsPerRelayProcess())
            .with("--coordinators", addresses.coordinators())
            .with("--traffic-file", newTrafficFile(name));
    int held = seatsOfHost(host).stream().mapToInt(s -> s.zone().sources().size()).sum();
    return launcher.start(
        ProcessRole.RELAYS, name, group.host(), sizing.relayHeapMegabytes(held), arguments);
  }

  private List<RelayLayout.Seat> loneSeats() {
    return shape.hasLoneZone()
        ? relays().seatsOfZone(relays().zoneNearest(LONE_ZONE_SOURCES))
        : List.of();
  }

  private Child startLoneRelay(RelayLayout.Seat seat) throws IOException {
    String name = "lone-relay-" + loneRelays.size();
    Arguments arguments =
        new Arguments("relay")
            .with("--zone", seat.zone().name())
            .with("--id", seat.id())
            .with("--listen", seat.address())
            .with("--coordinators", addresses.coordinators())
            .with("--credentials", secrets.folder().map(keys -> keys.relay(seat.zone().name())))
            .with(
                "--clock-error",
                shape.clockErrors().relays().<Object>map(error -> error).orElse("none"))
            .with("--traffic-file", newTrafficFile(name));
    Host host = placement.relayProcesses().get(seat.host()).host();
    return launcher.start(
        ProcessRole.LONE_RELAYS, name, host, JvmOptions.RELAY_HEAP_MEGABYTES, arguments);
  }

  /** The coordinators must be healthy. */
  public void setEstimateBudget(double budget) {
    try (LeewayClient client = secrets.client(urls()).build()) {
      Settings settings = client.getSettings();
      client.putSettings(new Settings(settings.leaseMs(), settings.retireAfterMs(), budget));
    }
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
          if (status.ready()) {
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
