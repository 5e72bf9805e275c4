package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.SourceTimes;
import io.leeway.coordinator.evidence.PendingApplications.Pending;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Applicants;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The servers that had applied by an instant, and do not count at it as they have applied.
 *
 * @param applicants those whose applications are in the catalog
 * @param sinceBeat those of them that were not yet applicants at the last beat
 * @param unrecorded those whose applications have reached their owners, and not yet the catalog
 * @param belated those whose applications came so late that the catalog dates them after the
 *     instant
 * @param crowds those for whose applications there is no room
 */
record Arrivals(
    Applicants applicants,
    Applicants sinceBeat,
    Applicants unrecorded,
    Applicants belated,
    List<Crowd> crowds) {
  static final Arrivals NONE =
      new Arrivals(Applicants.NONE, Applicants.NONE, Applicants.NONE, Applicants.NONE, List.of());

  static Arrivals at(long instantUs, Roster counting, Certifier.CatalogView view) {
    Catalog catalog = view.catalog();
    Roster latest = catalog.rosters().latest();
    SourceTimes times = catalog.fleet().applicationTimes();
    long nowUs = view.latestTimeUs();
    long beatUs = catalog.settings().timetable().beatAtOrBefore(instantUs);
    Applicants all =
        Applicants.between(counting, latest, id -> times.isAfter(id, instantUs, nowUs));
    Map<String, Pending> told = view.pendingApplications().madeBy(instantUs);
    List<Member> unrecorded =
        told.values().stream().filter(one -> !one.isRecorded()).map(Pending::member).toList();
    Predicate<String> isBelated = id -> told.containsKey(id) && times.isAfter(id, instantUs, nowUs);
    return new Arrivals(
        all,
        all.only(id -> beatUs < instantUs && times.isAfter(id, beatUs, nowUs)),
        Applicants.beyond(latest, unrecorded, catalog.rosters()::zoneOf),
        told.keySet().stream().anyMatch(isBelated)
            ? Applicants.between(counting, latest, isBelated.negate())
            : Applicants.NONE,
        view.pendingApplications().crowds());
  }

  /** Whether an expression may include a server that has applied, and is not an applicant. */
  boolean areUncountedIn(Expression expression) {
    return unrecorded.mayBeMissedBy(expression)
        || belated.mayBeMissedBy(expression)
        || crowds.stream().anyMatch(crowd -> crowd.mayBeSelectedBy(expression));
  }
}
