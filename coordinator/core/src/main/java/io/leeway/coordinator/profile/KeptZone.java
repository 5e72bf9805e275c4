package io.leeway.coordinator.profile;

import io.leeway.link.HeardProfiles;
import io.leeway.model.profile.ProfileTable;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TokenBucket;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of one zone that this coordinator owns: the catalog's, with the changes that are yet
 * to be written. A name joins a profile as soon as it is heard. It leaves once its server has been
 * heard in service without it for a whole {@link CatalogTimes#FORGOTTEN_NAME_US}.
 */
final class KeptZone {
  /** A zone that starts has its agents' first profiles over several beats. */
  private static final int WRITES_AT_ONCE = 3;

  /** A zone's distinct profiles may take this much memory, and more for each of its servers. */
  private static final long ROOM_BYTES = 256_000;

  private static final long ROOM_BYTES_PER_SERVER = 500;

  /** A server whose profile has more than its agent now lists. */
  private static final class Fading {
    /** All that its agent has listed since the wait began. */
    Profile listed;

    long waitedUs;

    Fading(Profile listed) {
      this.listed = listed;
    }
  }

  private final Map<String, Profile> heard = new HashMap<>();
  private final Map<String, Fading> fading = new HashMap<>();
  private final SortedMap<String, @Nullable Profile> unwritten = new TreeMap<>();
  private final TokenBucket writes;

  private ZoneProfiles stored = ZoneProfiles.none();
  private ZoneProfiles current = stored;

  /** Has the current profiles. */
  private ProfileTable table = new ProfileTable();

  private long room = ROOM_BYTES;
  private long prunedForVersion = -1;

  KeptZone(long nowUs) {
    this.writes = new TokenBucket(WRITES_AT_ONCE, 1e6 / CatalogTimes.PROFILE_WRITE_US, nowUs);
  }

  /** Returns the profiles to go by, given those that the catalog has now. */
  ZoneProfiles over(ZoneProfiles inCatalog) {
    if (inCatalog != stored) {
      follow(inCatalog);
    }
    return current;
  }

  void onHeard(HeardProfiles news, Zone zone, boolean isCatalogFull) {
    room = isCatalogFull ? 0 : ROOM_BYTES + ROOM_BYTES_PER_SERVER * zone.size();
    Map<String, @Nullable Profile> changes = new HashMap<>();
    for (HeardProfiles.OfServer server : news.servers()) {
      if (zone.positionOf(server.id()) >= 0) {
        boolean fits = table.bytesToAdd(server.profile()) <= Math.max(0, room - table.bytes());
        heard.put(server.id(), fits ? server.profile() : Profile.UNLISTED);
        addHeard(server.id(), changes);
      }
    }
    current = current.with(changes);
  }

  /**
   * Lets time pass for the names that are no longer heard, and drops the servers that have left.
   *
   * @param counting the version of the zone that answers go by, which may still have such a server
   * @param isHealthy tests whether a server is heard, and is not in maintenance
   */
  void onBeat(Zone latest, Zone counting, long beatUs, Predicate<String> isHealthy) {
    Map<String, @Nullable Profile> changes = new HashMap<>();
    if (counting.version() != prunedForVersion) {
      prunedForVersion = counting.version();
      for (String server : current.byServer().keySet()) {
        if (latest.positionOf(server) < 0 && counting.positionOf(server) < 0) {
          heard.remove(server);
          fading.remove(server);
          change(server, null, changes);
        }
      }
    }
    fading.forEach(
        (server, wait) -> {
          wait.waitedUs += isHealthy.test(server) ? beatUs : 0;
          Profile old = current.of(server);
          if (wait.waitedUs >= CatalogTimes.FORGOTTEN_NAME_US && old != null) {
            change(server, wait.listed.recallingUnreadFrom(old), changes);
            wait.listed = heard.getOrDefault(server, old);
            wait.waitedUs = 0;
          }
        });
    current = current.with(changes);
    changes.forEach(
        (server, profile) -> {
          if (Objects.equals(profile, heard.get(server))) {
            fading.remove(server);
          }
        });
  }

  /** Returns the changes that the catalog lacks, by server. Null removes a profile. */
  SortedMap<String, @Nullable Profile> unwritten() {
    return unwritten;
  }

  boolean mayWrite(long nowUs) {
    return writes.tryTake(nowUs);
  }

  /** The catalog has this coordinator's last write, or that of a restore or of an earlier owner. */
  private void follow(ZoneProfiles inCatalog) {
    stored = inCatalog;
    unwritten
        .entrySet()
        .removeIf(change -> Objects.equals(change.getValue(), stored.of(change.getKey())));
    current = stored.with(unwritten);
    table = new ProfileTable();
    current.byServer().values().forEach(table::add);
    Map<String, @Nullable Profile> changes = new HashMap<>();
    heard.keySet().forEach(server -> addHeard(server, changes));
    current = current.with(changes);
    prunedForVersion = -1;
  }

  private void addHeard(String server, Map<String, @Nullable Profile> changes) {
    Profile listed = Objects.requireNonNull(heard.get(server));
    Profile old = changes.getOrDefault(server, current.of(server));
    // A server that could not list its names has had all that it lists now.
    Profile both = old == null || !old.isListed() ? listed : old.union(listed);
    change(server, both, changes);
    if (both.equals(listed)) {
      fading.remove(server);
    } else {
      Fading wait = fading.computeIfAbsent(server, first -> new Fading(listed));
      wait.listed = wait.listed.union(listed);
    }
  }

  private void change(
      String server, @Nullable Profile profile, Map<String, @Nullable Profile> changes) {
    Profile old = changes.getOrDefault(server, current.of(server));
    if (Objects.equals(old, profile)) {
      return;
    }
    Profile kept = profile == null ? null : table.add(profile);
    table.remove(old);
    changes.put(server, kept);
    if (Objects.equals(kept, stored.of(server))) {
      unwritten.remove(server);
    } else {
      unwritten.put(server, kept);
    }
  }
}
