package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;

/**
 * Whether a query's members have been heard at one instant, are known to be missing, or are still
 * awaited. It decides only when to answer, and never what the answer says.
 */
final class AwaitedMembers {
  private static final int FEW_UNHEARD = 20;

  private final PartialMerger merger;
  private final BitSet darkZones = new BitSet();

  /** By a term's key, at least how many more members must come before it is worth a look. */
  private final Long2IntOpenHashMap stillNeeded = new Long2IntOpenHashMap();

  AwaitedMembers(PartialMerger merger) {
    this.merger = merger;
  }

  /** Their owner has stopped waiting for these zones. */
  void onDark(BitSet zones) {
    darkZones.or(zones);
  }

  /** Whether each member has either reported or been named as missing by its relay. */
  boolean areAllAccountedFor(LiveTerm term, Roster roster) {
    return countUnheard(term, roster) <= 0;
  }

  /**
   * Returns whether over a quarter of a term's members are unheard, and more than are tolerated.
   */
  boolean areFarTooFewIn(LiveTerm term, Roster roster, Tolerance tolerance) {
    int all = term.resolveMembers(roster).members();
    int unheard = countUnheard(term, roster);
    return unheard > Math.max(FEW_UNHEARD, all / 4) && !tolerance.allows(unheard, all);
  }

  private int countUnheard(LiveTerm term, Roster roster) {
    return term.resolveMembers(roster).members() - merger.accountsFor(term);
  }

  /** Whether a term awaits no more members than it lacked at the last beat. */
  boolean areAsManyInAsLastTime(LiveTerm term, Roster roster) {
    TermResult last = term.statistics().latest();
    if (last == null || !term.existsIn(roster)) {
      return false;
    }
    int needed = term.resolveMembers(roster).members() - last.missing() - merger.accountsFor(term);
    stillNeeded.put(term.key(), needed);
    return needed <= 0;
  }

  /**
   * Takes in a summary, and returns true if its term surely has fewer members in than last time.
   */
  boolean areStillTooFewIn(long term, int accountedFor) {
    int needed = stillNeeded.get(term);
    if (needed > 0) {
      stillNeeded.put(term, needed - accountedFor);
    }
    return needed > accountedFor;
  }

  /** Is called when other partials count, or another roster does. */
  void forgetCounts() {
    stillNeeded.clear();
  }

  boolean isAnyAwaited(LiveQuery query, Roster roster) {
    for (LiveTerm term : query.terms()) {
      if (term.existsIn(roster) && !areAllAccountedFor(term, roster)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether some term lacks more members than the query tolerates. */
  boolean areTooManyLacking(LiveQuery query, Roster roster) {
    Tolerance tolerance = query.standing().query().tolerance();
    for (LiveTerm term : query.terms()) {
      if (term.existsIn(roster) && !allows(tolerance, term, roster)) {
        return true;
      }
    }
    return false;
  }

  /** The term is merged only if those that are awaited do not settle it. */
  private boolean allows(Tolerance tolerance, LiveTerm term, Roster roster) {
    int all = term.resolveMembers(roster).members();
    if (!tolerance.allows(countUnheard(term, roster), all)) {
      return false;
    } else if (!merger.hasGivenUpAny(term)) {
      return true;
    }
    TermSummary merged = merger.merge(term);
    return tolerance.allows(all - merged.withNone() - merged.reporting(), all);
  }

  /** Whether some members' coordinator has spoken for their zone without knowing of the query. */
  boolean isAnyUnsummarised(LiveQuery query, Roster roster) {
    for (LiveTerm term : query.terms()) {
      if (term.existsIn(roster) && merger.lacksSummary(term, term.resolveMembers(roster))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a member is known not to be coming, so that the query cannot become bounded. */
  boolean isAnyMissing(LiveQuery query) {
    for (LiveTerm term : query.terms()) {
      if (merger.hasGivenUpAny(term)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has members in a zone that is no longer waited for. */
  boolean isAnyDark(LiveQuery query, Roster roster) {
    if (darkZones.isEmpty()) {
      return false;
    }
    BitSet stillDark = (BitSet) darkZones.clone();
    stillDark.andNot(merger.coveredZones());
    return query.terms().stream().anyMatch(term -> term.resolveMembers(roster).touches(stillDark));
  }
}
