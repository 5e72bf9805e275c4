package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Keeps a query's savings from changing its result. A query is about the series of every server,
 * where a server's own labels win and a gauge is a series with no other labels.
 *
 * <p>A term's <i>candidates</i> are the servers that pass its tests of the labels that they have.
 * Its metric may be read as a gauge only if every candidate has that gauge. A label may be read
 * from the roster only if every candidate has the label. No other server has a say.
 *
 * <p>An input's series hide a gauge of their name, except in a query of plain aggregates. That
 * takes the gauge of each server that has one, however it is read, and such a server needs no
 * label.
 *
 * <p>For the coordinator's thread.
 */
public final class SchemaChecker {
  /** The savings of an expression that some candidate makes wrong. */
  private static final class Objections {
    final Set<String> labels = new HashSet<>();
    boolean toGauges;

    boolean areNone() {
      return !toGauges && labels.isEmpty();
    }
  }

  private final RosterScanner scanner;

  /**
   * Each beat asks again, so the results that took a search are kept, by whether the expression
   * takes gauges that series would hide.
   */
  private final Map<Roster, Map<Expression, Map<Boolean, Objections>>> searched =
      new WeakHashMap<>();

  private final Map<Expression, Boolean> isPlain = new WeakHashMap<>();

  public SchemaChecker(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /** Whether the expression's terms give what its text asks of this roster's servers. */
  public boolean isExact(Expression expression, Roster roster) {
    boolean takesGauges = expression.isOfGauges() || expression.schema().prefersGauges();
    return objectionsTo(expression, takesGauges, roster).areNone()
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
    Schema schema = schemaFor(stored.expression(), roster);
    if (schema.equals(current.expression().schema())) {
      return current;
    }
    try {
      return stored.withSchema(schema);
    } catch (QuerySyntaxException cannotBeAnswered) {
      return stored;
    }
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
          Member member = zone.members().get(candidates.get(index));
          boolean hasGauges = metrics.stream().allMatch(member.metrics()::includes);
          if (!member.metrics().open() && !(takesGauges && hasGauges)) {
            objections.toGauges |= term.isOfGauge();
            labels.stream()
                .filter(label -> member.label(label).isEmpty())
                .forEach(objections.labels::add);
          }
        }
      }
    }
    return objections;
  }

  private static boolean mayObject(
      CommonNames servers, Term term, Expression expression, boolean takesGauges) {
    return !(takesGauges && servers.hasGauges(term.expression().metrics()))
        && (term.isOfGauge()
            || !labelsReadFromRoster(term, expression).stream().allMatch(servers::hasLabel));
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
