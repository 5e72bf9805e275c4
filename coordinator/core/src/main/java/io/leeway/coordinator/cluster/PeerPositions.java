package io.leeway.coordinator.cluster;

import io.leeway.coordinator.frame.LogPosition;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far each peer had read the log after each of some moments. The moments are any rising
 * numbers, such as beats.
 */
final class PeerPositions {
  static final long NEVER = Long.MIN_VALUE;

  /** A copy that is further behind than this many positions waits for the later ones. */
  private static final int KEPT_PER_PEER = 16;

  /** By peer, the position that it told after each moment. */
  private final Map<String, NavigableMap<Long, LogPosition>> byPeer = new HashMap<>();

  void add(String peer, long moment, LogPosition position) {
    NavigableMap<Long, LogPosition> told = byPeer.computeIfAbsent(peer, first -> new TreeMap<>());
    told.putIfAbsent(moment, position);
    if (told.size() > KEPT_PER_PEER) {
      told.pollFirstEntry();
    }
  }

  /**
   * Returns the last moment, up to a limit, after which every one of some peers has told a position
   * that a copy includes.
   */
  long latestReached(Collection<String> peers, long limit, LogCopy copy) {
    long latest = limit;
    for (String peer : peers) {
      latest = Math.min(latest, latestReached(byPeer.get(peer), copy));
    }
    return latest;
  }

  private static long latestReached(@Nullable NavigableMap<Long, LogPosition> told, LogCopy copy) {
    if (told != null) {
      for (Map.Entry<Long, LogPosition> after : told.descendingMap().entrySet()) {
        LogPosition position = after.getValue();
        if (copy.includes(position.index(), position.fingerprint())) {
          return after.getKey();
        }
      }
    }
    return NEVER;
  }

  boolean hasToldSince(String peer, long moment) {
    NavigableMap<Long, LogPosition> told = byPeer.get(peer);
    return told != null && told.lastKey() >= moment;
  }

  void keepOnly(Collection<String> peers) {
    byPeer.keySet().retainAll(peers);
  }

  void clear() {
    byPeer.clear();
  }
}
