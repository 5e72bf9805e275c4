package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Says from which beat every answer goes by a change of the roster. That is the catalog's beat,
 * unless this coordinator learned so late of its settling that answers may have gone on without it.
 */
final class SettledChanges {
  private static final int KEPT = 1_000;

  private final WallClock clock;

  /** For the changes from each revision on, the beat after they were settled late, or zero. */
  private final NavigableMap<Long, Long> lateUntilUs = new TreeMap<>();

  private long settledRevision;

  /** From when answers may go on without the first change that has yet to be settled. */
  private long overdueAtUs = Long.MAX_VALUE;

  SettledChanges(WallClock clock) {
    this.clock = clock;
  }

  void onApplied(Catalog catalog) {
    long revision = catalog.rosters().settledRevision(catalog.revision());
    if (revision > settledRevision) {
      long nowUs = overdueAtUs == Long.MAX_VALUE ? 0 : clock.read().time().latestUs();
      note(nowUs >= overdueAtUs ? catalog.settings().timetable().beatAfter(nowUs) : 0);
      settledRevision = revision;
    }
    overdueAtUs = overdueAtUs(catalog.rosters());
  }

  /** After a window has ended unrecorded, a change keeps its beat however late it is committed. */
  private static long overdueAtUs(RosterHistory rosters) {
    long fromUs = rosters.unsettledFromUs();
    return fromUs == Long.MAX_VALUE
            || Optional.ofNullable(rosters.settledAt(fromUs))
                .filter(roster -> roster.hasExpiredAt(fromUs))
                .isPresent()
        ? fromUs
        : fromUs + CatalogTimes.SETTLING_WAIT_US;
  }

  /** A snapshot does not show when its changes were settled. */
  void onReplaced(Catalog catalog) {
    overdueAtUs = Long.MIN_VALUE;
    onApplied(catalog);
  }

  private void note(long beatUs) {
    if (beatUs != beatOf(settledRevision)) {
      lateUntilUs.put(settledRevision + 1, beatUs);
    }
    if (lateUntilUs.size() > KEPT) {
      long firstRevision = lateUntilUs.firstKey();
      long nextRevision = lateUntilUs.tailMap(firstRevision, false).firstKey();
      lateUntilUs.merge(firstRevision, lateUntilUs.remove(nextRevision), Math::max);
    }
  }

  /** Returns the outcome of a settled change as its client is to be told it. */
  Outcome dated(Outcome outcome) {
    return outcome.kind() != Outcome.Kind.DONE || outcome.effectiveUs() == 0
        ? outcome
        : new Outcome(
            outcome.kind(),
            outcome.revision(),
            Math.max(outcome.effectiveUs(), beatOf(outcome.revision())),
            outcome.problem());
  }

  /** Returns the same for a change that witnesses may have let answers go without until now. */
  Outcome datedAfterNow(Outcome outcome, Timetable timetable) {
    long nextBeatUs = timetable.beatAfter(clock.read().time().latestUs());
    return outcome.effectiveUs() == 0 || outcome.effectiveUs() >= nextBeatUs
        ? dated(outcome)
        : dated(new Outcome(outcome.kind(), outcome.revision(), nextBeatUs, outcome.problem()));
  }

  private long beatOf(long revision) {
    Map.Entry<Long, Long> entry = lateUntilUs.floorEntry(revision);
    return entry == null ? 0 : entry.getValue();
  }
}
