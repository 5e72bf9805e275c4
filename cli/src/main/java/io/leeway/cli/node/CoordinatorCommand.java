package io.leeway.cli.node;

import io.leeway.cli.LoopbackRule;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.daemon.Daemon;
import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.server.CoordinatorHost;
import io.leeway.server.CoordinatorOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  // This saves running catalog members of Leeway's own, a gain that was not measured. It is off by
  // default because a stock ZooKeeper can lose acknowledged writes to an old disk.
  // Turn it on only for an ensemble that is kept as docs/operating.md says. See
  // journal/catalog-old-disk.md and journal/bugs/bug-103-leader-serves-a-gap.md.
  @Option(
      names = "--external-zookeeper",
      description =
          "Do not use --credentials for --catalog, but ZooKeeper's own system properties.")
  boolean externalZooKeeper;

  @Option(
      names = "--clock-error",
      paramLabel = "DURATION|chrony",
      description =
          "How far this host's clock can be from true time: a promise, or chrony to read it from"
              + " chronyd. It is required unless every address is on loopback, where it is 1ms.")
  @Nullable ClockError givenClockError;

  @Option(
      names = "--spread",
      defaultValue = "50ms",
      paramLabel = "DURATION",
      description =
          "Over how long after each beat the sources report, up to 350ms. Longer makes answers"
              + " older, and eases the burst for relays that are short of processors. Give every coordinator the same. Default: ${DEFAULT-VALUE}.")
  Duration spread;

  // This saves a first read its round trip, which was not measured. It is off by default for its
  // traffic: when all of 16 coordinators answered everything, messages were 2.19% of streaming
  // against 1.27%. Turn it on at one whose clients read many queries, and each of them seldom. See
  // journal/sharing-the-queries.md.
  @Option(
      names = "--answer-all",
      description = "Answer every query even with over five coordinators or 500 queries.")
  boolean answerAll;

  // equal gains only a baseline that shows what reallocation saves. It is off by default because it
  // sends more: reports were 1.95% of streaming against 1.85% on kestrel, and 4.81% against 4.73%
  // on noisy. Turn it on only in a benchmark. See journal/cells.md.
  @Option(
      names = "--allocator",
      defaultValue = "priced",
      paramLabel = "NAME",
      description = "For benchmarks: equal gives every cell of a sum the same share of its width.")
  Allocator allocator;

  // This saves a relay's process, a gain that was not measured. It is off by default because a
  // relay belongs near its servers, and this one fails with its coordinator. Turn it on for a small
  // cluster at one site. See journal/what-a-release-contains.md.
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

  @Option(
      names = "--state-dir",
      defaultValue = "${env:STATE_DIRECTORY}",
      paramLabel = "DIR",
      description =
          "Where to keep the history of answers, to remember how far the catalog has been read, so"
              + " as to notice old disks, and to save a backup if it loses writes. Default: the one that systemd gives, or else"
              + " leeway/coordinator-NAME in $XDG_STATE_HOME or ~/.local/state.")
  @Nullable Path stateDir;

  @Option(
      names = "--history-size",
      defaultValue = "16GiB",
      paramLabel = "SIZE",
      description =
          "The most that the history of answers may take in that folder, in MiB or GiB. Default:"
              + " ${DEFAULT-VALUE}.")
  String historySize;

  @Mixin AlertingFlags alerting;
  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;
  @Mixin TrafficOption traffic;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<InetSocketAddress> addresses =
        Stream.of(listen, http, relayListen).filter(Objects::nonNull).toList();
    Credentials credentials = security.credentials(Role.COORDINATOR, addresses);
    ClockError clockError = givenClockError == null ? clockErrorOn(addresses) : givenClockError;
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
            answerAll ? Answering.ALL : Answering.SHARE,
            alerting.toOptions(),
            stateDir == null ? makeUsersStateDir() : stateDir,
            historyBytes(),
            credentials);
    Credentials forRelay = openRelayCredentials(credentials);
    SlewLimit.logAnyWarning();
    TrafficMeter meter = traffic.open();
    // The built-in relay gets the second loop, so that neither waits for the other.
    try (EventLoops loops = new EventLoops("coordinator", relayListen == null ? 1 : 2);
        CoordinatorHost host = CoordinatorHost.start(options, loops, meter)) {
      if (relayListen != null) {
        RelayConfig relay = new RelayConfig(relayZone, id, List.of(host.address()), clockError);
        RelayHost.startBuiltIn(relay, relayListen, forRelay, loops, meter);
      }
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .info("{}: clients on {}, relays on {}", id, host.httpAddress(), host.address());
      // Neither has anything to save, so they run until the process is ended or the host fails.
      throw new IOException(host.failure().get());
    }
  }

  private long historyBytes() {
    Matcher size = Pattern.compile("([1-9]\\d{0,6}) ?([MG])iB").matcher(historySize);
    if (!size.matches()) {
      throw new IllegalArgumentException(
          "give --history-size as a whole number of MiB or GiB, such as 16GiB");
    }
    return Long.parseLong(size.group(1)) << (size.group(2).equals("M") ? 20 : 30);
  }

  /** Processes on one host share its clock. Of a clock on a network, nothing can be assumed. */
  private static ClockError clockErrorOn(List<InetSocketAddress> addresses) {
    if (!addresses.stream().allMatch(LoopbackRule::isLoopback)) {
      throw new IllegalArgumentException(
          "a coordinator on a network must know how wrong its clock may be. Run chronyd and set"
              + " clock_error = \"chrony\" (--clock-error chrony), or give a duration that the"
              + " clock is sure to keep, such as 1ms");
    }
    return Notation.clockError("1ms");
  }

  /** Null if the user has no home to write in, which must not keep a coordinator from starting. */
  private @Nullable Path makeUsersStateDir() {
    Path folder =
        Daemon.usersStateFolder()
            .resolve("coordinator-" + URLEncoder.encode(id, StandardCharsets.UTF_8));
    try {
      if (!folder.isAbsolute() || !Files.isWritable(Files.createDirectories(folder))) {
        throw new AccessDeniedException(folder.toString());
      }
      return folder;
    } catch (IOException e) {
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .warn(
              "No history is kept, and old catalog disks may go unnoticed, until you give a --state-dir: {}",
              e.toString());
      return null;
    }
  }

  /** Null if there is no built-in relay, or no security. */
  private @Nullable Credentials openRelayCredentials(@Nullable Credentials own) throws IOException {
    if (relayListen == null) {
      return null;
    }
    if ((relayCredentials == null) != (own == null)) {
      throw new IllegalArgumentException(
          "give both --credentials and --relay-credentials, or neither");
    }
    return relayCredentials == null ? null : Credentials.open(relayCredentials, Role.RELAY);
  }
}
