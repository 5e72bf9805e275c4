package io.leeway.cli.node;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.cli.Exit;
import io.leeway.network.Addresses;
import io.leeway.network.EventLoops;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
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
      paramLabel = "DURATION",
      description =
          "A promise of how far this host's clock can be from true time, such as 1ms. Without it"
              + " the time is taken from the coordinator, to within a round trip.")
  @Nullable Duration clockError;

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
            clockError == null
                ? OptionalLong.empty()
                : OptionalLong.of(MICROSECONDS.convert(clockError)));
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
