package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.LastReported.InZone;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.model.profile.Holdings;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.profile.Profile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Counts the holders of each of a term's groups, by the values of labels in their profiles. */
record GroupHolders(SoughtSeries sought, MemberSet members, Holdings holdings) {
  /**
   * The groups that some missing members may have had.
   *
   * @param labels those for which each group has a value, in order
   * @param isOpen whether one of the members does not list a label's values, and may have had any
   */
  record Groups(List<String> labels, Set<List<String>> listed, boolean isOpen) {}

  /** Decides whether a group can do without so many of its servers, beside so many others. */
  interface Spares {
    boolean test(int gone, int left);
  }

  /** It leaves out any label that one of the servers has itself, which is not one of its series. */
  Groups groupsOf(List<InZone> servers, List<String> keys) {
    List<String> labels = new ArrayList<>(keys);
    Set<Profile> profiles = new HashSet<>();
    for (InZone some : servers) {
      Zone zone = members.roster().zone(some.zone());
      if (zone != null) {
        for (int position : holdersAmong(some, zone)) {
          Member member = zone.member(position);
          labels.removeIf(member.labels()::containsKey);
          profiles.addAll(holdings.profilesOf(zone, member));
        }
      }
    }
    Set<List<String>> listed = new HashSet<>();
    boolean isOpen = false;
    for (Profile profile : profiles) {
      List<List<String>> own = sought.by(labels).narrowerThanHoldersIn(profile);
      isOpen |= own == null;
      listed.addAll(own == null ? List.of() : own);
    }
    return new Groups(labels, listed, isOpen);
  }

  /**
   * Counts the holders among some servers that do not list the values of one of some labels. It
   * stops as soon as they are too many.
   */
  int countUnlisting(List<InZone> servers, List<String> labels, IntPredicate areTooMany) {
    int count = 0;
    for (InZone some : servers) {
      Zone zone = members.roster().zone(some.zone());
      if (zone != null) {
        for (int position : holdersAmong(some, zone)) {
          Member member = zone.member(position);
          List<String> ofSeries = new ArrayList<>(labels);
          ofSeries.removeIf(member.labels()::containsKey);
          if (holdings.profilesOf(zone, member).stream()
              .anyMatch(profile -> sought.mayHaveAnyValueIn(profile, ofSeries))) {
            count++;
            if (areTooMany.test(count)) {
              return count;
            }
          }
        }
      }
    }
    return count;
  }

  private int[] holdersAmong(InZone some, Zone zone) {
    return some.sources().within(holdings.of(sought, zone).holders()).stream().toArray();
  }

  boolean includeAnyOf(List<InZone> servers) {
    return servers.stream()
        .anyMatch(
            some -> {
              Zone zone = members.roster().zone(some.zone());
              return zone != null && some.sources().anyIn(holdings.of(sought, zone).holders());
            });
  }

  /**
   * Returns those of some groups that lack too many of their holders. It stops at the first zone by
   * which all have enough.
   */
  Set<List<String>> shortAmong(Groups groups, MissingMembers missing, Spares spares) {
    Map<List<String>, Integer> gone = new HashMap<>();
    groups.listed().forEach(group -> gone.put(group, 0));
    Map<List<String>, Integer> all = new HashMap<>(gone);
    for (MissingMembers.Part part :
        all.isEmpty() ? List.<MissingMembers.Part>of() : missing.parts()) {
      if (part.zone() == members.roster().zone(part.zone().number())) {
        addHolders(part.zone(), part.sources(), groups.labels(), gone);
      }
    }
    for (MemberSet.Slice slice : members.slices()) {
      if (all.isEmpty()) {
        break;
      }
      addHolders(slice.zone(), slice.positions(), groups.labels(), all);
      all.entrySet()
          .removeIf(
              group -> {
                int lost = gone.getOrDefault(group.getKey(), 0);
                return spares.test(lost, group.getValue() - lost);
              });
    }
    return all.keySet();
  }

  private void addHolders(
      Zone zone, Positions servers, List<String> labels, Map<List<String>, Integer> counts) {
    if (!zone.isOfUnenrolled()) {
      Map<List<String>, BitSet> byGroup = holdings.byGroup(sought.by(labels), zone);
      counts.replaceAll(
          (group, sofar) -> {
            BitSet holders = byGroup.get(group);
            return holders == null ? sofar : sofar + HolderCount.countIn(servers, holders);
          });
    }
  }
}
