package io.leeway.coordinator.profile;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.coordinator.profile.NewNames.Gain;
import io.leeway.link.HeardProfiles;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives every zone's profiles: the catalog's, and for this coordinator's own zones also what their
 * relays have heard since. It writes those changes to the catalog, all its zones' in one command.
 */
public final class ProfileKeeper implements ProfileView {
  /**
   * Beyond this, a profile that no server of its zone has yet counts as unlisted. Beyond half of
   * it, profiles lose the values of their labels.
   */
  private static final long MOST_BYTES = 128_000_000;

  /** News of a name outlasts its write, which other coordinators may read a little later. */
  private static final int BEATS_OF_NEWS = 3;

  private final String self;
  private final CatalogReplica replica;
  private final Consumer<NewNames> everyone;
  private final Map<Integer, KeptZone> byZone = new HashMap<>();
  private boolean isWriting;

  /**
   * Creates one that has heard nothing.
   *
   * @param everyone tells every coordinator of new recorded names, this one too
   */
  public ProfileKeeper(String self, CatalogReplica replica, Consumer<NewNames> everyone) {
    this.self = self;
    this.replica = replica;
    this.everyone = everyone;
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
      KeptZone kept = keep(zone, now.monotonicUs());
      kept.onHeard(news, zone, beatUs, (double) catalog.profiles().bytes() / MOST_BYTES);
      if (tellNewNames(zone, beatUs, /* evenIfNone= */ false) || kept.hasNewsOfUnreadInputs()) {
        write(List.of(zone), any -> true);
      }
    }
  }

  /**
   * Repeats the news of recorded names and unread inputs once a beat, for as long as the catalog
   * lacks them. An input is not told of sooner, since the news would outlast a first read.
   */
  public void repeatNewNames(long beatUs) {
    for (Zone zone : ownedZones()) {
      tellNewNames(zone, beatUs, /* evenIfNone= */ !unreadInputsOf(zone).isEmpty());
    }
  }

  private boolean tellNewNames(Zone zone, long beatUs, boolean evenIfNone) {
    List<Gain> gains = gainsOfRecordedNames(zone);
    if (evenIfNone || !gains.isEmpty()) {
      long forUs = BEATS_OF_NEWS * replica.catalog().settings().timetable().beatUs();
      everyone.accept(new NewNames(zone.number(), beatUs + forUs, gains, unreadInputsOf(zone)));
    }
    return !gains.isEmpty();
  }

  private List<NewNames.Unread> unreadInputsOf(Zone zone) {
    KeptZone kept = byZone.get(zone.number());
    if (kept == null) {
      return List.of();
    }
    kept.follow(replica.catalog().profiles().of(zone));
    return kept.unwrittenUnreadInputs();
  }

  /**
   * Lets a beat pass, and writes the changes that are due.
   *
   * @param wasHeard tests whether a server of a zone reported for that beat
   * @param present gives the positions of all that did
   */
  public void onBeatClosed(
      long beatUs, BiPredicate<Zone, String> wasHeard, Function<Zone, BitSet> present, long nowUs) {
    Catalog catalog = replica.catalog();
    Roster counting = catalog.rosters().inForceAt(beatUs);
    if (counting == null) {
      return;
    }
    byZone.keySet().removeIf(zone -> !catalog.placement().owns(self, zone));
    RestingProfiles resting = new RestingProfiles(counting, this);
    for (Zone zone : ownedZones()) {
      KeptZone kept = keep(zone, nowUs);
      kept.followRoster(
          catalog.rosters().amended(zone),
          counting.versionOf(zone),
          beatUs,
          server -> wasHeard.test(zone, server),
          resting);
      if (!resting.isEmpty()) {
        kept.noteHeard(present.apply(zone), beatUs);
      }
      kept.age(
          catalog.settings().timetable().beatUs(),
          server -> !zone.maintenance().containsKey(server) && wasHeard.test(zone, server),
          resting);
    }
    write(ownedZones(), zone -> isDue(zone, keep(zone, nowUs), nowUs) || isUrgent(zone));
  }

  /**
   * The readers of a recorded name have no answer until the catalog knows of its series, and
   * answers name an unread input for just as long as the catalog lists it.
   */
  private boolean isUrgent(Zone zone) {
    KeptZone kept = byZone.get(zone.number());
    if (kept == null) {
      return false;
    }
    kept.follow(replica.catalog().profiles().of(zone));
    return kept.hasNewsOfUnreadInputs() || !gainsOfRecordedNames(zone).isEmpty();
  }

  private List<Gain> gainsOfRecordedNames(Zone zone) {
    Catalog catalog = replica.catalog();
    KeptZone kept = byZone.get(zone.number());
    if (kept == null || catalog.recordedNames().isEmpty()) {
      return List.of();
    }
    kept.follow(catalog.profiles().of(zone));
    return kept.gainsAmong(catalog.recordedNames());
  }

  /** A zone is asked whether it is due only if the command has room, since that takes its turn. */
  private void write(List<Zone> candidates, Predicate<Zone> isDue) {
    Catalog catalog = replica.catalog();
    RecordProfiles.Builder command = new RecordProfiles.Builder(catalog.profiles()::includes);
    List<Zone> zones = new ArrayList<>();
    for (Zone zone : candidates) {
      if (!isWriting && !command.isFull() && isDue.test(zone)) {
        zones.add(zone);
        requireNonNull(byZone.get(zone.number())).unwritten().entrySet().stream()
            .takeWhile(any -> !command.isFull())
            .forEach(change -> command.add(zone.name(), change.getKey(), change.getValue()));
      }
    }
    if (zones.isEmpty()) {
      return;
    }
    isWriting = true;
    replica.submitPatiently(
        AsOwner.ofZones(zones, command.build(/* isRestore= */ false), catalog),
        outcome -> {
          isWriting = false;
          if (outcome.kind() == Outcome.Kind.DONE) {
            write(ownedZones(), this::isUrgent);
          }
        });
  }

  private List<Zone> ownedZones() {
    Catalog catalog = replica.catalog();
    return catalog.rosters().latest().zones().stream()
        .filter(zone -> !zone.isOfUnenrolled() && catalog.placement().owns(self, zone.number()))
        .toList();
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
