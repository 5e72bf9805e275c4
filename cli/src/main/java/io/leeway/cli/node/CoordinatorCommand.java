package io.leeway.cli.node;

import io.leeway.cli.Exit;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.server.CoordinatorHost;
import io.leeway.server.CoordinatorOptions;
import io.leeway.server.CoordinatorOptions.BuiltInRelay;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Run a coordinator, which computes the answers and serves the HTTP API.")
public final class CoordinatorCommand implements Callable<Integer> {
  @Option(
      names = "--id",
      required = true,
      paramLabel = "NAME",
      description = "This coordinator's name: its own, and the same after a restart.")
  String id;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where relays and other coordinators connect.")
  InetSocketAddress listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that they are told, if it is not the one of --listen.")
  @Nullable String advertise;

  @Option(
      names = "--http",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where clients connect.")
  InetSocketAddress http;

  @Option(
      names = "--catalog",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The members of the catalog, or of your own ZooKeeper and then its /chroot.")
  String catalog;

  @Option(
      names = "--external-zookeeper",
      description =
          "Do not use --credentials for --catalog, but ZooKeeper's own system properties.")
  boolean externalZooKeeper;

  @Option(
      names = "--clock-error",
      defaultValue = "1ms",
      paramLabel = "DURATION",
      description =
          "A promise of how far this host's clock can be from true time. Default:"
              + " ${DEFAULT-VALUE}.")
  Duration clockError;

  @Option(
      names = "--spread",
      defaultValue = "50ms",
      paramLabel = "DURATION",
      description =
          "Over how long after each beat the sources report, up to 350ms. Longer makes answers"
              + " older, and eases the burst for relays that are short of processors. Give every coordinator the same. Default: ${DEFAULT-VALUE}.")
  Duration spread;

  @Option(
      names = "--allocator",
      defaultValue = "pooled",
      paramLabel = "NAME",
      description =
          "How a sum's width is shared out: pooled, priced, uniform or olston. Default: ${DEFAULT-VALUE}.")
  Allocator allocator;

  @Option(
      names = "--relay-listen",
      paramLabel = "HOST:PORT",
      description = "Run a relay too, for agents that send here over UDP.")
  @Nullable InetSocketAddress relayListen;

  @Option(
      names = "--relay-zone",
      defaultValue = "default",
      paramLabel = "NAME",
      description = "The zone of that relay. Default: ${DEFAULT-VALUE}.")
  String relayZone;

  @Option(
      names = "--relay-credentials",
      paramLabel = "DIR",
      description = "The folder that 'leeway keys zone' made for that zone.")
  @Nullable Path relayCredentials;

  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;
  @Mixin TrafficOption traffic;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Credentials credentials =
        security.credentials(
            Role.COORDINATOR,
            Stream.of(listen, http, relayListen).filter(Objects::nonNull).toList());
    CoordinatorOptions options =
        new CoordinatorOptions(
            id,
            listen,
            advertise,
            http,
            catalog,
            externalZooKeeper,
            clockError,
            spread,
            allocator,
            relay(),
            credentials);
    try (CoordinatorHost host = CoordinatorHost.start(options, traffic.open())) {
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .info("{}: clients on {}, relays on {}", id, host.httpAddress(), host.address());
      // A coordinator has nothing to save, so it simply runs until the process is ended.
      Thread.sleep(Long.MAX_VALUE);
    }
    return Exit.OK.code();
  }

  private @Nullable BuiltInRelay relay() throws IOException {
    if (relayListen == null) {
      return null;
    }
    Credentials credentials =
        relayCredentials == null ? null : Credentials.open(relayCredentials, Role.RELAY);
    return new BuiltInRelay(relayZone, relayListen, credentials);
  }
}
