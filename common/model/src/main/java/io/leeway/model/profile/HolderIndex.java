package io.leeway.model.profile;

import static java.util.Objects.requireNonNullElse;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups one version of a zone by its few kinds of server, so that a search tests each kind once.
 */
final class HolderIndex {
  /** One-off questions can seek any number of series, so the results are dropped at this many. */
  private static final int MOST_KEPT = 10_000;

  private static final int MOST_GROUPINGS_KEPT = 500;

  record Kind(List<Profile> profiles, List<Profile> former, MemberMetrics gauges) {}

  /**
   * What an earlier index found, so that the next need look only at the servers that have changed.
   *
   * @param changed the ids of those whose profiles have
   */
  record Earlier(Zone zone, Map<Kind, BitSet> byKind, Set<String> changed) {
    /** Beyond this many changes it is not kept, since they may add up for ever. */
    private static final int MOST_CHANGED = 200;

    @Nullable Earlier after(Set<String> changes) {
      Set<String> all = new HashSet<>(changed);
      all.addAll(changes);
      return all.size() > MOST_CHANGED ? null : new Earlier(zone, byKind, all);
    }

    private BitSet positionsChangedIn(Zone later) {
      BitSet positions = new BitSet();
      for (int position = Math.max(zone.slots(), later.slots()) - 1; position >= 0; position--) {
        positions.set(position, zone.occupant(position) != later.occupant(position));
      }
      changed.stream().mapToInt(later::positionOf).filter(at -> at >= 0).forEach(positions::set);
      return positions;
    }
  }

  /** Servers in maintenance that differ only in their labels, and in those of their series. */
  record RestingKind(ProfileRecord names, MemberMetrics gauges) {}

  /** The positions of one such kind: all of them, and those of each record with its values. */
  record Resting(BitSet positions, Map<ProfileRecord, BitSet> byRecord) {
    private void add(int position, ProfileRecord record) {
      positions.set(position);
      byRecord.computeIfAbsent(record, first -> new BitSet()).set(position);
    }
  }

  private final Zone zone;
  private final Map<Kind, BitSet> byKind = new HashMap<>();
  private final Set<String> labels = new HashSet<>();
  private final Map<String, Holding> bySought = new HashMap<>();
  private final Map<Holding, Holding> distinct = new HashMap<>();
  private final ZoneProfiles profiles;
  private final Map<String, Map<List<String>, BitSet>> byGroups = new HashMap<>(0);

  /** Values of labels make many more kinds, so this is made only once a search needs them. */
  private @Nullable Map<Profile, BitSet> byListed;

  private @Nullable Map<RestingKind, Resting> resting;

  HolderIndex(Zone zone, ZoneProfiles profiles, @Nullable Earlier earlier) {
    this.zone = zone;
    this.profiles = profiles;
    BitSet unknown = earlier == null ? zone.occupied() : earlier.positionsChangedIn(zone);
    if (earlier != null) {
      earlier.byKind().forEach((kind, positions) -> byKind.put(kind, (BitSet) positions.clone()));
      byKind.values().forEach(positions -> positions.andNot(unknown));
      byKind.values().removeIf(BitSet::isEmpty);
    }
    for (int at = unknown.nextSetBit(0); at >= 0; at = unknown.nextSetBit(at + 1)) {
      Member member = zone.occupant(at);
      if (member != null) {
        positionsOf(member, profiles.of(member.id())).set(at);
      }
    }
    for (Kind kind : byKind.keySet()) {
      Stream.concat(kind.profiles().stream(), kind.former().stream())
          .flatMap(it -> it.jobs().stream())
          .forEach(job -> labels.addAll(job.labels().keySet()));
    }
  }

  /** Returns the positions of the servers in maintenance, which are not to be changed. */
  Map<RestingKind, Resting> resting() {
    if (resting == null) {
      resting = new LinkedHashMap<>();
      for (String id : zone.maintenance().keySet()) {
        int position = zone.positionOf(id);
        ProfileRecord record = requireNonNullElse(profiles.of(id), ProfileRecord.of(Profile.EMPTY));
        RestingKind kind = new RestingKind(record.withoutValues(), zone.member(position).metrics());
        resting
            .computeIfAbsent(kind, first -> new Resting(new BitSet(), new LinkedHashMap<>()))
            .add(position, record);
      }
    }
    return resting;
  }

  Earlier asEarlier() {
    return new Earlier(zone, byKind, Set.of());
  }

  boolean isOf(Zone version) {
    return zone == version;
  }

  Set<String> labels() {
    return labels;
  }

  /** Takes a set that has all of its {@link #labels}. */
  Holding holdersOf(SoughtSeries sought, Set<String> among) {
    String key = sought.keyAmong(among);
    Holding holding = bySought.get(key);
    if (holding == null) {
      if (bySought.size() == MOST_KEPT) {
        bySought.clear();
        distinct.clear();
      }
      holding = distinct.computeIfAbsent(search(sought), first -> first);
      bySought.put(key, holding);
    }
    return holding;
  }

  Map<List<String>, BitSet> holdersOf(SoughtGroups sought) {
    if (byGroups.size() == MOST_GROUPINGS_KEPT) {
      byGroups.clear();
    }
    return byGroups.computeIfAbsent(sought.toString(), first -> search(sought));
  }

  private Map<List<String>, BitSet> search(SoughtGroups sought) {
    Map<List<String>, BitSet> found = new HashMap<>();
    byListed()
        .forEach(
            (profile, positions) -> {
              for (List<String> group : sought.listedIn(profile)) {
                found.computeIfAbsent(group, first -> new BitSet()).or(positions);
              }
            });
    return found;
  }

  private Map<Profile, BitSet> byListed() {
    if (byListed == null) {
      Map<Profile, BitSet> all = new HashMap<>();
      for (int position = 0; position < zone.slots(); position++) {
        Member member = zone.occupant(position);
        ProfileRecord known = member == null ? null : profiles.of(member.id());
        for (Profile profile : known == null ? List.<Profile>of() : known.current()) {
          all.computeIfAbsent(profile, first -> new BitSet()).set(position);
        }
      }
      byListed = all;
    }
    return byListed;
  }

  private Holding search(SoughtSeries sought) {
    Holding found = new Holding(new BitSet(), new BitSet(), new BitSet());
    byKind.forEach(
        (kind, positions) -> {
          List<String> gauges = kind.gauges().names();
          if (kind.profiles().stream().anyMatch(it -> sought.mayBeIn(it, gauges::contains))) {
            found.holders().or(positions);
          } else if (!kind.profiles().get(0).isListed()) {
            found.unprofiled().or(positions);
          } else if (kind.former().stream().anyMatch(it -> sought.mayBeIn(it, gauges::contains))) {
            found.former().or(positions);
          }
        });
    return found;
  }

  private BitSet positionsOf(Member member, @Nullable ProfileRecord known) {
    Kind kind = new Kind(profilesOf(member, known), formerOf(known), member.metrics());
    return byKind.computeIfAbsent(kind, first -> new BitSet());
  }

  private static List<Profile> formerOf(@Nullable ProfileRecord known) {
    return known == null
        ? List.of()
        : known.profiles().skip(1).map(Profile::withoutValues).toList();
  }

  /** An agent with no inputs sends no profile, since the roster already lists its gauges. */
  private static List<Profile> profilesOf(Member member, @Nullable ProfileRecord known) {
    if (known != null) {
      return known.current().stream().map(Profile::withoutValues).toList();
    }
    boolean mayHaveAny = member.metrics().inputs() || member.metrics().open();
    return List.of(mayHaveAny ? Profile.UNLISTED : Profile.EMPTY);
  }
}
