package io.leeway.server;

import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.client.LeewayClient;
import io.leeway.client.Metric;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.server.alerting.AlertingOptions;
import io.leeway.server.timeline.Timeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A real catalog of one member, and whatever a test adds to it, all in this process. */
final class Cluster implements AutoCloseable {
  static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);
  static final Metric LOAD = new Metric("load", "", 0, 1_000, 0.5);
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  final TrafficMeter meter = TrafficMeter.inMemory();
  final CatalogMember catalog;
  final MemberConfig catalogConfig;
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final AlertingOptions alerting;

  Cluster(Path dir) throws IOException {
    this(dir, AlertingOptions.NONE);
  }

  Cluster(Path dir, AlertingOptions alerting) throws IOException {
    this.alerting = alerting;
    catalogConfig = new MemberConfig(1, List.of(freePorts(MemberConfig.PORTS)), dir, true);
    catalog = own(CatalogMember.start(catalogConfig));
  }

  CoordinatorHost coordinator(String id) throws IOException {
    return coordinator(id, ANY_PORT);
  }

  /** One that uses a catalog of the test's own. */
  CoordinatorHost coordinator(String id, String members) throws IOException {
    return start(options(id, ANY_PORT, members));
  }

  CoordinatorHost coordinator(String id, InetSocketAddress http) throws IOException {
    return start(options(id, http, catalogConfig.connectString()));
  }

  /** One at a given address, which has an empty state_dir at each start. */
  CoordinatorHost forgetfulCoordinator(InetSocketAddress listen) throws IOException {
    Path empty = Files.createTempDirectory(catalogConfig.dataDir().getParent(), "state");
    return start(options("c1", listen, ANY_PORT, catalogConfig.connectString(), empty));
  }

  /** One whose thread the test can hold up. */
  CoordinatorHost coordinator(String id, EventLoops loops) throws IOException {
    return own(
        CoordinatorHost.start(options(id, ANY_PORT, catalogConfig.connectString()), loops, meter));
  }

  private CoordinatorHost start(CoordinatorOptions options) throws IOException {
    return own(CoordinatorHost.start(options, own(new EventLoops("coordinator", 1)), meter));
  }

  Path stateDir(String coordinator) {
    return catalogConfig.dataDir().resolve("state-" + coordinator);
  }

  CoordinatorOptions options(String id) {
    return options(id, ANY_PORT, catalogConfig.connectString());
  }

  private CoordinatorOptions options(String id, InetSocketAddress http, String members) {
    return options(id, ANY_PORT, http, members, stateDir(id));
  }

  private CoordinatorOptions options(
      String id, InetSocketAddress listen, InetSocketAddress http, String members, Path stateDir) {
    return new CoordinatorOptions(
        id,
        listen,
        null,
        http,
        members,
        false,
        ClockError.declared(Duration.ofMillis(1)),
        Duration.ofMillis(50),
        Allocator.PRICED,
        Answering.SHARE,
        alerting,
        stateDir,
        Timeline.DEFAULT_MAX_BYTES,
        null);
  }

  /** As {@code leeway coordinator --relay-listen} runs one. */
  RelayHost builtInRelay(String zone, CoordinatorHost host) throws IOException {
    RelayConfig config =
        new RelayConfig(zone, "r", List.of(host.address()), new ClockError.Declared(1_000));
    return own(
        RelayHost.startBuiltIn(config, ANY_PORT, null, own(new EventLoops("relay", 1)), meter));
  }

  RelayHost relay(String zone, CoordinatorHost first) throws IOException {
    return relay(zone, "r", first);
  }

  RelayHost relay(String zone, String id, CoordinatorHost first) throws IOException {
    RelayConfig config = new RelayConfig(zone, id, List.of(first.address()), ClockError.UNKNOWN);
    return own(RelayHost.start(config, ANY_PORT, null, own(new EventLoops("relay", 1)), meter));
  }

  Agent agent(String id, InetSocketAddress relay, double load) throws IOException {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", "ams").relay(relay);
    Agent agent = own(Agent.start(config.gauges(LOAD.name()).maxAge(Duration.ofHours(1)).build()));
    agent.gauge(LOAD.name()).set(load);
    return agent;
  }

  LeewayClient client(CoordinatorHost... hosts) {
    return own(
        LeewayClient.builder(Arrays.stream(hosts).map(CoordinatorHost::httpAddress).toList())
            .timeout(PATIENCE)
            .build());
  }

  /** Stops the catalog while a listed coordinator is down, so that the others cannot agree. */
  void closeCatalogWithACoordinatorDown(CoordinatorHost... running) throws Exception {
    String address = "127.0.0.1:" + freePorts(1).getPort();
    try (DirectWriter writer = new DirectWriter(this)) {
      writer.write(new Command.Announce("vanished", address, address), 1);
    }
    for (CoordinatorHost host : running) {
      await(
          () -> new Http(host.httpAddress()).get("/v1/status").text(),
          status -> status.contains("vanished"));
    }
    catalog.close();
  }

  /** Looks until it sees what is wanted, and returns that. */
  static <T> T await(Callable<T> look, Predicate<T> wanted) throws Exception {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    for (T seen = look.call(); ; seen = look.call()) {
      if (wanted.test(seen)) {
        return seen;
      }
      if (System.nanoTime() > deadlineNs) {
        throw new AssertionError("gave up waiting; last seen: " + seen);
      }
      Thread.sleep(50);
    }
  }

  /** The first of some consecutive ports, below those that go to outgoing connections. */
  static InetSocketAddress freePorts(int count) {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(10_000, 30_000);
      if (IntStream.range(first, first + count).allMatch(Cluster::isFree)) {
        return new InetSocketAddress("127.0.0.1", first);
      }
    }
  }

  @Override
  public void close() throws Exception {
    while (!parts.isEmpty()) {
      parts.pop().close();
    }
  }

  <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port)) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
