package io.leeway.coordinator.profile;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.profile.NewNames.Gain;
import io.leeway.coordinator.profile.NewNames.Unread;
import io.leeway.link.HeardProfiles;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ProfileRecord.Rest;
import io.leeway.model.profile.ProfileTable;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of one zone that this coordinator owns: the catalog's, with the changes that are yet
 * to be written. A name counts as soon as it is heard. It is forgotten once its server has been
 * heard in service without it for {@link CatalogTimes#FORGOTTEN_NAME_US}, and no server that has it
 * has been in maintenance since before then.
 */
final class KeptZone {
  /** A start or a deploy changes profiles for several beats, and others should know of it soon. */
  private static final int WRITES_AT_ONCE = 10;

  /** A zone's distinct profiles may take this much memory, and more for each of its servers. */
  private static final long ROOM_BYTES = 512_000;

  private static final long ROOM_BYTES_PER_SERVER = 1_000;

  /** A zone keeps the records of at most so many retired servers. */
  private static final int MOST_RETIRED = 100;

  /** One of a server's former profiles, by the time at which it ended. */
  private record Loss(String server, long untilUs) {}

  private record Heard(Profile profile, long atUs) {}

  /** A write may land late or twice, so each change of the catalog is compared with these. */
  private final Map<String, Heard> heard = new HashMap<>();

  /** The roster may say so of a server for a beat or two after its new agent's profile has come. */
  private final Set<String> withOnlyGauges = new HashSet<>();

  private final SortedMap<String, @Nullable ProfileRecord> unwritten = new TreeMap<>();

  /** How long each server has been heard in service since each of its losses. */
  private final Map<Loss, Long> waitedUs = new HashMap<>();

  private final TokenBucket writes;

  private ZoneProfiles stored = ZoneProfiles.none();

  /** Null until it is next needed, once there has been a change. */
  private @Nullable ZoneProfiles current;

  /** Counts the memory of the current profiles. */
  private ProfileTable table = new ProfileTable();

  private long followedVersion = -1;
  private @Nullable Zone followed;
  private boolean isAnyResting;

  /** By position in that version, the last beat at which each was heard while any was resting. */
  private long[] heardAtUs = {};

  KeptZone(long nowUs) {
    this.writes = new TokenBucket(WRITES_AT_ONCE, 1e6 / CatalogTimes.PROFILE_WRITE_US, nowUs);
  }

  ZoneProfiles current() {
    if (current == null) {
      current = stored.with(unwritten);
    }
    return current;
  }

  /** Takes the catalog's profiles, which a write of its own or a restore may have changed. */
  void follow(ZoneProfiles inCatalog) {
    if (inCatalog != stored) {
      stored = inCatalog;
      unwritten.entrySet().removeIf(it -> Objects.equals(it.getValue(), stored.of(it.getKey())));
      current = null;
      table = new ProfileTable();
      current().byServer().forEach(this::count);
      heard.forEach(this::list);
      followedVersion = -1;
    }
  }

  /** Takes profiles that were sent with the reports of a beat. */
  void onHeard(HeardProfiles news, Zone zone, long beatUs, double fullnessOfCatalog) {
    long room = fullnessOfCatalog > 1 ? 0 : ROOM_BYTES + ROOM_BYTES_PER_SERVER * zone.size();
    for (HeardProfiles.OfServer server : news.servers()) {
      if (zone.positionOf(server.id()) >= 0) {
        Profile sent =
            fullnessOfCatalog > 0.5 ? server.profile().withoutValues() : server.profile();
        Heard latest = new Heard(table.fitted(sent, room), beatUs + 1);
        heard.put(server.id(), latest);
        list(server.id(), latest);
        followedVersion = -1;
      }
    }
  }

  /**
   * Dates the starts of maintenance, and drops the servers that have left. It also notes those
   * whose agents no longer have inputs, since such an agent sends no profile.
   *
   * @param counting the version of the zone for a beat, which may be behind the latest
   */
  void followRoster(
      Zone latest, Zone counting, long beatUs, Predicate<String> isHeard, RestingProfiles resting) {
    isAnyResting = !resting.isEmpty();
    if (counting.version() == followedVersion) {
      return;
    }
    followedVersion = counting.version();
    withOnlyGauges.clear();
    for (String server : counting.maintenance().keySet()) {
      // An agent with only gauges sends no profile, but its maintenance needs a date too.
      if (recordOf(server) == null && hasOnlyGauges(counting.member(counting.positionOf(server)))) {
        change(server, ProfileRecord.of(Profile.EMPTY));
      }
    }
    if (followed != null && isAnyResting) {
      // Nor does it leave a record, unless it is given one as it goes.
      counting.positionsUnlike(followed).stream()
          .mapToObj(followed::occupant)
          .filter(gone -> gone != null && hasOnlyGauges(gone) && recordOf(gone.id()) == null)
          .filter(gone -> counting.positionOf(gone.id()) < 0)
          .forEach(gone -> change(gone.id(), ProfileRecord.of(Profile.EMPTY)));
    }
    for (Map.Entry<String, ProfileRecord> entry : current().byServer().entrySet()) {
      String server = entry.getKey();
      ProfileRecord record = entry.getValue();
      int position = latest.positionOf(server);
      if (position < 0 && counting.positionOf(server) < 0) {
        heard.remove(server);
        change(
            server,
            record.labelsIfRetired() == null
                ? retired(server, record, latest, isHeard, resting)
                : record);
        continue;
      } else if (record.labelsIfRetired() != null) {
        // Its id has enrolled again.
        record = ProfileRecord.of(Profile.UNLISTED);
      }
      if (position < 0) {
        heard.remove(server);
      } else if (hasOnlyGauges(latest.member(position))) {
        withOnlyGauges.add(server);
        record = record.listing(Profile.EMPTY, beatUs + 1);
      } else if (heard.containsKey(server)) {
        record = record.listing(heard.get(server).profile(), heard.get(server).atUs());
      }
      if (counting.maintenance().containsKey(server)) {
        Rest begun = new Rest(beatUs, !isHeard.test(server));
        record = record.with(Objects.requireNonNullElse(record.rest(), begun));
      } else if (!latest.maintenance().containsKey(server) || hasLeftMaintenance(server, isHeard)) {
        record = record.with(null);
      }
      change(server, record);
    }
    if (followed != null) {
      counting.positionsUnlike(followed).stream()
          .filter(position -> position < heardAtUs.length)
          .forEach(position -> heardAtUs[position] = 0);
    }
    followed = counting;
  }

  /**
   * Tests a server in service whose next window is about to begin. That window keeps a restored
   * start, but not the start of one that has just ended.
   */
  private boolean hasLeftMaintenance(String server, Predicate<String> isHeard) {
    return isHeard.test(server) || (followed != null && followed.maintenance().containsKey(server));
  }

  /** Notes who in service was heard at a beat. It must follow the roster of that beat first. */
  void noteHeard(BitSet present, long beatUs) {
    Zone zone = requireNonNull(followed);
    heardAtUs =
        heardAtUs.length < zone.slots() ? Arrays.copyOf(heardAtUs, zone.slots()) : heardAtUs;
    present.stream().filter(at -> at < heardAtUs.length).forEach(at -> heardAtUs[at] = beatUs);
  }

  /**
   * Returns what is left of a retired server's record. That is nothing, unless it outlasted a
   * server in maintenance, and no server that is like it can show as much.
   */
  private @Nullable ProfileRecord retired(
      String server,
      ProfileRecord record,
      Zone latest,
      Predicate<String> isHeard,
      RestingProfiles resting) {
    int position = followed == null ? -1 : followed.positionOf(server);
    if (position < 0 || position >= heardAtUs.length || resting.isEmpty()) {
      return null;
    }
    Member member = requireNonNull(followed).member(position);
    long untilUs =
        Math.min(
            heardAtUs[position] + 1,
            record.rest() == null ? Long.MAX_VALUE : record.rest().sinceUs());
    ProfileRecord whole = withGauges(record, member);
    ProfileRecord left =
        whole
            .retired(member.labels(), untilUs)
            .forgetting(old -> !resting.wereOutlastedBy(old, Profile.EMPTY));
    if (left.former().isEmpty() || current().retired().size() >= MOST_RETIRED) {
      return null;
    }
    for (Member other : latest.members()) {
      ProfileRecord its =
          other.labels().equals(member.labels()) ? withGauges(recordOf(other.id()), other) : null;
      if (its != null
          && whole
              .profiles()
              .allMatch(it -> its.listed().includesAll(it) && !its.listed().lacksValuesOf(it))
          && !latest.maintenance().containsKey(other.id())
          && isHeard.test(other.id())) {
        return null;
      }
    }
    return left;
  }

  private static ProfileRecord withGauges(@Nullable ProfileRecord record, Member member) {
    ProfileRecord known = record == null ? ProfileRecord.of(Profile.EMPTY) : record;
    return new ProfileRecord(
        known.listed().withGauges(member.metrics().names()), known.former(), known.rest());
  }

  private static boolean hasOnlyGauges(Member member) {
    return !member.metrics().inputs() && !member.metrics().open();
  }

  /** Lets time pass for the former profiles of the servers that are heard, and are in service. */
  void age(long elapsedUs, Predicate<String> isHealthy, RestingProfiles resting) {
    for (Loss loss : List.copyOf(waitedUs.keySet())) {
      ProfileRecord record = recordOf(loss.server());
      Predicate<ProfileRecord.Former> isOfLoss = old -> old.untilUs() == loss.untilUs();
      if (record == null || record.former().stream().noneMatch(isOfLoss)) {
        waitedUs.remove(loss);
      } else if ((record.labelsIfRetired() != null || isHealthy.test(loss.server()))
          && waitedUs.merge(loss, elapsedUs, Long::sum) >= CatalogTimes.FORGOTTEN_NAME_US) {
        waitedUs.put(loss, 0L);
        // An input that has not been read since its agent restarted may still have its names.
        ProfileRecord left =
            record.forgetting(
                isOfLoss
                    .and(old -> !record.listed().hasUnreadJobOf(old.profile()))
                    .and(old -> !resting.wereOutlastedBy(old, record.listed())));
        change(
            loss.server(), left.labelsIfRetired() != null && left.former().isEmpty() ? null : left);
      }
    }
  }

  /** Returns the changes that the catalog lacks, by server. Null removes a record. */
  SortedMap<String, @Nullable ProfileRecord> unwritten() {
    return unwritten;
  }

  /** Returns the unwritten changes that give their servers one of some names, or may do so. */
  List<Gain> gainsAmong(Set<String> names) {
    Map<List<Profile>, List<String>> byChange = new LinkedHashMap<>();
    for (Map.Entry<String, @Nullable ProfileRecord> change : unwritten.entrySet()) {
      ProfileRecord old = stored.of(change.getKey());
      Profile before = old == null ? Profile.EMPTY : old.listed();
      Profile after = change.getValue() == null ? Profile.EMPTY : change.getValue().listed();
      if (!before.equals(after)) {
        byChange
            .computeIfAbsent(
                List.of(before.withoutValues(), after.withoutValues()), first -> new ArrayList<>())
            .add(change.getKey());
      }
    }
    List<Gain> gains = new ArrayList<>(0);
    byChange.forEach(
        (change, servers) -> {
          Profile before = change.get(0);
          Profile after = change.get(1);
          List<String> gained =
              names.stream()
                  .filter(name -> after.hasName(name) && !before.hasName(name))
                  .sorted()
                  .toList();
          if (!after.isListed() || !gained.isEmpty()) {
            gains.add(new Gain(List.copyOf(servers), after.isListed() ? gained : List.of()));
          }
        });
    return gains;
  }

  /** Returns whether the catalog is wrong about which of some server's inputs are unread. */
  boolean hasNewsOfUnreadInputs() {
    return unwritten.entrySet().stream()
        .anyMatch(it -> !unreadJobsOf(it.getValue()).equals(unreadJobsOf(stored.of(it.getKey()))));
  }

  /** Returns the servers with an unread input that the catalog does not list. */
  List<Unread> unwrittenUnreadInputs() {
    List<Unread> found = new ArrayList<>(0);
    Map<List<Job>, Profile> alike = new HashMap<>(0);
    unwritten.forEach(
        (server, record) -> {
          List<Job> jobs = unreadJobsOf(record);
          if (!unreadJobsOf(stored.of(server)).containsAll(jobs)) {
            found.add(new Unread(server, alike.computeIfAbsent(jobs, Profile::of)));
          }
        });
    return found;
  }

  private static List<Job> unreadJobsOf(@Nullable ProfileRecord record) {
    return record == null ? List.of() : record.listed().unreadJobs();
  }

  boolean mayWrite(long nowUs) {
    return writes.tryTake(nowUs);
  }

  private void list(String server, Heard latest) {
    if (withOnlyGauges.contains(server)) {
      return;
    }
    ProfileRecord old = recordOf(server);
    change(
        server,
        old == null || old.labelsIfRetired() != null
            ? ProfileRecord.of(latest.profile())
            : withLostValues(old.listing(latest.profile(), latest.atUs()), old));
  }

  /** A change drops a former profile that has lost only values, which one that rests may need. */
  private ProfileRecord withLostValues(ProfileRecord next, ProfileRecord old) {
    List<ProfileRecord.Former> former = new ArrayList<>(next.former());
    for (ProfileRecord.Former dropped : old.former()) {
      if (isAnyResting
          && former.size() < ProfileRecord.MAX_FORMER
          && next.listed().includesAll(dropped.profile())
          && next.listed().lacksValuesOf(dropped.profile())
          && !former.contains(dropped)) {
        former.add(dropped);
      }
    }
    former.sort(Comparator.comparingLong(ProfileRecord.Former::untilUs));
    return new ProfileRecord(next.listed(), former, next.rest());
  }

  private @Nullable ProfileRecord recordOf(String server) {
    return unwritten.getOrDefault(server, stored.of(server));
  }

  private void change(String server, @Nullable ProfileRecord record) {
    ProfileRecord old = recordOf(server);
    if (Objects.equals(old, record)) {
      return;
    }
    ProfileRecord kept = record == null ? null : count(server, record);
    table.remove(old);
    current = null;
    if (Objects.equals(kept, stored.of(server))) {
      unwritten.remove(server);
    } else {
      unwritten.put(server, kept);
    }
  }

  private ProfileRecord count(String server, ProfileRecord record) {
    record.former().forEach(old -> waitedUs.putIfAbsent(new Loss(server, old.untilUs()), 0L));
    return table.add(record);
  }
}
