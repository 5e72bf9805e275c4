package io.leeway.model.roster;

import io.leeway.model.formula.LabelMap;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that an expression's {@code by} makes of a roster. It remembers the last roster,
 * so that only the members that have changed since are looked at.
 */
public final class Grouping {
  /** Each group is a term at every coordinator, and a line in every answer. */
  public static final int MAX_GROUPS = 1_000;

  /** The order of an answer's groups. */
  public static final Comparator<SortedMap<String, String>> BY_VALUES =
      Comparator.comparing(
              (SortedMap<String, String> labels) -> labels.values().toArray(String[]::new),
              Arrays::compare)
          .thenComparing(labels -> labels.keySet().toArray(String[]::new), Arrays::compare);

  private final Expression expression;
  private final RosterScanner scanner;

  /**
   * By group, how many members its terms have together. It is null if there were too many groups.
   */
  private @Nullable Map<SortedMap<String, String>, Integer> counts;

  /** The groups that are counted, in order, or null if they have changed. */
  private @Nullable List<SortedMap<String, String>> sorted;

  private @Nullable List<Term> distinctTerms;
  private Roster counted = Roster.EMPTY;

  public Grouping(Expression expression, RosterScanner scanner) {
    this.scanner = scanner;
    this.expression = expression;
  }

  /**
   * Returns each group's labels, in the order of their values, or nothing if there are too many. It
   * is the same list as the last unless a group has come or gone.
   */
  public Optional<List<SortedMap<String, String>>> findGroups(Roster roster) {
    Map<SortedMap<String, String>, Integer> found =
        counts == null ? count(roster) : update(counts, roster);
    counts = found.size() > MAX_GROUPS ? null : found;
    counted = roster;
    if (counts == null) {
      sorted = null;
    } else if (sorted == null) {
      sorted = found.keySet().stream().sorted(BY_VALUES).toList();
    }
    return Optional.ofNullable(sorted);
  }

  /** Returns whether there are too many groups. It looks at no member if there cannot be. */
  public boolean areTooManyIn(Roster roster) {
    long members = 0;
    for (Term term : termsToCount()) {
      members += scanner.findMembers(term, roster).members();
    }
    long most = 1;
    for (String label : members > MAX_GROUPS ? expression.by() : List.<String>of()) {
      // Members that lack the label may be in two groups, of which only one has it.
      most = Math.min(members, most * (1 + scanner.mostValuesOf(label, roster)));
    }
    return most > MAX_GROUPS && findGroups(roster).isEmpty();
  }

  /** Stops once there are too many groups. */
  private Map<SortedMap<String, String>, Integer> count(Roster roster) {
    Map<SortedMap<String, String>, Integer> found = new HashMap<>();
    for (Term term : termsToCount()) {
      for (Slice slice : scanner.scan(scanner.findMembers(term, roster).slices())) {
        int together = areAllInOneGroup(slice.zone()) ? slice.positions().size() : 1;
        for (int member = 0; member < slice.positions().size(); member += together) {
          Member first = slice.zone().member(slice.positions().get(member));
          found.merge(groupOf(first, expression), together, Integer::sum);
        }
        if (found.size() > MAX_GROUPS) {
          return found;
        }
      }
    }
    return found;
  }

  private boolean areAllInOneGroup(Zone zone) {
    return expression.by().stream()
        .allMatch(
            label ->
                zone.labelNames().contains(label)
                    ? zone.commonNames().allHave(label) && zone.byValueOf(label).size() == 1
                    : !expression.isOfGauges());
  }

  private Map<SortedMap<String, String>, Integer> update(
      Map<SortedMap<String, String>, Integer> known, Roster roster) {
    RosterDifference difference = scanner.differenceBetween(counted, roster);
    int before = known.size();
    boolean hasAnyLeft = false;
    for (Term term : termsToCount()) {
      for (SlotChange change : scanner.scan(difference.changesOf(term.selector()))) {
        if (change.countsFor(MemberSet.metricOf(term))) {
          known.merge(groupOf(change.member(), expression), change.gain(), Integer::sum);
          hasAnyLeft |= !change.joins();
        }
      }
    }
    boolean hasGained = known.size() > before;
    boolean hasLost = hasAnyLeft && known.values().removeIf(members -> members == 0);
    sorted = hasGained || hasLost ? null : sorted;
    return known;
  }

  /** Terms that have the same members need to be counted only once. */
  private List<Term> termsToCount() {
    if (distinctTerms == null) {
      Set<List<Object>> seen = new HashSet<>();
      distinctTerms =
          expression.terms().stream()
              .filter(term -> seen.add(List.of(term.selector(), MemberSet.metricOf(term))))
              .toList();
    }
    return distinctTerms;
  }

  /** Returns the labels of the groups that an expression makes of some members. */
  public static Set<SortedMap<String, String>> groupsIn(Slice slice, Expression expression) {
    Set<SortedMap<String, String>> groups = new HashSet<>();
    for (int i = 0; i < slice.positions().size(); i++) {
      groups.add(groupOf(slice.zone().member(slice.positions().get(i)), expression));
    }
    return groups;
  }

  /**
   * Returns the labels of a member's group. A label that the member lacks is left out if its series
   * are grouped by it, and is otherwise empty.
   */
  public static SortedMap<String, String> groupOf(Member member, Expression expression) {
    SortedMap<String, String> labels = new TreeMap<>();
    for (String name : expression.by()) {
      String value = member.label(name);
      if (!value.isEmpty()
          || expression.hasGuards()
          || (expression.isOfGauges() && !member.metrics().inputs())) {
        labels.put(name, value);
      }
    }
    return LabelMap.of(labels);
  }
}
