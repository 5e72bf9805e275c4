package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the groups that an expression's {@code by} makes of a roster. It remembers the last roster,
 * so that only the zones that have changed since are searched.
 */
public final class Grouping {
  /** Each group is a term at every coordinator, and a line in every answer. */
  public static final int MAX_GROUPS = 1_000;

  /** The order of an answer's groups. */
  public static final Comparator<SortedMap<String, String>> BY_VALUES =
      Comparator.comparing(labels -> labels.values().toArray(String[]::new), Arrays::compare);

  private final Expression expression;
  private final RosterScanner scanner;
  private final Map<Selector, MemberSet> membersBySelector = new HashMap<>();
  private Map<Slice, Set<SortedMap<String, String>>> bySlice = Map.of();

  public Grouping(Expression expression, RosterScanner scanner) {
    this.scanner = scanner;
    this.expression = expression;
  }

  /** Each group's labels, in the order of their values; nothing if there are too many. */
  public Optional<List<SortedMap<String, String>>> findGroups(Roster roster) {
    Map<Slice, Set<SortedMap<String, String>>> known = bySlice;
    bySlice = new HashMap<>();
    Set<SortedMap<String, String>> groups = new HashSet<>();
    for (Term term : expression.terms()) {
      MemberSet selected =
          scanner.findMembers(
              term.selector(),
              roster,
              membersBySelector.getOrDefault(term.selector(), MemberSet.NONE));
      membersBySelector.put(term.selector(), selected);
      for (Slice slice : scanner.scan(selected.countingFor(term).slices())) {
        groups.addAll(
            bySlice.computeIfAbsent(
                slice,
                first ->
                    Objects.requireNonNullElseGet(
                        known.get(slice), () -> groupsIn(slice, expression))));

        if (groups.size() > MAX_GROUPS) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(groups.stream().sorted(BY_VALUES).toList());
  }

  /** Returns the labels of the groups that an expression makes of some members. */
  public static Set<SortedMap<String, String>> groupsIn(Slice slice, Expression expression) {
    Set<SortedMap<String, String>> groups = new HashSet<>();
    for (int i = 0; i < slice.positions().size(); i++) {
      Member member = slice.zone().member(slice.positions().get(i));
      SortedMap<String, String> labels = new TreeMap<>();
      expression.by().forEach(name -> labels.put(name, member.label(name)));
      groups.add(Collections.unmodifiableSortedMap(labels));
    }
    return groups;
  }
}
