package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses from a roster the savings that a new query is likely to allow. The choice cannot change a
 * result, since {@link SchemaChecker} withdraws any that is wrong. For the coordinator's thread.
 */
public final class Schemas {
  private Schemas() {}

  /** A label that most servers have is to be read from the roster, and any other by agents. */
  public static Schema of(Expression expression, Roster roster) {
    return of(
        expression, roster, metric -> isGauge(metric, roster), label -> mostHave(label, roster));
  }

  /** The same on any thread, for a caller that has counted the gauges and the labels itself. */
  static Schema of(
      Expression expression, Roster roster, Predicate<String> isGauge, Predicate<String> mostHave) {
    // An exporter may have series of a gauge's name, with a label that no source has.
    if (expression.replacedLabels().isEmpty()
        && expression.metrics().stream().allMatch(isGauge)
        && expression.labels().stream()
            .noneMatch(label -> isOnlyOfSeries(label, expression, roster))) {
      return Schema.GAUGES;
    }
    List<String> seriesLabels = new ArrayList<>(expression.replacedLabels());
    seriesLabels.retainAll(expression.labels());
    for (String label : expression.labels()) {
      if (label.equals(Schema.ID) ? !isIdOfServers(expression, roster) : !mostHave.test(label)) {
        seriesLabels.add(label);
      }
    }
    return Schema.ofSeries(seriesLabels);
  }

  /** Whether no source has the label, so that the query can only mean a label of series. */
  static boolean isOnlyOfSeries(String label, Expression expression, Roster roster) {
    return roster.lacksLabel(label) && !waitsFor(label, expression);
  }

  /**
   * Exporters use "id" for other things, but it has always named the server of a declared metric.
   */
  static boolean isIdOfServers(Expression expression, Roster roster) {
    return areDeclared(expression, roster) && !expression.replacedLabels().contains(Schema.ID);
  }

  /**
   * Whether it is a query of gauges that selects no source without the label. Those sources may
   * come later, so it keeps its cheaper path, and is unavailable until they do.
   */
  private static boolean waitsFor(String label, Expression expression) {
    return expression.isOfGauges()
        && expression.terms().stream()
            .flatMap(term -> term.selector().matchers().stream())
            .anyMatch(matcher -> matcher.label().equals(label) && !matcher.accepts(""));
  }

  /** Whether it is declared, and is a gauge of some agent or no agent has enrolled yet. */
  static boolean isGauge(String metric, Roster roster) {
    if (roster.metricIndex(metric) < 0) {
      return false;
    }
    return enrolled(roster).findAny().isEmpty()
        || enrolled(roster).anyMatch(member -> member.metrics().includes(metric));
  }

  private static Stream<Member> enrolled(Roster roster) {
    return roster.zones().stream()
        .filter(zone -> !zone.isOfUnenrolled())
        .flatMap(zone -> zone.members().stream());
  }

  static boolean areDeclared(Expression expression, Roster roster) {
    return expression.metrics().stream().allMatch(metric -> roster.metricIndex(metric) >= 0);
  }

  static boolean mostHave(String label, Roster roster) {
    if (label.equals(Schema.INSTANCE)) {
      return true;
    }
    int lacking = 0;
    for (Zone zone : roster.zones()) {
      Positions without = zone.byValueOf(label).get("");
      lacking += without == null ? 0 : without.size();
    }
    return 2 * lacking < roster.sources();
  }
}
