package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import java.util.ArrayList;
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
 * Its metric may be read as a gauge only if every candidate has that gauge. A label may be read
 * from the roster only if every candidate has the label, or has all the term's metrics as gauges.
 * No other server has a say. For the coordinator's thread.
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

  /** Each beat asks again, so the results that took a search are kept. */
  private final Map<Roster, Map<Expression, Objections>> searched = new WeakHashMap<>();

  public SchemaChecker(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /** Whether the expression's terms give what its text asks of this roster's servers. */
  public boolean isExact(Expression expression, Roster roster) {
    return objectionsTo(expression, roster).areNone();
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
    Objections objections = objectionsTo(stored, roster);
    Set<String> seriesLabels = new HashSet<>(schema.seriesLabels());
    seriesLabels.addAll(objections.labels);
    for (String label : stored.labels()) {
      if (label.equals(Schema.ID) && Schemas.isIdOfServers(stored, roster)) {
        seriesLabels.remove(label);
      } else if (label.equals(Schema.ID) || Schemas.isOnlyOfSeries(label, stored, roster)) {
        seriesLabels.add(label);
      }
    }
    boolean isUnchanged =
        !objections.toGauges && seriesLabels.equals(Set.copyOf(schema.seriesLabels()));
    return isUnchanged ? schema : schema.corrected(seriesLabels);
  }

  private Objections objectionsTo(Expression expression, Roster roster) {
    for (Term term : expression.terms()) {
      if (mayObject(roster.commonNames(), term, expression)) {
        return searched
            .computeIfAbsent(roster, first -> new WeakHashMap<>())
            .computeIfAbsent(expression, first -> search(expression, roster));
      }
    }
    return new Objections();
  }

  private Objections search(Expression expression, Roster roster) {
    Objections objections = new Objections();
    for (Term term : expression.terms()) {
      Selector candidates = candidatesOf(term, roster);
      for (Zone zone : scanner.scan(roster.zones())) {
        if (mayObject(zone.commonNames(), term, expression)) {
          addObjections(zone, zone.select(candidates), term, expression, objections);
        }
      }
    }
    return objections;
  }

  private static void addObjections(
      Zone zone,
      @Nullable Positions candidates,
      Term term,
      Expression expression,
      Objections objections) {
    List<String> metrics = term.expression().metrics();
    List<String> labels = labelsReadFromRoster(term, expression);
    for (int index = 0; candidates != null && index < candidates.size(); index++) {
      Member member = zone.members().get(candidates.get(index));
      if (!metrics.stream().allMatch(member.metrics()::includes)) {
        objections.toGauges |= term.isOfGauge();
        labels.stream()
            .filter(label -> member.label(label).isEmpty())
            .forEach(objections.labels::add);
      }
    }
  }

  private static boolean mayObject(CommonNames servers, Term term, Expression expression) {
    return !servers.hasGauges(term.expression().metrics())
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
    return labels;
  }
}
