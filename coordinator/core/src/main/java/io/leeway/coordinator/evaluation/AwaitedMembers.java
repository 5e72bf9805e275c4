package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.roster.Roster;
import java.util.BitSet;

/**
 * Whether a query's members have been heard at one instant, are known to be missing, or are still
 * awaited. It decides only when to answer, and never what the answer says.
 */
final class AwaitedMembers {
  private final PartialMerger merger;
  private final BitSet darkZones = new BitSet();

  AwaitedMembers(PartialMerger merger) {
    this.merger = merger;
  }

  /** Their owner has stopped waiting for these zones. */
  void onDark(BitSet zones) {
    darkZones.or(zones);
  }

  /** Whether each member has either reported or been named as missing by its relay. */
  boolean areAllAccountedFor(LiveTerm term, Roster roster) {
    return merger.accountsFor(term) >= term.resolveMembers(roster).members();
  }

  /** Whether a term awaits no more members than it lacked at the last beat. */
  boolean areAsManyInAsLastTime(LiveTerm term, Roster roster) {
    TermResult last = term.statistics().latest();
    return last != null
        && term.existsIn(roster)
        && merger.accountsFor(term) + last.missing() >= term.resolveMembers(roster).members();
  }

  boolean isAnyAwaited(LiveQuery query, Roster roster) {
    return query.terms().stream()
        .anyMatch(term -> term.existsIn(roster) && !areAllAccountedFor(term, roster));
  }

  /** Whether some members' coordinator has spoken for their zone without knowing of the query. */
  boolean isAnyUnsummarised(LiveQuery query, Roster roster) {
    return query.terms().stream()
        .filter(term -> term.existsIn(roster))
        .anyMatch(term -> merger.lacksSummary(term, term.resolveMembers(roster)));
  }

  /** Whether a member is known not to be coming, so that the query cannot become bounded. */
  boolean isAnyMissing(LiveQuery query) {
    return query.terms().stream().anyMatch(merger::hasGivenUpAny);
  }

  /** Whether it has members in a zone that is no longer waited for. */
  boolean isAnyDark(LiveQuery query, Roster roster) {
    if (darkZones.isEmpty()) {
      return false;
    }
    BitSet stillDark = new BitSet();
    darkZones.stream().filter(zone -> !merger.covers(zone)).forEach(stillDark::set);
    return query.terms().stream().anyMatch(term -> term.resolveMembers(roster).touches(stillDark));
  }
}
