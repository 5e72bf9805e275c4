package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a query's savings from changing its result. A query is about the series of every server,
 * where a server's own labels win and a gauge is a series with no other labels.
 *
 * <p>A term's <i>candidates</i> are the servers that pass its tests of the labels that they have.
 * Its metric may be read as a gauge only if no candidate has series of it in place of the gauge. A
 * label may be read from the roster only if every candidate whose series count has the label. No
 * other server has a say.
 *
 * <p>An input's series hide a gauge of their name, except in a query of plain aggregates. That
 * takes the gauge of each server that has one and has all the query's labels, however it is read.
 * If it was put as a query of gauges, the roster says which servers have series of its metrics.
 *
 * <p>For the coordinator's thread.
 */
public final class SchemaChecker {
  /** The savings of an expression that some candidate makes wrong. */
  private static final class Objections {
    final Set<String> labels = new HashSet<>();
    boolean toGauges;

    void addLacked(List<String> needed, Member member) {
      needed.stream().filter(label -> member.label(label).isEmpty()).forEach(labels::add);
    }

    boolean areNone() {
      return !toGauges && labels.isEmpty();
    }
  }

  /**
   * Another reading of a stored query.
   *
   * @param grouping null if that reading is refused, or does not divide the members
   */
  private record Regrouping(Schema schema, @Nullable Grouping grouping) {}

  private final RosterScanner scanner;

  /**
   * Each beat asks again, so the results that took a search are kept, by whether the expression
   * takes gauges that series would hide.
   */
  private final Map<Roster, Map<Expression, Map<Boolean, Objections>>> searched =
      new WeakHashMap<>();

  private final Map<Expression, Boolean> isPlain = new WeakHashMap<>();

  private final Map<Expression, Regrouping> regroupings = new WeakHashMap<>();

  public SchemaChecker(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /** Whether the expression's terms give what its text asks of this roster's servers. */
  public boolean isExact(Expression expression, Roster roster) {
    boolean takesGauges = expression.isOfGauges() || expression.schema().prefersGauges();
    return !mistakesId(expression, roster)
        && objectionsTo(expression, takesGauges, roster).areNone()
        && (takesGauges || !mustTakeGauges(expression, roster));
  }

  /**
   * Returns a query without the savings that are wrong for a roster. If it cannot be answered
   * without them, it is returned as it was put, and is then not {@linkplain #isExact exact}.
   *
   * @param stored the query as it was put
   * @param current any reading of it, which is returned if it is still the right one
   */
  public Query correct(Query stored, Query current, Roster roster) {
    if (!stored.expression().isAnswerable()) {
      return stored;
    }
    Schema schema = withGroupsOfServers(stored, schemaFor(stored.expression(), roster), roster);
    if (schema.equals(current.expression().schema())) {
      return current;
    }
    try {
      return stored.withSchema(schema);
    } catch (QuerySyntaxException cannotBeAnswered) {
      return stored;
    }
  }

  private static boolean mistakesId(Expression expression, Roster roster) {
    return !expression.isOfGauges()
        && !expression.schema().seriesLabels().contains(Schema.ID)
        && expression.labels().contains(Schema.ID)
        && !Schemas.isIdOfServers(expression, roster);
  }

  private Schema schemaFor(Expression stored, Roster roster) {
    Schema schema = stored.schema();
    Set<String> seriesLabels = new HashSet<>(schema.seriesLabels());
    for (String label : stored.labels()) {
      if (label.equals(Schema.ID) && Schemas.isIdOfServers(stored, roster)) {
        seriesLabels.remove(label);
      } else if (label.equals(Schema.ID) || Schemas.isOnlyOfSeries(label, stored, roster)) {
        seriesLabels.add(label);
      }
    }
    if (seriesLabels.equals(Set.copyOf(schema.seriesLabels()))
        && isExact(stored, roster)
        && seriesLabels.stream().noneMatch(label -> hasComeToServers(label, stored, roster))) {
      return schema;
    }
    boolean takesGauges = mustTakeGauges(stored, roster);
    seriesLabels.addAll(objectionsTo(stored, takesGauges, roster).labels);
    return schema.corrected(seriesLabels, takesGauges);
  }

  /**
   * A query that was put before its servers is grouped by labels of series. Those that every server
   * has come to have divide its members instead, unless that makes too many groups.
   */
  private Schema withGroupsOfServers(Query stored, Schema schema, Roster roster) {
    Expression expression = stored.expression();
    List<String> kept = new ArrayList<>(schema.seriesLabels());
    if (!kept.removeIf(
        label ->
            roster.commonNames().hasLabel(label)
                && expression.formula().labels().contains(label)
                && hasComeToServers(label, expression, roster))) {
      return schema;
    }
    Schema wanted = schema.corrected(kept, schema.prefersGauges());
    Regrouping known = regroupings.get(expression);
    if (known == null || !known.schema().equals(wanted)) {
      known = new Regrouping(wanted, groupingOf(stored, wanted));
      regroupings.put(expression, known);
    }
    Grouping grouping = known.grouping();
    return grouping != null && grouping.findGroups(roster).isPresent() ? wanted : schema;
  }

  private @Nullable Grouping groupingOf(Query stored, Schema schema) {
    try {
      Expression read = stored.withSchema(schema).expression();
      return read.isGrouped() ? new Grouping(read, scanner) : null;
    } catch (QuerySyntaxException refused) {
      return null;
    }
  }

  /** Whether a label is one of servers, although agents look for it on their series. */
  public static boolean isWithdrawn(String label, Expression expression, Roster roster) {
    Schema schema = expression.schema();
    return schema.isOfSomeServers(label)
        || (schema.seriesLabels().contains(label) && hasComeToServers(label, expression, roster));
  }

  /** It takes most servers, so that a few cannot change the queries that they are no part of. */
  private static boolean hasComeToServers(String seriesLabel, Expression stored, Roster roster) {
    return !seriesLabel.equals(Schema.ID)
        && !stored.replacedLabels().contains(seriesLabel)
        && !roster.lacksLabel(seriesLabel)
        && Schemas.mostHave(seriesLabel, roster);
  }

  /** Whether it is of plain aggregates of gauges, and names no label that only series can have. */
  private boolean mustTakeGauges(Expression expression, Roster roster) {
    return expression.metrics().stream().anyMatch(roster.commonNames()::isGaugeOfAny)
        && Schemas.areDeclared(expression, roster)
        && expression.labels().stream().noneMatch(roster::lacksLabel)
        && isPlain.computeIfAbsent(expression, Expression::isPlain);
  }

  private Objections objectionsTo(Expression expression, boolean takesGauges, Roster roster) {
    for (Term term : expression.terms()) {
      if (mayObject(roster.commonNames(), term, expression, takesGauges)) {
        return searched
            .computeIfAbsent(roster, first -> new WeakHashMap<>())
            .computeIfAbsent(expression, first -> new HashMap<>())
            .computeIfAbsent(takesGauges, first -> search(expression, takesGauges, roster));
      }
    }
    return new Objections();
  }

  private Objections search(Expression expression, boolean takesGauges, Roster roster) {
    Objections objections = new Objections();
    List<String> named =
        expression.labels().stream()
            .filter(label -> !expression.schema().seriesLabels().contains(label))
            .toList();
    for (Term term : expression.terms()) {
      Selector selector = candidatesOf(term, roster);
      List<String> metrics = term.expression().metrics();
      List<String> labels = labelsReadFromRoster(term, expression);
      for (Zone zone : scanner.scan(roster.zones())) {
        Positions candidates =
            mayObject(zone.commonNames(), term, expression, takesGauges)
                ? zone.select(selector)
                : null;
        for (int index = 0; candidates != null && index < candidates.size(); index++) {
          Member member = zone.member(candidates.get(index));
          boolean hasSeries = !Collections.disjoint(member.metrics().series(), metrics);
          if (member.metrics().open()) {
            continue;
          } else if (takesGauges && metrics.stream().allMatch(member.metrics()::includes)) {
            objections.addLacked(hasSeries ? named : List.of(), member);
          } else if (hasSeries || term.metricOfMembers() == null || !takesGauges) {
            objections.toGauges |= term.isOfGauge();
            objections.addLacked(labels, member);
          }
        }
      }
    }
    return objections;
  }

  private static boolean mayObject(
      CommonNames servers, Term term, Expression expression, boolean takesGauges) {
    List<String> metrics = term.expression().metrics();
    if (takesGauges && (servers.hasGauges(metrics) || term.metricOfMembers() != null)) {
      return servers.hasSeriesOfAny(metrics)
          && !(servers.hasGauges(metrics)
              && expression.labels().stream().allMatch(servers::hasLabel));
    }
    return term.isOfGauge()
        || !labelsReadFromRoster(term, expression).stream().allMatch(servers::hasLabel)
        || (takesGauges && servers.hasSeriesOfAny(metrics));
  }

  /** Returns a term's candidates in one zone, or null if it has none there. */
  public static @Nullable Positions candidatesOf(Term term, Roster roster, Zone zone) {
    return zone.select(candidatesOf(term, roster));
  }

  private static Selector candidatesOf(Term term, Roster roster) {
    return new Selector(
        term.selector().matchers().stream()
            .map(test -> roster.commonNames().hasLabel(test.label()) ? test : test.orAbsent())
            .toList());
  }

  private static List<String> labelsReadFromRoster(Term term, Expression expression) {
    List<String> labels = new ArrayList<>(expression.by());
    for (Matcher matcher : term.selector().matchers()) {
      if (!matcher.passesAbsent()) {
        labels.add(matcher.label());
      }
    }
    // A guard watches over any label of series that still divides the members.
    labels.removeAll(expression.schema().seriesLabels());
    return labels;
  }
}
