package io.leeway.model.profile;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the holders of many series in many zones. It must not be kept while the profiles change.
 */
public final class Holdings {
  /** Two kinds are equal only if their series have the same holders in every zone met so far. */
  public record Kind(int labelsMet, String sought) {}

  private final ProfileView profiles;
  private final Int2ObjectMap<HolderIndex> byZone = new Int2ObjectOpenHashMap<>();

  /** The labels of all the jobs in the zones met so far. The set is replaced when it grows. */
  private Set<String> labels = Set.of();

  public Holdings(ProfileView profiles) {
    this.profiles = profiles;
  }

  public Holding of(SoughtSeries sought, Zone zone) {
    HolderIndex index = indexOf(zone);
    return index.holdersOf(sought, labels);
  }

  /** Returns the positions of the servers that list each group. They must not be changed. */
  public Map<List<String>, BitSet> byGroup(SoughtGroups sought, Zone zone) {
    return indexOf(zone).holdersOf(sought);
  }

  public List<Profile> profilesOf(Zone zone, Member member) {
    ProfileRecord known = profiles.of(zone).of(member.id());
    return known == null ? List.of() : known.current();
  }

  private HolderIndex indexOf(Zone zone) {
    HolderIndex index = byZone.get(zone.number());
    if (index == null || !index.isOf(zone)) {
      index = profiles.of(zone).indexOf(zone);
      byZone.put(zone.number(), index);
      if (!labels.containsAll(index.labels())) {
        labels = new HashSet<>(labels);
        labels.addAll(index.labels());
      }
    }
    return index;
  }

  public Kind kindOf(SoughtSeries sought) {
    return new Kind(labels.size(), sought.keyAmong(labels));
  }
}
