package io.leeway.cli;

import io.leeway.core.allocation.Allocator;
import io.leeway.server.CoordinatorHost;
import io.leeway.server.CoordinatorOptions;
import io.leeway.server.CoordinatorOptions.BuiltInRelay;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Run a coordinator, which computes the answers and serves the HTTP API.")
final class CoordinatorCommand implements Callable<Integer> {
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
      description = "The members of the catalog, or of your own ZooKeeper ensemble.")
  String catalog;

  @Option(
      names = "--clock-error",
      defaultValue = "1ms",
      paramLabel = "TIME",
      description =
          "A promise of how far this host's clock can be from true time. Default:"
              + " ${DEFAULT-VALUE}.")
  Duration clockError;

  @Option(
      names = "--allocator",
      defaultValue = "pooled",
      paramLabel = "NAME",
      description = "How a sum's width is shared out: pooled (default), priced, uniform or olston.")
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

  @Mixin TrafficOption traffic;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BuiltInRelay relay = relayListen == null ? null : new BuiltInRelay(relayZone, relayListen);
    CoordinatorOptions options =
        new CoordinatorOptions(id, listen, advertise, http, catalog, clockError, allocator, relay);
    try (CoordinatorHost host = CoordinatorHost.start(options, traffic.open())) {
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .info("{}: clients on {}, relays on {}", id, host.httpAddress(), host.address());
      // A coordinator has nothing to save, so it simply runs until the process is ended.
      Thread.sleep(Long.MAX_VALUE);
    }
    return Exit.OK.code();
  }
}
