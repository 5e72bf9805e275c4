package io.leeway.relay.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.link.Frame;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.network.TcpLinks;
import io.leeway.network.TrafficCounter;
import io.leeway.network.TrafficMeter;
import io.leeway.network.UdpPort;
import io.leeway.protocol.join.JoinServer;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.Clock;
import io.leeway.relay.Relay;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.RelayState;
import io.leeway.security.Credentials;
import io.leeway.security.Expiries;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running relay, with a UDP port and a link of its own, on loops that others may share. */
public final class RelayHost implements AutoCloseable {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  private final MachineRunner runner;
  private final UdpPort port;
  private final TcpLinks links;

  /** Null only until it runs. It belongs to the loop. */
  private @Nullable RelaySupervisor supervisor;

  /** When the relay last asked to be polled. It belongs to the loop. */
  private long dueUs = Long.MIN_VALUE;

  private RelayHost(MachineRunner runner, UdpPort port, TcpLinks links) {
    this.runner = runner;
    this.port = port;
    this.links = links;
  }

  /**
   * Starts a relay, and returns without waiting for a coordinator.
   *
   * @param listen where agents send; port 0 takes any free one
   * @param credentials those of its zone, or null to run without security
   */
  public static RelayHost start(
      RelayConfig config,
      InetSocketAddress listen,
      @Nullable Credentials credentials,
      EventLoops loops,
      TrafficMeter meter)
      throws IOException {
    return start(config, listen, credentials, loops, meter.atRelay(), meter.atRelay());
  }

  /** Starts a coordinator's own relay. What agents send to it has reached a coordinator. */
  public static RelayHost startBuiltIn(
      RelayConfig config,
      InetSocketAddress listen,
      @Nullable Credentials credentials,
      EventLoops loops,
      TrafficMeter meter)
      throws IOException {
    return start(config, listen, credentials, loops, meter.atCoordinator(), meter.atRelay());
  }

  private static RelayHost start(
      RelayConfig config,
      InetSocketAddress listen,
      @Nullable Credentials credentials,
      EventLoops loops,
      TrafficCounter datagrams,
      TrafficCounter frames)
      throws IOException {
    check(config, credentials);
    Supplier<KeyRing> zoneKeys = credentials == null ? null : credentials.watchZoneKeys();
    Supplier<List<Expiry>> expiries = Expiries.of(credentials);
    MachineRunner runner = loops.newRunner();
    RelayHost host =
        new RelayHost(
            runner,
            new UdpPort(listen, zoneKeys, loops, runner, datagrams),
            new TcpLinks(Frame.relayCodec(), loops, runner, frames, credentials));
    RelayConfig placed = config.withPlace(placeOf(listen));
    return runner.call(() -> host.run(placed, credentials, expiries));
  }

  /** Every host has 0.0.0.0, so its name counts too. The JDK would ask the DNS for that. */
  private static long placeOf(InetSocketAddress listen) throws IOException {
    String host = Files.isReadable(HOST_NAME) ? Files.readString(HOST_NAME) : "";
    byte[] text = (host + listen.getHostString() + ":" + listen.getPort()).getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(text).getLeastSignificantBits();
  }

  /** Throws {@link IllegalArgumentException} for any mistake that can be found without starting. */
  public static void check(RelayConfig config, @Nullable Credentials credentials) {
    config.coordinators().forEach(Notation::address);
    if (credentials != null && !credentials.identity().zone().equals(config.zone())) {
      throw new IllegalArgumentException(
          "%s is for %s, not of zone %s"
              .formatted(credentials.folder(), credentials.identity(), config.zone()));
    }
  }

  public InetSocketAddress address() {
    return port.address();
  }

  /** Waits for the relay's loop, so call it on another thread, and before closing. */
  public RelayState state() {
    return runner.call(() -> Objects.requireNonNull(supervisor).state());
  }

  /** Stops without a word to anyone, as a crash would. */
  @Override
  public void close() {
    runner.stop(
        () -> {
          port.close();
          links.close();
        });
  }

  private RelayHost run(
      RelayConfig config, @Nullable Credentials credentials, Supplier<List<Expiry>> expiries) {
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    RelayConfig sized = config.withHeap(Runtime.getRuntime().maxMemory());
    RelaySupervisor relay =
        new RelaySupervisor(
            config.zone(), () -> new Relay(sized, expiries, Clock.SYSTEM, random, port, links));
    supervisor = relay;
    links.start(new PositionKeeper(relay));
    port.serveJoins(new ServedZone(relay, credentials));
    port.start(relay::onDatagram, relay::saltOf, relay::onChallenged);
    runner.start(() -> poll(relay));
    return this;
  }

  /** Reports that are waiting in the socket matter only if one of the relay's waits has ended. */
  private long poll(RelaySupervisor relay) {
    if (Clock.SYSTEM.monotonicUs() >= dueUs) {
      port.drain();
    }
    dueUs = relay.poll();
    return dueUs;
  }

  private record ServedZone(RelaySupervisor relay, @Nullable Credentials credentials)
      implements JoinServer.Zone {
    @Override
    public @Nullable SourceStatus statusOf(String source) {
      return relay.statusOf(source);
    }

    @Override
    public void onKeyRequest(
        String source, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {
      relay.onKeyRequest(source, labels, metrics, verdict);
    }

    @Override
    public List<String> enrolledWith(TokenNumber token) {
      return relay.enrolledWith(token);
    }

    @Override
    public boolean isEnrolledWith(String source, Map<String, String> labels) {
      return relay.isEnrolledWith(source, labels);
    }

    @Override
    public boolean hasRun(String source, long salt) {
      return relay.hasRun(source, salt);
    }

    @Override
    public void onWrongToken() {
      relay.onWrongToken();
    }

    @Override
    public Optional<String> refusedLabel(Map<String, String> labels) {
      return credentials == null ? Optional.empty() : credentials.identity().refusedLabel(labels);
    }
  }
}
