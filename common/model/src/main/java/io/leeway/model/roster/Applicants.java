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
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The servers whose enrolment or new description is in the catalog, and does not count yet. Each is
 * a missing member of the terms that select it as it has applied, and do not count it already.
 */
public final class Applicants {
  public static final Applicants NONE =
      new Applicants(Roster.EMPTY, Roster.EMPTY, List.of(), Map.of(), Map.of(), Map.of());

  private static final Positions NOBODY = Positions.of(new BitSet());

  private final Roster roster;
  private final Zone zone;

  /** The same servers in the same positions, as the roster that counts describes them. */
  private final Zone former;

  /** The positions of those that the roster which counts does not have. */
  private final BitSet newcomers = new BitSet();

  /** The positions of those that are taken as the roster which counts describes them. */
  private final BitSet overlooked = new BitSet();

  /** By id, the zone of each that stays in it and changes nothing but its labels. */
  private final Map<String, Integer> zonesOfRelabelled;

  private Applicants(Applicants all, BitSet overlooked) {
    this.zonesOfRelabelled = all.zonesOfRelabelled;
    this.roster = all.roster;
    this.zone = all.zone;
    this.former = all.former;
    this.newcomers.or(all.newcomers);
    this.overlooked.or(overlooked);
  }

  private Applicants(
      Roster counting,
      Roster latest,
      List<Member> members,
      Map<String, Member> known,
      Map<String, Long> maintenance,
      Map<String, Integer> zonesOfRelabelled) {
    this.zonesOfRelabelled = zonesOfRelabelled;
    int number = counting.zones().size();
    List<Member> formerly = members.stream().map(one -> known.getOrDefault(one.id(), one)).toList();
    this.roster = latest;
    this.zone = new Zone(number, Zone.NOT_ENROLLED, counting.version(), members, maintenance);
    this.former = new Zone(number, Zone.NOT_ENROLLED, counting.version(), formerly, Map.of());
    for (int position = 0; position < zone.size(); position++) {
      newcomers.set(position, !known.containsKey(zone.member(position).id()));
    }
  }

  /**
   * Finds those that have applied in the latest roster, and are not so on the one that counts.
   *
   * @param isLater whether the source with an id applied only after the instant in question
   */
  public static Applicants between(Roster counting, Roster latest, Predicate<String> isLater) {
    Map<String, Member> known = new HashMap<>();
    Set<String> resting = new HashSet<>();
    List<Member> members = new ArrayList<>();
    Map<String, Long> maintenance = new HashMap<>();
    Map<String, Integer> relabelled = new HashMap<>();
    for (int number : latest.zonesUnlike(counting)) {
      Zone before = counting.zone(number);
      if (before != null) {
        before.members().forEach(member -> known.put(member.id(), member));
        resting.addAll(before.maintenance().keySet());
      }
      Zone after = latest.zone(number);
      if (after != null) {
        after.members().stream()
            .filter(member -> !after.isOfUnenrolled() || StandIns.isStandIn(member.id()))
            .forEach(members::add);
        maintenance.putAll(after.maintenance());
      }
      if (before != null && after != null && !after.isOfUnenrolled()) {
        relabelledBetween(before, after).forEach(id -> relabelled.put(id, number));
      }
    }
    members.removeIf(
        one ->
            one.equals(known.get(one.id()))
                || resting.contains(one.id())
                || isLater.test(one.id()));
    return members.isEmpty()
        ? NONE
        : new Applicants(counting, latest, members, known, maintenance, relabelled);
  }

  private static List<String> relabelledBetween(Zone before, Zone after) {
    List<String> ids = new ArrayList<>();
    for (Member member : after.members()) {
      int position = before.positionOf(member.id());
      Member old = position < 0 ? member : before.member(position);
      if (!old.equals(member)
          && old.limits().equals(member.limits())
          && old.metrics().equals(member.metrics())
          && !StandIns.isStandIn(member.id())) {
        ids.add(member.id());
      }
    }
    return ids;
  }

  /**
   * Takes some servers as applicants to the latest roster, which does not have them so.
   *
   * @param zoneOf gives a source's zone in that roster, or null if it has none
   */
  public static Applicants beyond(
      Roster latest, List<Member> applying, Function<String, @Nullable Zone> zoneOf) {
    Map<String, Member> known = new HashMap<>();
    Map<String, Long> maintenance = new HashMap<>();
    for (Member member : applying) {
      Zone home = zoneOf.apply(member.id());
      if (home != null) {
        known.put(member.id(), home.member(home.positionOf(member.id())));
        if (home.maintenance().containsKey(member.id())) {
          maintenance.put(member.id(), home.maintenance().get(member.id()));
        }
      }
    }
    return applying.isEmpty()
        ? NONE
        : new Applicants(latest, latest, applying, known, maintenance, Map.of());
  }

  /** Returns the same applicants, of which a term misses only those whose ids pass a test. */
  public Applicants only(Predicate<String> ids) {
    BitSet others = new BitSet();
    for (int position = 0; position < zone.size(); position++) {
      others.set(position, !ids.test(zone.member(position).id()));
    }
    return others.cardinality() == zone.size() ? NONE : besides(others);
  }

  /** Whether one of an expression's terms misses any of them. */
  public boolean areMissedBy(Expression expression) {
    return this != NONE && !missedBy(expression.terms()).isEmpty();
  }

  /** The same, or would miss one if its series had the labels that the server lacks. */
  public boolean mayBeMissedBy(Expression expression) {
    return areMissedBy(expression);
  }

  /** Whether a term of a gauge counts an enrolled server by a label that is changing. */
  public boolean areRelabelledIn(Expression expression) {
    if (newcomers.cardinality() == zone.size()) {
      return false;
    }
    BitSet leaving = new BitSet();
    for (Term term : expression.terms()) {
      if (term.isOfGauge()) {
        List<String> labels = new ArrayList<>(expression.by());
        term.selector().matchers().forEach(matcher -> labels.add(matcher.label()));
        countedBy(List.of(term)).stream()
            .filter(position -> labels.stream().anyMatch(label -> changes(position, label)))
            .forEach(leaving::set);
      }
    }
    return leaving.stream().anyMatch(position -> !isExpected(position));
  }

  /**
   * Returns the positions of those that one of an expression's groups counts already, and that are
   * moving to another.
   */
  public BitSet movingBetweenGroupsOf(Expression expression) {
    BitSet moving = new BitSet();
    if (expression.isGrouped() && newcomers.cardinality() < zone.size()) {
      countedBy(expression.terms()).stream()
          .filter(position -> expression.by().stream().anyMatch(label -> changes(position, label)))
          .forEach(moving::set);
    }
    return moving;
  }

  /** Returns the same applicants in the same positions, of which no term misses these. */
  public Applicants besides(BitSet positions) {
    return new Applicants(this, positions);
  }

  /** Returns the roster that they were found in, which describes them. */
  public Roster roster() {
    return roster;
  }

  /** Returns the zone that holds them. No zone of the roster that counts has its number. */
  public Zone zone() {
    return zone;
  }

  /** Returns a negative position unless the server is not yet enrolled, and joins this zone. */
  public int positionOfNewcomer(String id, int zoneNumber) {
    Zone home = roster.zone(zoneNumber);
    int position = home == null || home.positionOf(id) < 0 ? -1 : zone.positionOf(id);
    return position >= 0 && (newcomers.get(position) || isExpected(position)) ? position : -1;
  }

  /** Returns the number of its zone if one is changing only its labels, and otherwise -1. */
  public int zoneOfRelabelled(int position) {
    return zonesOfRelabelled.getOrDefault(zone.member(position).id(), -1);
  }

  /** Only the inventory's description of a server leaves its metrics open. */
  private boolean isExpected(int position) {
    return former.member(position).metrics().open();
  }

  /** Returns the positions of those that a term misses. */
  public Positions of(Term term) {
    return this == NONE ? NOBODY : Positions.of(missedBy(List.of(term)));
  }

  /** Returns how many members they add to these terms together. */
  public int countInAny(List<Term> terms) {
    BitSet added = asApplied(terms);
    added.andNot(countedBy(terms));
    return added.cardinality();
  }

  /** Whether one of these terms misses a server that another counts already. */
  public boolean divide(List<Term> terms) {
    return missedBy(terms).intersects(countedBy(terms));
  }

  /** Returns those that are new to one of the groups that an expression's {@code by} makes. */
  public Slice joiningGroupsOf(Expression expression) {
    BitSet joining = missedBy(expression.terms());
    asApplied(expression.terms()).stream()
        .filter(position -> expression.by().stream().anyMatch(label -> changes(position, label)))
        .forEach(joining::set);
    return new Slice(zone, Positions.of(joining));
  }

  /** Returns the labels of the groups that an expression's {@code by} makes of them. */
  public SortedSet<SortedMap<String, String>> groupsOf(Expression expression) {
    SortedSet<SortedMap<String, String>> groups = new TreeSet<>(Grouping.BY_VALUES);
    groups.addAll(Grouping.groupsIn(joiningGroupsOf(expression), expression));
    return groups;
  }

  private boolean changes(int position, String label) {
    String value = zone.member(position).label(label);
    return !value.equals(former.member(position).label(label));
  }

  private BitSet missedBy(List<Term> terms) {
    BitSet missed = new BitSet();
    for (Term term : terms) {
      BitSet own = asApplied(List.of(term));
      own.andNot(countedBy(List.of(term)));
      missed.or(own);
    }
    return missed;
  }

  private BitSet asApplied(List<Term> terms) {
    BitSet applying = selected(zone, terms);
    applying.andNot(overlooked);
    return applying;
  }

  private BitSet countedBy(List<Term> terms) {
    BitSet counted = selected(former, terms);
    counted.andNot(newcomers);
    return counted;
  }

  /** An empty zone is not searched, because {@link #NONE} is shared by all threads. */
  private static BitSet selected(Zone among, List<Term> terms) {
    BitSet all = new BitSet();
    for (Term term : terms) {
      Positions some = among.size() == 0 ? null : among.select(term.selector());
      if (some != null) {
        some.within(among.countingFor(MemberSet.metricOf(term))).addTo(all);
      }
    }
    return all;
  }
}
