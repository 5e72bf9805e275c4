package io.leeway.cli.node;

import io.leeway.cli.Exit;
import io.leeway.cli.Leeway;
import io.leeway.network.Addresses;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "relay",
    description = "Run one of a zone's two relays, which merge its agents' reports.")
public final class RelayCommand implements Callable<Integer> {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  @Option(
      names = "--zone",
      required = true,
      paramLabel = "NAME",
      description = "The zone: a site, or several small ones. Both of its relays give this name.")
  String zone;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description =
          "This relay's name, which must differ from its partner's. Default: its address, with the"
              + " host's name in place of 0.0.0.0.")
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
          "How far this host's clock can be from true time: a promise such as 1ms, chrony or none."
              + " Default: none, with which the time is taken from the"
              + " coordinator, to within a round trip.")
  ClockError clockError = ClockError.UNKNOWN;

  // This lets Prometheus watch the relay itself, a gain that was not measured. It is off by default
  // because it asks for no token. Turn it on where only your monitoring can reach the port. No
  // journal entry weighs it; SECURITY.md has the risk.
  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "Serve the relay's own metrics here at /metrics, in plain HTTP and to anyone.")
  @Nullable InetSocketAddress metricsListen;

  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;
  @Mixin TrafficOption traffic;
  @Spec CommandSpec spec;

  private record Running(RunningRelay relay, @Nullable MetricsServer metrics) {
    void close() {
      if (metrics != null) {
        metrics.close();
      }
      relay.close();
    }
  }

  /** A relay has nothing to save, so it simply runs until the process is ended. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    SlewLimit.logAnyWarning();
    TrafficMeter meter = traffic.open();
    Path file = configFile.file;
    if (file == null) {
      starter(meter).start();
      Thread.sleep(Long.MAX_VALUE);
    } else {
      String[] args = spec.commandLine().getParseResult().originalArgs().toArray(String[]::new);
      new ConfigReloader<>(file, text -> parseAgain(args).starter(meter), Running::close).run();
    }
    return Exit.OK.code();
  }

  /** This reads the config file again, and the command line still wins over it. */
  private static RelayCommand parseAgain(String[] args) {
    try {
      return Leeway.commandLineFor(args)
          .parseArgs(args)
          .subcommand()
          .commandSpec()
          .commandLine()
          .getCommand();
    } catch (ParameterException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Two relays with one id would replace each other's links, and every host has 0.0.0.0. */
  String id() {
    if (id != null) {
      return id;
    } else if (listen.isUnresolved() || !listen.getAddress().isAnyLocalAddress()) {
      return Addresses.format(listen);
    }
    try {
      // The JDK's way of asking fails for a name that is not in the DNS.
      return Files.readString(HOST_NAME).strip() + ":" + listen.getPort();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot find this host's name: give --id", e);
    }
  }

  private ConfigReloader.Starter<Running> starter(TrafficMeter meter) throws IOException {
    RelayConfig config = new RelayConfig(zone, id(), coordinators, clockError);
    Credentials credentials = security.credentials(Role.RELAY, List.of(listen));
    RelayHost.check(config, credentials);
    return () -> {
      RunningRelay relay = RunningRelay.start(config, listen, credentials, meter);
      try {
        MetricsServer metrics =
            metricsListen == null ? null : new MetricsServer(metricsListen, relay::writeMetrics);
        LoggerFactory.getLogger(RelayCommand.class)
            .info("Zone {}: agents on udp://{}", zone, Addresses.format(relay.host().address()));
        return new Running(relay, metrics);
      } catch (IOException e) {
        relay.close();
        throw e;
      }
    };
  }
}
