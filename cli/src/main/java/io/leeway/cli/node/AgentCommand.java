package io.leeway.cli.node;

import io.leeway.agent.Agent;
import io.leeway.agent.JoinClient;
import io.leeway.agent.JoinClient.RelayReply;
import io.leeway.cli.Exit;
import io.leeway.cli.Table;
import io.leeway.daemon.Daemon;
import io.leeway.daemon.config.ConfigFile;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.daemon.input.Input;
import io.leeway.network.Addresses;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.join.Verdict;
import io.leeway.relay.RelayConfig;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "agent",
    description = "Report this server's numbers: from exporters, OTLP, StatsD, nginx or /proc.",
    footer = {
      "",
      "The least that a config can say (docs/agent.md has the rest):",
      "  relays = [\"127.0.0.1:7420\"]",
      "  [host]"
    })
public final class AgentCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "/etc/leeway/agent.toml",
      description = "A TOML file, which is read again when it changes. Default: ${DEFAULT-VALUE}.")
  Path file;

  @Option(
      names = "--check",
      description =
          "Check the file, read each page, ask each relay whether it accepts this server, and exit. This does not"
              + " disturb a running agent.")
  boolean check;

  private volatile @Nullable Daemon daemon;

  /** Returns the command that {@code leeway agent --config FILE} is. */
  public static AgentCommand runningFrom(Path file) {
    AgentCommand command = new AgentCommand();
    command.file = file;
    return command;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    DaemonConfig config = ConfigFile.read(file);
    config.source().checkSecurity();
    Optional<RelayConfig> relay = config.relay().map(own -> relayConfig(own, config));
    if (check) {
      describe(config);
      SlewLimit.warning()
          .ifPresent(warning -> spec.commandLine().getOut().printf("%nWarning: %s.%n", warning));
      boolean inputsAnswer = askInputs(config);
      Exit verdict = askRelays(config);
      return (verdict == Exit.OK && !inputsAnswer ? Exit.UNAVAILABLE : verdict).code();
    }
    RunningRelay ownRelay = relay.isPresent() ? startRelay(relay.get(), config) : null;
    // A daemon is not stopped for a reload, since it keeps all that the new config does not change.
    ConfigReloader<Daemon> reloader =
        new ConfigReloader<>(file, text -> starter(text, config), running -> {});
    Runtime.getRuntime().addShutdownHook(new Thread(() -> reloader.finish().close(), "stop"));
    if (config.metricsListen().isPresent()) {
      MetricsServer metrics =
          new MetricsServer(
              config.metricsListen().get(),
              page -> writeMetrics(page, reloader.running(), ownRelay));
      metrics.serveReadiness(this::isReady);
      LoggerFactory.getLogger(AgentCommand.class)
          .info("Metrics on http://{}/metrics", Addresses.format(metrics.address()));
    }
    SystemdNotifier.startIfWanted(this::isReady);
    reloader.run();
    return Exit.OK.code();
  }

  private boolean isReady() {
    return daemon != null && daemon.isReady();
  }

  static void writeMetrics(MetricsPage page, Daemon daemon, @Nullable RunningRelay relay) {
    Agent.Statistics agent = daemon.statistics();
    page.flag(
            "leeway_agent_connected",
            "1 if it is enrolled and a relay answers it.",
            agent.connected())
        .flags(
            "leeway_agent_input_up",
            "1 if an input's last sample was whole.",
            "input",
            daemon.workingInputs())
        .counter("leeway_agent_sent_datagrams_total", "Datagrams sent.", agent.sentDatagrams())
        .counter("leeway_agent_sent_bytes_total", "Bytes in those datagrams.", agent.sentBytes())
        .counter(
            "leeway_agent_refused_datagrams_total",
            "Datagrams that were malformed, forged or replayed.",
            agent.refusedDatagrams());
    if (relay != null) {
      relay.writeMetrics(page);
    }
  }

  private ConfigReloader.Starter<Daemon> starter(String text, DaemonConfig first)
      throws IOException {
    DaemonConfig next = ConfigFile.read(file, text);
    next.source().checkSecurity();
    if (!next.source().id().equals(first.source().id())
        || !next.metricsListen().equals(first.metricsListen())
        || !next.relay().equals(first.relay())) {
      throw new IllegalArgumentException(
          file + ": a change to id, metrics_listen or [relay] needs a restart");
    }
    // Read afresh, because a config's inputs can be opened only once.
    return () -> takeUp(ConfigFile.read(file, text));
  }

  private Daemon takeUp(DaemonConfig config) throws IOException {
    if (daemon == null) {
      daemon = Daemon.start(config);
    } else {
      daemon.reload(config);
    }
    return daemon;
  }

  /** Names each input that does not answer, and returns whether all do. */
  private boolean askInputs(DaemonConfig config) {
    PrintWriter out = spec.commandLine().getOut();
    boolean allAnswer = true;
    Daemon.shareMemoryAmong(config.inputs());
    for (Input input : config.inputs()) {
      try {
        input.check().forEach(remark -> out.printf("%nThe input %s: %s%n", input.name(), remark));
      } catch (IOException e) {
        allAnswer = false;
        out.printf("%nThe input %s does not answer: %s%n", input.name(), e.getMessage());
        if (input.hasSeries()) {
          out.println(
              "Until it does, all that it may have is unknown on this server: that is every metric"
                  + " that no other input gives, unless it is given a list such as metrics = [\"node_*\"].");
        }
      }
    }
    return allAnswer;
  }

  private Exit askRelays(DaemonConfig config) throws IOException {
    List<RelayReply> replies = JoinClient.ask(config.source(), Purpose.CHECK);
    PrintWriter out = spec.commandLine().getOut();
    out.println();
    replies.forEach(reply -> out.println("- " + reply));
    Verdict.Kind verdict = replies.get(0).outcome().verdict().kind();
    out.printf("%nVerdict: %s%n", verdict.name().toLowerCase(Locale.ROOT));
    return switch (verdict) {
      case ACCEPTED -> Exit.OK;
      case REFUSED -> Exit.DENIED;
      case UNAVAILABLE -> Exit.UNAVAILABLE;
    };
  }

  /** It has nothing to save, and must outlast the agent's retirement, so it is never closed. */
  private static RunningRelay startRelay(RelayConfig identity, DaemonConfig config)
      throws IOException {
    DaemonConfig.Relay relay = config.relay().orElseThrow();
    Credentials credentials = credentialsOf(relay, config.source().insecureNetwork());
    return RunningRelay.start(identity, relay.listen(), credentials, TrafficMeter.inMemory());
  }

  private static @Nullable Credentials credentialsOf(
      DaemonConfig.Relay relay, boolean insecureNetwork) throws IOException {
    if (relay.credentials().isPresent()) {
      return Credentials.open(relay.credentials().get(), Role.RELAY);
    }
    if (!insecureNetwork && !relay.listen().getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "[relay] listens beyond loopback: give it credentials (see 'leeway init'), or set allow_insecure_network = true");
    }
    return null;
  }

  private static RelayConfig relayConfig(DaemonConfig.Relay relay, DaemonConfig config) {
    return new RelayConfig(
        relay.zone(), config.source().id(), relay.coordinators(), config.source().clockError());
  }

  private void describe(DaemonConfig config) {
    Table table = new Table("METRIC", "INPUT", "LIMIT");
    for (Input input : config.inputs()) {
      if (input.hasSeries()) {
        table.row("(all its series)", input.name(), "-");
      }
      for (String metric : input.metrics()) {
        Double limit = config.source().limits().byMetric().get(metric);
        table.row(
            metric,
            input.name(),
            limit == null ? "-" : BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString());
      }
    }
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "%s is valid. %s %s will report:%n%n",
        file, config.source().id(), config.source().labels());
    out.println(table);
    out.printf("%nA gauge is cheaper to query once it is declared, with 'leeway metric add'.%n");
  }
}
