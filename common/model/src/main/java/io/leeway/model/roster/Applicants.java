package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The servers whose enrolment is in the catalog, and does not count yet. They are running and no
 * report of theirs can be used, so each is a missing member of the queries that select it.
 */
public final class Applicants {
  public static final Applicants NONE =
      new Applicants(Roster.EMPTY, Roster.EMPTY, List.of(), Map.of());

  private static final Positions NOBODY = Positions.of(new BitSet());

  private final Roster roster;
  private final Zone zone;

  private Applicants(
      Roster counting, Roster latest, List<Member> members, Map<String, Long> maintenance) {
    this.roster = latest;
    this.zone =
        new Zone(
            counting.zones().size(), Zone.NOT_ENROLLED, counting.version(), members, maintenance);
  }

  /** Finds those that have enrolled in the latest roster, and are not on the one that counts. */
  public static Applicants between(Roster counting, Roster latest) {
    Set<String> known = new HashSet<>();
    List<Member> members = new ArrayList<>();
    Map<String, Long> maintenance = new HashMap<>();
    for (int number : latest.zonesUnlike(counting)) {
      Zone before = counting.zone(number);
      if (before != null) {
        before.members().forEach(member -> known.add(member.id()));
      }
      Zone after = latest.zone(number);
      if (after != null && !after.isOfUnenrolled()) {
        members.addAll(after.members());
        maintenance.putAll(after.maintenance());
      }
    }
    members.removeIf(member -> known.contains(member.id()));
    return members.isEmpty() ? NONE : new Applicants(counting, latest, members, maintenance);
  }

  /** Returns the roster that they were found in, which describes them. */
  public Roster roster() {
    return roster;
  }

  /** Returns the zone that holds them. No zone of the roster that counts has its number. */
  public Zone zone() {
    return zone;
  }

  /** Returns the positions of those that are members of a term. */
  public Positions of(Term term) {
    Positions selected = this == NONE ? null : zone.select(term.selector());
    return selected == null ? NOBODY : selected.within(zone.countingFor(MemberSet.metricOf(term)));
  }

  /** Returns how many are members of any of these terms. */
  public int countInAny(List<Term> terms) {
    BitSet all = new BitSet();
    terms.forEach(term -> of(term).addTo(all));
    return all.cardinality();
  }

  /** Returns the labels of the groups that an expression's {@code by} makes of them. */
  public SortedSet<SortedMap<String, String>> groupsOf(Expression expression) {
    SortedSet<SortedMap<String, String>> groups = new TreeSet<>(Grouping.BY_VALUES);
    for (Term term : expression.terms()) {
      groups.addAll(Grouping.groupsIn(new Slice(zone, of(term)), expression));
    }
    return groups;
  }
}
