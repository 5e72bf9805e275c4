package io.leeway.catalog.state;

import static io.leeway.protocol.time.CatalogTimes.DISTANCE_TOLERANCE_MS;

import io.leeway.protocol.time.Backoff;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** One zone's owner and successor, and how far it is from each coordinator. */
public final class ZonePlacement {
  static final String NOBODY = "";

  private record Measurement(int roundTripMs, long atUs) {}

  private final SortedMap<String, Measurement> measurements = new TreeMap<>();

  /** When each coordinator was last found to be out of the relays' reach. */
  private final SortedMap<String, Long> unreachableAtUs = new TreeMap<>();

  private String owner = NOBODY;
  private String successor = NOBODY;

  /** How many times the owner has changed. */
  private long tenure;

  private Backoff adoptions = Backoff.UNUSED;

  /** The greatest of the measurements, or -1 if they have changed since it was found. */
  private int farthestMs = -1;

  /** Empty if no coordinator is active. */
  public String owner() {
    return owner;
  }

  /** The coordinator that gets the zone if its owner is evicted, or empty. */
  public String successor() {
    return successor;
  }

  public boolean mayBeAdopted(long nowUs) {
    return adoptions.allows(nowUs);
  }

  /** Whether a coordinator's new measurement should replace its last. */
  public boolean isNews(String coordinator, int roundTripMs, long nowUs) {
    Measurement last = measurements.get(coordinator);
    return last == null
        || roundTripMs + DISTANCE_TOLERANCE_MS <= last.roundTripMs()
        || (isOld(last, nowUs)
            && Math.max(roundTripMs, last.roundTripMs()) >= DISTANCE_TOLERANCE_MS);
  }

  /** A zone whose owner and successor are both next to it need not look for nearer ones. */
  boolean shouldMeasure(String coordinator, long nowUs) {
    Measurement last = measurements.get(coordinator);
    return last == null
        ? Math.max(distanceMs(owner), distanceMs(successor)) >= DISTANCE_TOLERANCE_MS
        : isOld(last, nowUs) && last.roundTripMs() >= DISTANCE_TOLERANCE_MS;
  }

  /** Returns whether a coordinator has been measured to be as good as in the same place. */
  public boolean isNextTo(String coordinator) {
    return measurements.containsKey(coordinator) && distanceMs(coordinator) < DISTANCE_TOLERANCE_MS;
  }

  /** A coordinator that has not been measured is taken to be as far as the farthest that has. */
  public int distanceMs(String coordinator) {
    Measurement measured = measurements.get(coordinator);
    return measured != null ? measured.roundTripMs() : farthestMs();
  }

  /** The same for several coordinators, each at its index. */
  int[] distancesMs(Map<String, Integer> indexes) {
    int[] distancesMs = new int[indexes.size()];
    Arrays.fill(distancesMs, farthestMs());
    measurements.forEach(
        (coordinator, measured) -> {
          Integer index = indexes.get(coordinator);
          if (index != null) {
            distancesMs[index] = measured.roundTripMs();
          }
        });
    return distancesMs;
  }

  private int farthestMs() {
    if (farthestMs < 0) {
      farthestMs =
          measurements.values().stream().mapToInt(Measurement::roundTripMs).reduce(0, Math::max);
    }
    return farthestMs;
  }

  boolean avoids(String coordinator, long nowUs) {
    return wasUnreachableWithin(coordinator, CatalogTimes.AVOIDED_US, nowUs);
  }

  boolean wasUnreachableWithin(String coordinator, long periodUs, long nowUs) {
    Long atUs = unreachableAtUs.get(coordinator);
    return atUs != null && Math.abs(nowUs - atUs) < periodUs;
  }

  void measure(String coordinator, int roundTripMs, long nowUs) {
    measurements.put(coordinator, new Measurement(roundTripMs, nowUs));
    farthestMs = -1;
  }

  /** The old owner succeeds the new, for now, since the relays have links to it. */
  void moveTo(String coordinator) {
    if (successor.equals(coordinator)) {
      successor = owner;
    }
    owner = coordinator;
    tenure++;
  }

  long tenure() {
    return tenure;
  }

  void succeedWith(String coordinator) {
    successor = coordinator;
  }

  void avoid(String coordinator, long nowUs) {
    unreachableAtUs.put(coordinator, nowUs);
  }

  void adopt(String by, long nowUs) {
    avoid(owner, nowUs);
    adoptions = adoptions.usedAt(nowUs);
    moveTo(by);
  }

  /** The coordinator itself had failed, and not the path to it. */
  void stopAvoiding(String coordinator) {
    unreachableAtUs.remove(coordinator);
  }

  void forgetDistance(String coordinator) {
    measurements.remove(coordinator);
    farthestMs = -1;
  }

  private static boolean isOld(Measurement measurement, long nowUs) {
    return Math.abs(nowUs - measurement.atUs()) > CatalogTimes.DISTANCE_LASTS_US;
  }

  void write(WireWriter out) {
    adoptions.write(out.text(owner).text(successor));
    out.list(unreachableAtUs.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
    out.unsigned(measurements.size());
    measurements.forEach((id, one) -> out.text(id).unsigned(one.roundTripMs()).signed(one.atUs()));
    out.unsigned(tenure);
  }

  static ZonePlacement read(WireReader in) {
    ZonePlacement zone = new ZonePlacement();
    zone.owner = in.text();
    zone.successor = in.text();

    zone.adoptions = Backoff.read(in);
    for (int left = in.length(); left > 0; left--) {
      zone.unreachableAtUs.put(in.text(), in.signed());
    }
    for (int left = in.length(); left > 0; left--) {
      zone.measurements.put(in.text(), new Measurement(in.index(), in.signed()));
    }
    zone.tenure = in.unsigned();
    return zone;
  }
}
