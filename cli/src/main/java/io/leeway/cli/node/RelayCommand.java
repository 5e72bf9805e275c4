package io.leeway.cli.node;

import io.leeway.cli.Exit;
import io.leeway.network.Addresses;
import io.leeway.network.EventLoops;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    description = "Run one of a zone's two relays, which merge its agents' reports.")
public final class RelayCommand implements Callable<Integer> {
  @Option(
      names = "--zone",
      required = true,
      paramLabel = "NAME",
      description = "The zone: a site, or several small ones. Both of its relays give this name.")
  String zone;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description = "This relay's name in logs. Default: its address.")
  @Nullable String id;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the zone's agents send, over UDP.")
  InetSocketAddress listen;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where coordinators listen. Any one that is running will name the others.")
  List<String> coordinators;

  @Option(
      names = "--clock-error",
      paramLabel = "DURATION|chrony",
      description =
          "How far this host's clock can be from true time: a promise such as 1ms, or chrony to read"
              + " it from chronyd. Without it the time is taken from the coordinator, to within a"
              + " round trip.")
  ClockError clockError = ClockError.UNKNOWN;

  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;
  @Mixin TrafficOption traffic;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RelayConfig config =
        new RelayConfig(
            zone,
            Objects.requireNonNullElse(id, Addresses.format(listen)),
            coordinators,
            clockError);
    Credentials credentials = security.credentials(Role.RELAY, List.of(listen));
    try (EventLoops loops = new EventLoops("relay", 1);
        RelayHost relay = RelayHost.start(config, listen, credentials, loops, traffic.open())) {
      LoggerFactory.getLogger(RelayCommand.class)
          .info("Zone {}: agents on udp://{}", zone, Addresses.format(relay.address()));
      // A relay has nothing to save, so it simply runs until the process is ended.
      Thread.sleep(Long.MAX_VALUE);
    }
    return Exit.OK.code();
  }
}
