package io.leeway.server;

import static io.leeway.server.Cluster.ANY_PORT;
import static io.leeway.server.Cluster.LOAD;

import io.leeway.agent.AgentLoop;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.client.LeewayClient;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Identity.Pin;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.server.alerting.AlertingOptions;
import io.leeway.server.timeline.Timeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A catalog, a coordinator and the relay of one zone, each with its own part of a key folder. */
final class SecureCluster implements AutoCloseable {
  static final String ZONE = "ams";

  /** The catalog members in one process share their credentials, so these clusters take turns. */
  static final String LOCK = "secure catalog";

  private static final Duration PATIENCE = Duration.ofSeconds(40);

  final KeyFolder keys;
  final Authority authority;
  final CatalogMember catalog;
  final CoordinatorHost coordinator;
  final EventLoops relayLoops = new EventLoops("relay", 1);
  final RelayHost relay;
  final AgentLoop agents;
  final LeewayClient admin;
  private final String members;
  private final AlertingOptions alerting;
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  SecureCluster(Path dir) throws IOException {
    this(dir, AlertingOptions.NONE);
  }

  SecureCluster(Path dir, AlertingOptions alerting) throws IOException {
    keys = new KeyFolder(dir.resolve("keys"));
    authority = Authority.initialise(keys, List.of("127.0.0.1"));
    authority.issueRelay(ZONE, List.of(new Pin("site", ZONE)));
    MemberConfig catalog =
        new MemberConfig(
            1,
            List.of(Cluster.freePorts(MemberConfig.PORTS)),
            dir.resolve("catalog"),
            true,
            Credentials.open(keys.catalog(), Role.CATALOG));
    this.catalog = own(CatalogMember.start(catalog));
    members = catalog.connectString();
    this.alerting = alerting;
    coordinator = startCoordinator("c1", null);
    own(relayLoops);
    relay = relay("a");
    agents = own(new AgentLoop(ANY_PORT, "agents"));
    admin = client(Files.readString(keys.adminToken()));
    admin.putMetric(LOAD);
  }

  CoordinatorHost startCoordinator(String id, @Nullable Path stateDir) throws IOException {
    CoordinatorOptions options =
        new CoordinatorOptions(
            id,
            ANY_PORT,
            null,
            ANY_PORT,
            members,
            false,
            ClockError.declared(Duration.ofMillis(1)),
            Duration.ofMillis(50),
            Allocator.PRICED,
            Answering.SHARE,
            alerting,
            stateDir,
            Timeline.DEFAULT_MAX_BYTES,
            Credentials.open(keys.coordinator(), Role.COORDINATOR));
    return own(
        CoordinatorHost.start(
            options, own(new EventLoops("coordinator", 1)), TrafficMeter.inMemory()));
  }

  RelayHost relay(String id) throws IOException {
    return relay(id, keys.relay(ZONE));
  }

  RelayHost relay(String id, Path folder) throws IOException {
    return relay(ZONE, id, folder);
  }

  RelayHost relay(String zone, String id, Path folder) throws IOException {
    RelayConfig config =
        new RelayConfig(zone, id, List.of(coordinator.address()), ClockError.UNKNOWN);
    Credentials credentials = Credentials.open(folder, Role.RELAY);
    return own(RelayHost.start(config, ANY_PORT, credentials, relayLoops, TrafficMeter.inMemory()));
  }

  SourceConfig.Builder config(String id, InetSocketAddress via) throws IOException {
    return SourceConfig.builder(id)
        .keyFile(authority.issueSource(ZONE, id))
        .label("site", ZONE)
        .label("id", id)
        .relay(via)
        .gauges(LOAD.name());
  }

  Source start(SourceConfig.Builder config, double load) {
    Source source = agents.add(config.build(), Clock.SYSTEM, datagram -> true);
    source.gauge(LOAD.name()).set(load);
    return source;
  }

  LeewayClient client(String token) throws IOException {
    return own(
        LeewayClient.builder(List.of(coordinator.httpAddress()))
            .authority(keys.authorityCertificate())
            .token(token)
            .timeout(PATIENCE)
            .build());
  }

  <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    while (!parts.isEmpty()) {
      parts.pop().close();
    }
  }
}
