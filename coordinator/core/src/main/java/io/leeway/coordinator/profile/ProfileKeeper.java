package io.leeway.coordinator.profile;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.link.HeardProfiles;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Gives every zone's profiles: the catalog's, and for this coordinator's own zones also what their
 * relays have heard since. It writes those changes to the catalog, all its zones' in one command.
 */
public final class ProfileKeeper implements ProfileView {
  /** Beyond this, a profile that no server of its zone has yet counts as unlisted. */
  private static final long MOST_BYTES = 64_000_000;

  private final String self;
  private final CatalogReplica replica;
  private final Map<Integer, KeptZone> byZone = new HashMap<>();
  private boolean isWriting;

  public ProfileKeeper(String self, CatalogReplica replica) {
    this.self = self;
    this.replica = replica;
  }

  @Override
  public ZoneProfiles of(Zone zone) {
    ZoneProfiles stored = replica.catalog().profiles().of(zone);
    KeptZone kept = zone.isOfUnenrolled() ? null : byZone.get(zone.number());
    if (kept == null) {
      return stored;
    }
    kept.follow(stored);
    return kept.current();
  }

  /** Takes news from the active relay of a zone, which is given in its latest version. */
  public void onHeard(Zone zone, HeardProfiles news, TimeFix now) {
    Catalog catalog = replica.catalog();
    if (catalog.placement().owns(self, zone.number())) {
      long beatUs = catalog.settings().timetable().beatAtOrBefore(now.time().latestUs());
      keep(zone, now.monotonicUs())
          .onHeard(news, zone, beatUs, catalog.profiles().bytes() > MOST_BYTES);
    }
  }

  /**
   * Lets a beat pass, and writes the changes that are due.
   *
   * @param wasHeard tests whether a server of a zone reported for that beat
   */
  public void onBeatClosed(long beatUs, BiPredicate<Zone, String> wasHeard, long nowUs) {
    Catalog catalog = replica.catalog();
    Roster counting = catalog.rosters().settledAt(beatUs);
    byZone.keySet().removeIf(zone -> !catalog.placement().owns(self, zone));
    RecordProfiles.Builder command = new RecordProfiles.Builder(catalog.profiles()::includes);
    List<Zone> written = new ArrayList<>();
    for (Zone zone : catalog.rosters().latest().zones()) {
      if (counting == null
          || zone.isOfUnenrolled()
          || !catalog.placement().owns(self, zone.number())) {
        continue;
      }
      KeptZone kept = keep(zone, nowUs);
      kept.followRoster(zone, counting.versionOf(zone), beatUs, server -> wasHeard.test(zone, server));
      kept.age(
          catalog.settings().timetable().beatUs(),
          server -> !zone.maintenance().containsKey(server) && wasHeard.test(zone, server));
      if (!isWriting && !command.isFull() && isDue(zone, kept, nowUs)) {
        kept.unwritten().entrySet().stream()
            .takeWhile(any -> !command.isFull())
            .forEach(change -> command.add(zone.name(), change.getKey(), change.getValue()));
        written.add(zone);
      }
    }
    if (!written.isEmpty()) {
      isWriting = true;
      replica.submitPatiently(
          AsOwner.ofZones(written, command.build(/* isRestore= */ false), catalog),
          outcome -> isWriting = false);
    }
  }

  /** A server in maintenance may stop at once, and every coordinator must know what it had. */
  private static boolean isDue(Zone zone, KeptZone kept, long nowUs) {
    return !kept.unwritten().isEmpty()
        && (kept.mayWrite(nowUs)
            || kept.unwritten().keySet().stream().anyMatch(zone.maintenance()::containsKey));
  }

  private KeptZone keep(Zone zone, long nowUs) {
    KeptZone kept = byZone.computeIfAbsent(zone.number(), first -> new KeptZone(nowUs));
    kept.follow(replica.catalog().profiles().of(zone));
    return kept;
  }
}
