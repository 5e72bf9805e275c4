package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Keeps one group's {@code absent} from firing while the server that had its series last is in
 * maintenance. Profiles say who that was. Where a server in service lists the same metrics, so that
 * only labels or values tell them apart, the last report of the one in maintenance decides.
 */
final class ExcusedAbsence {
  /** One term whose absence is tested. */
  private static final class Tested {
    final SoughtSeries sought;

    /** The latest beat at which a server is known to have had its series. */
    long seenUs = Long.MIN_VALUE;

    Tested(Term term) {
      this.sought = SoughtSeries.of(term);
    }
  }

  private final Map<Integer, Tested> byTerm = new HashMap<>(2);

  /**
   * Returns the results, in which each term whose absence is excused may have any series.
   *
   * @param wasInALastReport tests whether a term's series were in the last report of a server that
   *     is now in maintenance
   */
  List<TermResult> doubted(
      Expression expression,
      List<TermResult> results,
      Roster roster,
      ProfileView profiles,
      Timetable timetable,
      IntPredicate wasInALastReport) {
    List<TermResult> doubted = new ArrayList<>(results);
    for (int index = 0; index < results.size(); index++) {
      if (!expression.testsAbsenceOf(index)) {
        continue;
      }
      Term term = expression.terms().get(index);
      TermResult result = results.get(index);
      Tested tested = byTerm.computeIfAbsent(index, first -> new Tested(term));
      if (result.overReported().size() > 0) {
        // A window or an offset shows series that may have gone long ago.
        if (term.expression().parts().stream().noneMatch(ServerExpression::looksBack)) {
          tested.seenUs = Math.max(tested.seenUs, timetable.beatAtOrBefore(result.instantUs()));
        }
        continue;
      }
      RestingHolders resting = RestingHolders.of(term, tested.sought, roster, profiles);
      if (resting.includeTheLastSince(tested.seenUs)
          || (dependsOnReports(resting, tested.seenUs) && wasInALastReport.test(index))) {
        doubted.set(index, result.withAnySeries(term.hasKeys()));
      }
    }
    return doubted;
  }

  private static boolean dependsOnReports(RestingHolders resting, long seenUs) {
    return resting.listedInServiceUntilUs() == ProfileRecord.NEVER
        && resting.holders().stream().anyMatch(holder -> holder.heldUntilUs() > seenUs);
  }
}
