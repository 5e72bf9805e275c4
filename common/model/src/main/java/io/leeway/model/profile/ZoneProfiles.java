package io.leeway.model.profile;

import io.leeway.model.roster.Zone;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of one zone's servers, by id. They never change, and any thread may read them, but
 * only one thread may search for holders.
 */
public final class ZoneProfiles {
  /** Answers for two beats may be under way, and a third roster may be about to count. */
  private static final int VERSIONS_INDEXED = 3;

  private final Map<String, ProfileRecord> byServer;
  private final Deque<HolderIndex> indexes = new ArrayDeque<>(VERSIONS_INDEXED);

  /** What the latest index found, of these profiles or of those that they have replaced. */
  private HolderIndex.@Nullable Earlier indexed;

  private volatile @Nullable Map<String, ProfileRecord> retired;

  private ZoneProfiles(Map<String, ProfileRecord> byServer) {
    this.byServer = byServer;
  }

  public static ZoneProfiles none() {
    return new ZoneProfiles(Map.of());
  }

  public @Nullable ProfileRecord of(String server) {
    return byServer.get(server);
  }

  public Map<String, ProfileRecord> byServer() {
    return Collections.unmodifiableMap(byServer);
  }

  /** Returns the records that outlast their servers, by id. */
  public Map<String, ProfileRecord> retired() {
    Map<String, ProfileRecord> found = retired;
    if (found == null) {
      found = new HashMap<>(byServer);
      found.values().removeIf(record -> record.labelsIfRetired() == null);
      found = Map.copyOf(found);
      retired = found;
    }
    return found;
  }

  /** Returns the profiles after some changes, in which null removes a server's. */
  public ZoneProfiles with(Map<String, ? extends @Nullable ProfileRecord> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<String, ProfileRecord> changed = new HashMap<>(byServer);
    changes.forEach((server, record) -> changed.compute(server, (id, old) -> record));
    ZoneProfiles next = new ZoneProfiles(changed);
    next.indexed = indexed == null ? null : indexed.after(changes.keySet());
    return next;
  }

  /** Sorts the servers of one version of the zone. It returns the same object while it can. */
  public Holding holdersOf(SoughtSeries sought, Zone zone) {
    HolderIndex index = indexOf(zone);
    return index.holdersOf(sought, index.labels());
  }

  HolderIndex indexOf(Zone zone) {
    for (HolderIndex index : indexes) {
      if (index.isOf(zone)) {
        return index;
      }
    }
    if (indexes.size() == VERSIONS_INDEXED) {
      indexes.removeLast();
    }
    indexes.addFirst(new HolderIndex(zone, this, indexed));
    indexed = indexes.getFirst().asEarlier();
    return indexes.getFirst();
  }
}
