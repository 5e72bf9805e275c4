package io.leeway.catalog.state;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The budget for queries that want answers between beats. No filter can save those reports: each
 * member must be asked for each extra instant. Together such queries may about double what the
 * fleet sends, and no one of them may take more than half of that.
 */
final class PollingBudget {
  /** Reports a beat, on top of one for each source, so that a small fleet is not held back. */
  private static final int SPARE_REPORTS = 20_000;

  /** A cache. Counts do not depend on what is in it, so all replicas agree. */
  private final Map<Selector, MemberSet> membersBySelector = new HashMap<>();

  private final RosterScanner scanner;

  PollingBudget(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /**
   * Why the query does not fit, or null if it does. Queries with one selector share their reports.
   *
   * @param others every other frequent query
   */
  @Nullable String problemWith(
      Query query, Collection<Query> others, Roster roster, Timetable timetable) {
    Map<Selector, Integer> instants = new HashMap<>();
    others.forEach(other -> addInstants(other, timetable, instants));
    membersBySelector.keySet().retainAll(instants.keySet());
    long spent = reports(instants, roster);
    addInstants(query, timetable, instants);
    long total = reports(instants, roster);
    long alone = reports(addInstants(query, timetable, new HashMap<>()), roster);
    long budget = budgetOf(roster);
    if (alone > budget / 2) {
      return "this query would poll %d extra reports a beat, and one query may poll %d; make \"every\" longer, or select fewer sources"
          .formatted(alone, budget / 2);
    }
    if (total > spent && total > budget) {
      return "this query would poll %d extra reports a beat, and others use %d of the cluster's %d; make \"every\" longer, select fewer sources, or delete another query that has \"every\""
          .formatted(total - spent, spent, budget);
    }
    return null;
  }

  /** Returns whether one token's queries need no more than an equal share among so many tokens. */
  boolean fitsShare(Collection<Query> own, int owners, Roster roster, Timetable timetable) {
    Map<Selector, Integer> instants = new HashMap<>();
    own.forEach(query -> addInstants(query, timetable, instants));
    return reports(instants, roster) <= budgetOf(roster) / owners;
  }

  /**
   * The queries that no longer fit since their selectors gained members, and how many answers a
   * beat each gets instead. A query's pace is halved until it fits beside the older ones. Those
   * that want no more than an equal share, or that fit in their token's, come first, so others do
   * not slow them.
   */
  Map<String, Integer> slowDown(
      List<StandingQuery> oldestFirst, Roster roster, Timetable timetable) {
    long budget = budgetOf(roster);
    Map<String, Integer> slowed = new TreeMap<>();
    Map<Selector, Integer> granted = new HashMap<>();
    long spent = 0;
    for (StandingQuery standing : inOrderOfClaim(oldestFirst, roster, timetable)) {
      Set<Selector> selectors = selectorsOf(standing.query());
      int parts = timetable.partsNoLongerThan(standing.query().everyUs());
      while (moreReports(selectors, parts - 1, Map.of(), roster) > budget / 2
          || spent + moreReports(selectors, parts - 1, granted, roster) > budget) {
        parts /= 2;
        slowed.put(standing.id(), parts);
      }
      spent += moreReports(selectors, parts - 1, granted, roster);
      for (Selector selector : selectors) {
        granted.merge(selector, parts - 1, Math::max);
      }
    }
    membersBySelector.keySet().retainAll(granted.keySet());
    return slowed;
  }

  private List<StandingQuery> inOrderOfClaim(
      List<StandingQuery> oldestFirst, Roster roster, Timetable timetable) {
    long budget = budgetOf(roster);
    Map<String, Long> costs = new HashMap<>();
    oldestFirst.forEach(
        one ->
            costs.put(
                one.id(), reports(addInstants(one.query(), timetable, new HashMap<>()), roster)));
    List<StandingQuery> modestFirst = new ArrayList<>(oldestFirst);
    modestFirst.sort(
        comparing(one -> requireNonNull(costs.get(one.id())) > budget / oldestFirst.size()));
    long owners = oldestFirst.stream().map(StandingQuery::owner).distinct().count();
    Map<String, Map<Selector, Integer>> claimedByOwner = new HashMap<>();
    Map<String, Long> spentByOwner = new HashMap<>();
    List<StandingQuery> ordered = new ArrayList<>();
    List<StandingQuery> beyondShare = new ArrayList<>();
    for (StandingQuery one : modestFirst) {
      Map<Selector, Integer> claimed =
          claimedByOwner.computeIfAbsent(one.owner(), first -> new HashMap<>());
      int extra = timetable.partsNoLongerThan(one.query().everyUs()) - 1;
      long more = moreReports(selectorsOf(one.query()), extra, claimed, roster);
      addInstants(one.query(), timetable, claimed);
      long spent = spentByOwner.merge(one.owner(), more, Long::sum);
      (spent <= budget / owners ? ordered : beyondShare).add(one);
    }
    ordered.addAll(beyondShare);
    return ordered;
  }

  private static long budgetOf(Roster roster) {
    return roster.sources() + SPARE_REPORTS;
  }

  /** What it takes to poll some selectors at extra instants, beyond those that are granted. */
  private long moreReports(
      Set<Selector> selectors, int extra, Map<Selector, Integer> granted, Roster roster) {
    long reports = 0;
    for (Selector selector : selectors) {
      long more = Math.max(0, extra - granted.getOrDefault(selector, 0));
      reports += more * countMembers(selector, roster);
    }
    return reports;
  }

  private static Set<Selector> selectorsOf(Query query) {
    return query.expression().terms().stream().map(Term::selector).collect(toSet());
  }

  private static Map<Selector, Integer> addInstants(
      Query query, Timetable timetable, Map<Selector, Integer> instants) {
    int extra = timetable.partsNoLongerThan(query.everyUs()) - 1;
    query.expression().terms().forEach(term -> instants.merge(term.selector(), extra, Math::max));
    return instants;
  }

  private long reports(Map<Selector, Integer> instants, Roster roster) {
    long reports = 0;
    for (Map.Entry<Selector, Integer> extra : instants.entrySet()) {
      reports += (long) extra.getValue() * countMembers(extra.getKey(), roster);
    }
    return reports;
  }

  private int countMembers(Selector selector, Roster roster) {
    MemberSet known = membersBySelector.getOrDefault(selector, MemberSet.NONE);
    MemberSet selected =
        known.roster() == roster ? known : scanner.findMembers(selector, roster, known);
    membersBySelector.put(selector, selected);
    return selected.members();
  }
}
