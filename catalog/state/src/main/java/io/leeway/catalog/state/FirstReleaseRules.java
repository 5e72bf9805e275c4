package io.leeway.catalog.state;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.List;
import java.util.stream.Stream;

/**
 * Judges a put as release 0.1.0 did, so that a replay of its log has the outcomes that its clients
 * were told. In that release {@code instance} was a label like any other, and not the id.
 */
final class FirstReleaseRules {
  private FirstReleaseRules() {}

  /** Whether today's rules could judge the expression otherwise. */
  static boolean differFor(Expression expression) {
    return expression.by().contains(Schema.INSTANCE)
        || selectorsOf(expression)
            .flatMap(selector -> selector.matchers().stream())
            .anyMatch(matcher -> matcher.label().equals(Schema.INSTANCE));
  }

  static boolean accept(Expression expression, Roster roster) {
    return expression.metrics().stream().allMatch(metric -> roster.metricIndex(metric) >= 0)
        && selectorsOf(expression)
            .allMatch(selector -> matchingCost(selector, roster) <= Catalog.MAX_MATCHING_COST)
        && countGroups(expression, roster) <= Grouping.MAX_GROUPS;
  }

  private static long matchingCost(Selector selector, Roster roster) {
    long cost = 0;
    for (Matcher matcher : selector.matchers()) {
      for (Zone zone : roster.zones()) {
        Stream<String> values = zone.members().stream().map(one -> label(one, matcher.label()));
        cost += matcher.instructions() * values.distinct().count();
      }
    }
    return cost;
  }

  private static long countGroups(Expression expression, Roster roster) {
    List<Selector> selectors = selectorsOf(expression).toList();
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(member -> selectors.stream().anyMatch(selector -> selects(selector, member)))
        .map(member -> expression.by().stream().map(name -> label(member, name)).toList())
        .distinct()
        .count();
  }

  private static boolean selects(Selector selector, Member member) {
    return selector.matchers().stream()
        .allMatch(matcher -> matcher.accepts(label(member, matcher.label())));
  }

  private static String label(Member member, String name) {
    return name.equals(Schema.ID) ? member.id() : member.labels().getOrDefault(name, "");
  }

  private static Stream<Selector> selectorsOf(Expression expression) {
    return expression.terms().stream().map(Term::selector);
  }
}
