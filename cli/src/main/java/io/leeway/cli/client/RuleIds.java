package io.leeway.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.leeway.client.Query;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Gives each rule the id of the query that is its earlier version, or else a new id. A rule is
 * known by what its file says, and not by its query, which also depends on options and on other
 * rules.
 */
final class RuleIds {
  /** The queries of the rules that can run. */
  private final Map<Rule, Manifest.Entry> entries;

  private final Map<String, Rule> byId = new LinkedHashMap<>();

  /** The ways in which a rule can resemble a query of its name, the closest first. */
  private final List<BiPredicate<Rule, Query>> likenesses;

  private RuleIds(Map<Rule, Manifest.Entry> entries, Set<String> renamed, boolean prunes) {
    this.entries = entries;
    BiPredicate<Rule, Query> sameFile =
        (rule, query) -> rule.fileName().equals(RulePlan.fileOf(query));
    BiPredicate<Rule, Query> wasRenamed = (rule, query) -> renamed.contains(RulePlan.fileOf(query));
    BiPredicate<Rule, Query> sameLabels = RuleIds::haveSameLabels;
    BiPredicate<Rule, Query> sameMeaning = sameLabels.and(this::haveSameExpression);
    this.likenesses =
        List.of(
            sameFile.and(sameMeaning).and(RuleIds::haveSameWait),
            sameFile.and(sameMeaning),
            sameMeaning.and(RuleIds::haveSameWait),
            sameMeaning,
            sameFile.and(sameLabels),
            sameFile.and(this::haveSameExpression),
            wasRenamed.or((rule, query) -> prunes).and(sameLabels),
            sameFile.or(wasRenamed).and((rule, query) -> !isRefused(rule)));
  }

  /**
   * Returns the rules by their ids.
   *
   * @param own the queries that the files have put, under their present or {@code renamed} names
   */
  static Map<String, Rule> assign(
      RuleSet wanted,
      Map<Rule, Manifest.Entry> entries,
      List<Query> own,
      Set<String> renamed,
      List<Query> registered) {
    RuleIds ids = new RuleIds(entries, renamed, wanted.prunes());
    Map<String, List<Query>> earlier = own.stream().collect(groupingBy(RulePlan::ruleNameOf));
    Set<String> taken = new HashSet<>(registered.stream().map(Query::id).toList());
    wanted.rules().stream()
        .collect(groupingBy(Rule::name, LinkedHashMap::new, toList()))
        .forEach(
            (name, rules) -> {
              for (Rule rule : ids.pair(rules, earlier.getOrDefault(name, List.of()))) {
                String id = name;
                for (int number = 2; !taken.add(id); number++) {
                  id = name + "-" + number;
                }
                ids.byId.put(id, rule);
              }
            });
    return ids.byId;
  }

  /** Pairs the rules and the queries of one name, and returns the rules that are left. */
  private List<Rule> pair(List<Rule> rules, List<Query> queries) {
    List<Rule> rest = new ArrayList<>(rules);
    for (BiPredicate<Rule, Query> isLike : likenesses) {
      for (Query query : queries) {
        rest.stream()
            .filter(rule -> !byId.containsKey(query.id()) && isLike.test(rule, query))
            .filter(rule -> isRefused(rule) || !isKeptFrom(rule, query, rules, queries))
            .findFirst()
            .ifPresent(
                rule -> {
                  byId.put(query.id(), rule);
                  rest.remove(rule);
                });
      }
    }
    return rest;
  }

  /** Returns whether a rule would alter what may be the earlier version of a refused namesake. */
  private boolean isKeptFrom(Rule rule, Query query, List<Rule> namesakes, List<Query> queries) {
    List<Rule> refused =
        namesakes.stream()
            .filter(other -> isRefused(other) && queries.stream().noneMatch(other::isWrittenAs))
            .toList();
    long claims = refused.stream().filter(other -> haveSameLabels(other, query)).count();
    if (!haveSameLabels(rule, query)) {
      return claims > 0 || !refused.stream().allMatch(byId::containsValue);
    } else if (!haveSameExpression(rule, query)) {
      return claims > 0;
    }
    return !haveSameWait(rule, query)
        && claims
            >= queries.stream()
                .filter(other -> !byId.containsKey(other.id()) && haveSameLabels(rule, other))
                .count();
  }

  private boolean isRefused(Rule rule) {
    return !entries.containsKey(rule);
  }

  private static boolean haveSameLabels(Rule rule, Query query) {
    if (rule.isAlert() || !RulePlan.isRecord(query)) {
      return rule.labelsOfQuery().equals(query.labels());
    }
    RuleSource source = RuleSource.of(query);
    return source == null || source.labels().equals(rule.labels());
  }

  private boolean haveSameExpression(Rule rule, Query query) {
    RuleSource source = RuleSource.of(query);
    Manifest.Entry entry = entries.get(rule);
    return source == null
        ? entry != null
            && entry.query().meansTheSameAs(io.leeway.model.query.Query.parse(query.query()))
        : source.expr().equals(RuleTranslator.canonical(rule.expression()));
  }

  private static boolean haveSameWait(Rule rule, Query query) {
    RuleSource source = RuleSource.of(query);
    return source == null || source.forTime().equals(rule.forTime());
  }
}
