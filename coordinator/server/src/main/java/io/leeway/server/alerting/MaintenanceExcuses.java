package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells which alerts are unknown only because the servers with their data are in maintenance. */
final class MaintenanceExcuses {
  /** An alert is found to be unknown at most this long after it has lost its data. */
  private static final Duration NOTICE = Duration.ofSeconds(30);

  /** An alert that lacks one side's data has no reason of its own, and counts as too wide. */
  private static final Set<Reason> LACK_OF_DATA =
      Set.of(Reason.NO_SERIES, Reason.NO_MEMBERS, Reason.TOO_WIDE);

  private MaintenanceExcuses() {}

  /** Returns the holders in maintenance of each term of an alert, if it lacks data. */
  static List<RestingHolders> of(Entry alert, Roster roster, Catalog catalog) {
    return Collections.disjoint(Undecided.causesIn(alert), LACK_OF_DATA)
        ? List.of()
        : termsOf(alert.query().query().expression())
            .map(term -> RestingHolders.of(term, SoughtSeries.of(term), roster, catalog.profiles()))
            .filter(resting -> !resting.holders().isEmpty())
            // The agents may have ruled out the servers in service, where their profiles cannot.
            .map(
                resting ->
                    Alerts.awaitsMaintenance(alert.query().id(), catalog)
                        ? new RestingHolders(resting.holders(), Long.MIN_VALUE)
                        : resting)
            .toList();
  }

  /**
   * Returns whether the last holder of a term is in maintenance, or the alert lost its data just as
   * a holder's maintenance began.
   */
  static boolean explain(Entry alert, Undecided undecided, List<RestingHolders> byTerm) {
    // An alert is clear until it has lacked data for as long as its "for".
    long forUs = requireNonNull(alert.query().query().alert()).forUs();
    Instant waitBegan = undecided.since().minus(forUs, ChronoUnit.MICROS);
    return LACK_OF_DATA.contains(undecided.cause())
        && byTerm.stream()
            .anyMatch(
                resting ->
                    undecided.cause() == Reason.NO_MEMBERS
                        || resting.includeTheLastSince(Long.MIN_VALUE)
                        || beganNear(resting, undecided.since())
                        || beganNear(resting, waitBegan));
  }

  private static Stream<Term> termsOf(Expression expression) {
    return Stream.concat(
        expression.terms().stream(),
        Lookup.windowsWithin(expression.lookups()).flatMap(it -> it.inner().terms().stream()));
  }

  private static boolean beganNear(RestingHolders resting, Instant lost) {
    return resting.holders().stream()
        .map(holder -> Instant.EPOCH.plus(holder.rest().sinceUs(), ChronoUnit.MICROS))
        .anyMatch(began -> Duration.between(began, lost).abs().compareTo(NOTICE) <= 0);
  }
}
