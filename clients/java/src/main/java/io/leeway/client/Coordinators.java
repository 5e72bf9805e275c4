package io.leeway.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The coordinators that a client may use, in order of preference: the nearest first, and among
 * those that are about as near, the order given. One that fails goes to the back until a probe
 * finds it ready again. Any thread may call.
 */
final class Coordinators {
  /** A coordinator is about as near as the nearest if it is within this and a tenth more. */
  private static final long NEAR_US = 10_000;

  private final List<URI> given;
  private final HttpClient http;
  private final long probeIntervalUs;
  private final Map<URI, RoundTripProbe> probes = new HashMap<>();

  /** When each failed, by {@link System#nanoTime}, earliest first. */
  private final Map<URI, Long> failuresNs = new LinkedHashMap<>();

  Coordinators(List<URI> addresses, HttpClient http, long probeIntervalUs) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("give the address of at least one coordinator");
    }
    for (URI address : addresses) {
      String scheme = address.getScheme();
      if (address.getHost() == null || !("http".equals(scheme) || "https".equals(scheme))) {
        throw new IllegalArgumentException(
            "'"
                + address
                + "' is not a coordinator's address: give one like http://127.0.0.1:7400");
      }
    }
    this.given = addresses.stream().distinct().toList();
    this.http = http;
    this.probeIntervalUs = probeIntervalUs;
    given.forEach(address -> probes.put(address, RoundTripProbe.of(http, address)));
  }

  /** Returns at once. */
  void probeIfDue() {
    probes.values().forEach(probe -> probe.startIfDue(http, probeIntervalUs));
  }

  OptionalLong roundTripUs(URI coordinator) {
    return probe(coordinator).roundTripUs();
  }

  /**
   * How long a watch stays where it is before it looks for a better coordinator. Random, so that a
   * coordinator which has just started is not met by all its clients at once.
   */
  long drawStayUs() {
    return ThreadLocalRandom.current().nextLong(probeIntervalUs, 3 * probeIntervalUs);
  }

  synchronized List<URI> inOrder() {
    Set<URI> order = new LinkedHashSet<>(byDistance(available()));
    order.addAll(byDistance(given.stream().filter(each -> !hasFailed(each)).toList()));
    order.addAll(failuresNs.keySet());
    return List.copyOf(order);
  }

  /**
   * A coordinator worth leaving this healthy one for. Leaving for a nearer one takes twice the
   * margin that makes two count as equally near, so that noise cannot move a watch back and forth.
   * Returning to one that was given earlier keeps restarts from gathering all watches on one.
   */
  synchronized Optional<URI> betterThan(URI current) {
    List<URI> available = byDistance(available());
    if (available.isEmpty()) {
      return Optional.empty();
    }
    URI best = available.get(0);
    long nearestUs = nearestUs(available);
    long currentUs = roundTripUs(current).orElse(nearestUs);
    boolean muchNearer = distanceUs(current) > nearestUs + 2 * marginUs(nearestUs);
    boolean givenEarlier =
        given.indexOf(best) < given.indexOf(current)
            && roundTripUs(best).orElse(Long.MAX_VALUE) <= currentUs + marginUs(currentUs);
    return muchNearer || givenEarlier ? Optional.of(best) : Optional.empty();
  }

  synchronized void failed(URI coordinator) {
    long nowNs = System.nanoTime();
    failuresNs.remove(coordinator);
    failuresNs.put(coordinator, nowNs);
    probe(coordinator).onFailure(nowNs);
  }

  int count() {
    return given.size();
  }

  private List<URI> available() {
    return given.stream().filter(each -> !hasFailed(each) && !probe(each).isUnready()).toList();
  }

  private boolean hasFailed(URI coordinator) {
    Long failedNs = failuresNs.get(coordinator);
    return failedNs != null && !probe(coordinator).wasReadyAfter(failedNs);
  }

  /** The sort is stable. */
  private List<URI> byDistance(List<URI> some) {
    long nearUs = nearestUs(some) + marginUs(nearestUs(some));
    Map<URI, Long> distancesUs = new HashMap<>();
    some.forEach(each -> distancesUs.put(each, Math.max(nearUs, distanceUs(each))));
    return some.stream().sorted(Comparator.comparing(distancesUs::get)).toList();
  }

  /** Noise only adds to a round trip, so a coordinator counts as near until it is proven far. */
  private long distanceUs(URI coordinator) {
    return probe(coordinator).confirmedRoundTripUs().orElse(0);
  }

  private long nearestUs(List<URI> some) {
    return some.stream().flatMapToLong(each -> roundTripUs(each).stream()).min().orElse(0);
  }

  private static long marginUs(long roundTripUs) {
    return NEAR_US + roundTripUs / 10;
  }

  private RoundTripProbe probe(URI coordinator) {
    return Objects.requireNonNull(probes.get(coordinator));
  }
}
