package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.time.ClockError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who a source is and where it reports.
 *
 * @param relays the relays of its zone
 * @param clockError how far the host's wall clock can be from true time
 * @param maxAgeUs how long a gauge's value stands without being set again
 * @param historySlots how finely each gauge remembers its last three seconds
 * @param keys what its datagrams are sealed with, or null if they are not
 * @param insecureNetwork whether unsealed datagrams may leave this machine
 */
public record SourceConfig(
    String id,
    SortedMap<String, String> labels,
    List<InetSocketAddress> relays,
    List<String> gauges,
    Limits limits,
    ClockError clockError,
    long maxAgeUs,
    int historySlots,
    @Nullable Supplier<KeyRing> keys,
    boolean insecureNetwork) {

  public SourceConfig {
    labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
    relays = List.copyOf(relays);
    gauges = List.copyOf(gauges);
    if (relays.isEmpty()) {
      throw new IllegalArgumentException("name at least one relay to report to");
    }
    if (Set.copyOf(gauges).size() < gauges.size()) {
      throw new IllegalArgumentException("a gauge is named twice in " + gauges);
    }
    if (!gauges.containsAll(limits.byMetric().keySet())) {
      throw new IllegalArgumentException(
          "limits are given for " + limits.byMetric().keySet() + ", but the gauges are " + gauges);
    }
    if (maxAgeUs <= 0 || historySlots < 4) {
      throw new IllegalArgumentException("the maximum age must be over 0, and the slots 4 or more");
    }
    Hello largest = new Hello(id, 0, Long.MIN_VALUE, false, labels, gauges, limits, true);
    if (Datagram.WIRE.encode(largest).length > Datagram.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the id, labels, limits and gauge names must fit "
              + Datagram.MAX_BYTES
              + " bytes: shorten them");
    }
  }

  /** Refuses to report beyond this machine without a key, unless that was explicitly allowed. */
  public void checkSecurity() {
    if (keys != null || insecureNetwork) {
      return;
    }
    for (InetSocketAddress relay : lookUpRelays()) {
      if (relay.isUnresolved() || !relay.getAddress().isLoopbackAddress()) {
        throw new IllegalArgumentException(
            "the relay %s is not on loopback, and this source has no key: give it a key file or a join token, or allow an insecure network"
                .formatted(relay.getHostString()));
      }
    }
  }

  /** Looks the relays' names up afresh. One that is not found is left unresolved. */
  List<InetSocketAddress> lookUpRelays() {
    return relays.stream()
        .map(relay -> new InetSocketAddress(relay.getHostString(), relay.getPort()))
        .toList();
  }

  public static Builder builder(String id) {
    return new Builder(id);
  }

  /** Needs a relay; the rest is optional. */
  public static final class Builder {
    private final String id;
    private final SortedMap<String, String> labels = new TreeMap<>();
    private final List<InetSocketAddress> relays = new ArrayList<>();
    private final List<String> gauges = new ArrayList<>();
    private final Map<String, Double> limits = new HashMap<>();
    private ClockError clockError = ClockError.UNKNOWN;
    private long maxAgeUs = Long.MAX_VALUE;
    private int historySlots = 1024;
    private @Nullable Supplier<KeyRing> keys;
    private boolean insecureNetwork;

    private Builder(String id) {
      this.id = id;
    }

    public Builder label(String name, String value) {
      labels.put(name, value);
      return this;
    }

    public Builder relay(InetSocketAddress address) {
      relays.add(address);
      return this;
    }

    /** Adds gauges, each named as its metric is declared in the cluster. */
    public Builder gauges(String... names) {
      gauges.addAll(List.of(names));
      return this;
    }

    /**
     * Declares the most that a gauge can ever be on this server, such as the speed of its network
     * card. While the server is missing, answers allow for this and not for the metric's maximum.
     */
    public Builder limit(String gauge, double max) {
      limits.put(gauge, max);
      return this;
    }

    /**
     * Promises that the wall clock is this close to true time. Without it the agent relies on round
     * trips to its relay alone, which is safe anywhere but less precise.
     *
     * <p>That narrows the answers of a site far from every coordinator, where the worst wide {@code
     * max} was bounded 86 to 93% of the time. The gain itself was not measured. It is off by
     * default because a false promise makes answers wrong. Turn it on at a far site whose clocks
     * are kept in time, and prefer an error that is measured. See journal/far-clocks.md and
     * journal/far-machines.md.
     */
    public Builder clockError(Duration error) {
      return clockError(ClockError.declared(error));
    }

    /** For an error that is measured, such as {@code ChronyMonitor.ofHost()}. */
    public Builder clockError(ClockError error) {
      clockError = error;
      return this;
    }

    /**
     * Makes a gauge unknown once it has not been set for this long. By default it stands.
     *
     * <p>That keeps a value from freezing when the thread that sets it dies, a gain that was not
     * measured. It is off by default because a gauge that is set only when it changes would become
     * unknown. Turn it on if a thread polls for the values. No journal entry weighs it;
     * journal/bugs/bug-302-micrometer-gauges.md tells of such a fault.
     */
    public Builder maxAge(Duration age) {
      maxAgeUs = MICROSECONDS.convert(age);
      return this;
    }

    /** Values set closer together than three seconds over this number are remembered as a range. */
    public Builder historySlots(int slots) {
      historySlots = slots;
      return this;
    }

    /**
     * Seals datagrams with the file that {@code leeway keys source} made, and follows its changes.
     * An {@link Agent} renews the file in a rotation, if it may write to the file's folder.
     */
    public Builder keyFile(Path file) throws IOException {
      return keys(new KeyFile(file, null));
    }

    /**
     * The same, for a key file that need not exist yet. While the relays accept no key in it, an
     * {@link Agent} asks them for one with the token from {@code leeway keys join}.
     */
    public Builder keyFile(Path file, Path joinTokenFile) throws IOException {
      return keys(new KeyFile(file, joinTokenFile));
    }

    /** For keys that are not in a file. They are asked for with each datagram, so never block. */
    public Builder keys(Supplier<KeyRing> current) {
      keys = current;
      return this;
    }

    /**
     * Lets a source with no key use a relay on another machine, where anyone can speak for it.
     *
     * <p>That saves handing out keys, and 60,000 sources enrolled 5 to 15 s sooner without
     * security. It is off by default because a forged report makes answers wrong. Turn it on only
     * for a trial, on a network whose every host you trust. See journal/tls-and-rotation.md and
     * journal/datagram-seal.md.
     */
    public Builder allowInsecureNetwork() {
      insecureNetwork = true;
      return this;
    }

    public SourceConfig build() {
      return new SourceConfig(
          id,
          labels,
          relays,
          gauges,
          Limits.of(limits),
          clockError,
          maxAgeUs,
          historySlots,
          keys,
          insecureNetwork);
    }
  }
}
