package io.leeway.catalog.state;

import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ProfileTable;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's memory of which metrics each server has. The zones' owners keep it up to date. */
public final class Profiles implements ProfileView {
  private final Map<Integer, ZoneProfiles> byZone = new HashMap<>();
  private final NameCounts names = new NameCounts(this::distinct, Profile::hasName);
  private final NameCounts pushedNames = new NameCounts(this::distinct, Profiles::mayBePushed);
  private final ProfileTable table = new ProfileTable(this::count);
  private final ZoneProfiles none = ZoneProfiles.none();
  private int unlisted;
  private long edition;

  @Override
  public ZoneProfiles of(Zone zone) {
    return zone.isOfUnenrolled() ? none : byZone.computeIfAbsent(zone.number(), Profiles::empty);
  }

  /** Returns whether some server has this profile. */
  public boolean includes(Profile profile) {
    return table.find(profile.key()) != null;
  }

  /** Returns whether some server lists a name, or lately did. */
  public boolean includeName(String name) {
    return names.includes(name);
  }

  /** Returns whether some server has a name, or cannot list its names and so may have it. */
  public boolean mayIncludeName(String name) {
    return names.includes(name) || includeUnlisted();
  }

  /** Returns whether some server cannot list its names. */
  public boolean includeUnlisted() {
    return unlisted > 0;
  }

  /**
   * Returns whether a listed name may be pushed. Only the first call looks through the profiles.
   */
  public boolean mayPushName(String name) {
    return pushedNames.includes(name);
  }

  /**
   * An agent before protocol version 13 lists no values, and does not say which jobs are pushed.
   */
  private static boolean mayBePushed(Profile profile, String name) {
    return profile.jobs().stream()
        .anyMatch(
            job ->
                (job.values() == null || job.names().includes(Job.PUSHED))
                    && job.names().includes(name));
  }

  private void count(Profile profile, int sign) {
    unlisted += profile.isListed() ? 0 : sign;
    names.add(profile, sign);
    pushedNames.add(profile, sign);
  }

  /** Returns whether {@link #mayIncludeName} may have changed since the last call. */
  boolean takeNewsOfNames() {
    return names.takeNews();
  }

  /** Returns a number that rises with each change. */
  public long edition() {
    return edition;
  }

  /** Returns each profile once, in no particular order. */
  public Stream<Profile> distinct() {
    return table.stream();
  }

  /** Returns about how much memory the distinct profiles take. */
  public long bytes() {
    return table.bytes();
  }

  void apply(RecordProfiles command, RosterHistory rosters, long stampUs) {
    Map<Long, Profile> sent = new HashMap<>();
    command.profiles().forEach(profile -> sent.put(profile.key(), profile));
    Map<Integer, Map<String, @Nullable ProfileRecord>> changes = new HashMap<>();
    for (RecordProfiles.Change change : command.changes()) {
      Zone zone = rosters.zoneNamed(change.zone());
      RecordProfiles.ByKeys keys = change.record();
      ProfileRecord record =
          keys == null ? null : keys.resolve(key -> sent.getOrDefault(key, table.find(key)));
      if (zone == null || zone.isOfUnenrolled() || (keys != null && record == null)) {
        continue;
      }
      ProfileRecord present = of(zone).of(change.server());
      if (command.isRestore() && present != null && record != null) {
        record = record.listing(present.listed(), stampUs);
      }
      changes.computeIfAbsent(zone.number(), first -> new HashMap<>()).put(change.server(), record);
    }
    changes.forEach(this::change);
  }

  private void change(int zone, Map<String, @Nullable ProfileRecord> byServer) {
    ZoneProfiles old = byZone.computeIfAbsent(zone, Profiles::empty);
    byServer.replaceAll((server, record) -> record == null ? null : table.add(record));
    byServer.keySet().forEach(server -> table.remove(old.of(server)));
    byZone.put(zone, old.with(byServer));
    edition++;
  }

  /** They are a message of their own, since the pages have their own numbers for shared items. */
  void write(SnapshotDraft draft) {
    SortedMap<Integer, ZoneProfiles> zones = new TreeMap<>(byZone);
    zones.values().removeIf(zone -> zone.byServer().isEmpty());
    draft.later(
        out ->
            out.bytesOf(
                WireWriter.inPieces(own -> own.list(zones.entrySet(), Profiles::writeZone))));
  }

  private static void writeZone(Map.Entry<Integer, ZoneProfiles> zone, WireWriter out) {
    out.unsigned(zone.getKey())
        .list(
            new TreeMap<>(zone.getValue().byServer()).entrySet(),
            (server, o) -> server.getValue().write(o.text(server.getKey())));
  }

  void read(WireReader snapshot) {
    Bytes.read(snapshot)
        .decode(in -> in.list(Profiles::readZone))
        .forEach(zone -> change(zone.getKey(), zone.getValue()));
  }

  private static Map.Entry<Integer, Map<String, @Nullable ProfileRecord>> readZone(WireReader in) {
    int zone = in.index();
    Map<String, @Nullable ProfileRecord> byServer = new HashMap<>();
    for (int servers = in.length(); servers > 0; servers--) {
      byServer.put(in.text(), ProfileRecord.read(in));
    }
    return Map.entry(zone, byServer);
  }

  private static ZoneProfiles empty(int zone) {
    return ZoneProfiles.none();
  }
}
