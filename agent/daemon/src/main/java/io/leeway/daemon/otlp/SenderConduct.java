package io.leeway.daemon.otlp;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a resource's requests are those of one process that sends whole collections in order.
 * After any sign of a second process or of a part, all are refused for {@code max_silence}, in
 * which time that would show again. A sender that has surely split a collection is refused until it
 * restarts, unless the operator promises whole ones. A collection that is only late is refused
 * alone.
 */
final class SenderConduct {
  private static final int REPEATS_NOTICED = 32;

  /** What is kept of a recent request. {@code series} is the hash of one of its series. */
  private record Earlier(long timeUs, int series) {}

  private final OtlpConfig config;
  private final long maxSilenceUs;
  private final Map<UUID, Split> splitters;
  private Split split = new Split();
  private final Deque<Earlier> recent = new ArrayDeque<>();
  private final Deque<Long> fingerprints = new ArrayDeque<>();
  private Arrival last;
  private long newestTimeUs = Long.MIN_VALUE;
  private long newestHeardAtUs;
  private long longestGapUs;
  private int[] lastSeries = {};
  private long doubtedUntilUs = Long.MIN_VALUE;
  private long reconnectedAtUs = Long.MIN_VALUE;

  /** When each earlier connection that is still open was last used. */
  private final Map<Connection, Long> othersHeardAtUs = new HashMap<>();

  private @Nullable Refusal refusal;
  private long refusedUntilUs = Long.MIN_VALUE;

  /** {@code splitters} has the resources that have surely split, and outlives their senders. */
  SenderConduct(OtlpConfig config, Arrival first, Map<UUID, Split> splitters) {
    this.splitters = splitters;
    this.config = config;
    this.maxSilenceUs = config.staleness().maxSilenceUs();
    this.last = first;
  }

  /** Notes a collection, and returns whether it has come before. */
  boolean isRepeat(MetricCollection collection) {
    long fingerprint = collection.fingerprint();
    if (fingerprints.contains(fingerprint)) {
      return true;
    }
    fingerprints.add(fingerprint);
    if (fingerprints.size() > REPEATS_NOTICED) {
      fingerprints.remove();
    }
    return false;
  }

  /** Returns why a collection is refused, or null if it is not. */
  @Nullable Refusal judge(MetricCollection collection) {
    split = splitters.getOrDefault(collection.resource(), split);
    if (split.isEndedBy(collection)) {
      splitters.remove(collection.resource());
    }
    boolean isPart = isPart(collection);
    Refusal ofConnection = config.uniqueResources() ? null : judgeConnection(collection.arrival());
    longestGapUs = Math.max(longestGapUs, collection.arrival().atUs() - last.atUs());
    last = collection.arrival();
    if (isPart || ofConnection != null) {
      refusal = ofConnection == null ? Refusal.IN_PARTS : ofConnection;
      refusedUntilUs = last.atUs() + maxSilenceUs;
    }
    // Once the newest collection has stopped standing, the sender's clock must have gone back.
    boolean isLate =
        collection.timeUs() < newestTimeUs && last.atUs() - newestHeardAtUs <= maxSilenceUs;
    if (!isLate) {
      newestTimeUs = collection.timeUs();
      newestHeardAtUs = last.atUs();
    }
    if (!config.wholeCollections() && splitters.containsKey(collection.resource())) {
      return Refusal.HAS_SPLIT;
    } else if (last.atUs() <= refusedUntilUs) {
      return refusal;
    }
    return isLate ? Refusal.OUT_OF_ORDER : null;
  }

  /** Whether the process may have ended, since it is silent or has closed its connection. */
  boolean mayHaveEnded(long nowUs) {
    return nowUs - last.atUs() > maxSilenceUs
        || (!config.uniqueResources() && !last.connection().isOpen());
  }

  /**
   * Whether it has closed a connection of its own, and a live process would have opened another.
   */
  boolean hasHungUp(long nowUs) {
    return nowUs - last.atUs() > maxSilenceUs
        && !last.connection().isOpen()
        && !last.connection().isOfIntermediary()
        && !config.uniqueResources()
        && !mayBeTwoProcesses();
  }

  /** Whether a request that comes now may be from a process that was stopped since the last. */
  boolean mayBeReturning(long nowUs) {
    boolean hasAPace = fingerprints.size() > 3;
    return mayHaveEnded(nowUs) || (hasAPace && nowUs - last.atUs() > longestGapUs * 3 / 2);
  }

  boolean mayBeTwoProcesses() {
    return !othersHeardAtUs.isEmpty() || last.atUs() < doubtedUntilUs;
  }

  /** Whether its connection has turned out to be shared, and so says nothing of its process. */
  boolean hasNoOwnConnection() {
    return !config.uniqueResources() && last.connection().isOfIntermediary();
  }

  /**
   * An earlier connection that is still open may be a silent process's, and is awaited as any is.
   * The process of one that has closed would have opened another within {@code max_silence}.
   */
  private @Nullable Refusal judgeConnection(Arrival arrival) {
    long forgottenUs = arrival.atUs() - config.staleness().forgetAfterUs();
    othersHeardAtUs.remove(arrival.connection());
    othersHeardAtUs.entrySet().removeIf(it -> !it.getKey().isOpen() || it.getValue() < forgottenUs);
    if (arrival.connection().isOfIntermediary()) {
      return Refusal.INTERMEDIARY;
    } else if (arrival.connection() == last.connection()) {
      return null;
    }
    boolean isSecondChange = reconnectedAtUs >= arrival.atUs() - maxSilenceUs;
    reconnectedAtUs = arrival.atUs();
    othersHeardAtUs.put(last.connection(), last.atUs());
    doubtedUntilUs = last.atUs() + maxSilenceUs;
    return isSecondChange ? Refusal.SHARED_RESOURCE : null;
  }

  /**
   * Two requests may be parts if they have the same time, or no series in common. They surely are
   * if the second has other series and is no later.
   */
  private boolean isPart(MetricCollection collection) {
    int[] before = lastSeries;
    int[] series = collection.seriesHashes();
    lastSeries = series;
    boolean areApart =
        before.length > 0
            && series.length > 0
            && Arrays.stream(series).allMatch(hash -> Arrays.binarySearch(before, hash) < 0);
    if (collection.isDated() && series.length > 0) {
      long timeUs = collection.timeUs();
      if (continuesAnEarlierOne(timeUs, series) || (areApart && timeUs <= newestTimeUs)) {
        split.onSplitAt(Math.max(timeUs, newestTimeUs));
        splitters.put(collection.resource(), split);
      }
    }
    return areApart || (collection.timeUs() == newestTimeUs && collection.isDated());
  }

  /** Notes a request, and returns whether a recent one had the same time and other series. */
  private boolean continuesAnEarlierOne(long timeUs, int[] series) {
    recent.add(new Earlier(timeUs, series[0]));
    if (recent.size() > REPEATS_NOTICED) {
      recent.remove();
    }
    return recent.stream()
        .anyMatch(it -> it.timeUs() == timeUs && Arrays.binarySearch(series, it.series()) < 0);
  }
}
