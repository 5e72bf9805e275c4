package io.leeway.simulation.invariant;

import io.leeway.core.answer.Notice;
import io.leeway.core.query.Aggregate;
import io.leeway.core.query.Query;
import io.leeway.core.roster.Roster;
import io.leeway.protocol.time.Bracket;
import io.leeway.simulation.truth.Ledger;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;

/** A notice's source was a member of its query, and went as far as it says, when it says. */
final class TrueNotices {
  private final Truth truth;

  TrueNotices(Truth truth) {
    this.truth = truth;
  }

  /** A notice names no revision, so it may speak of any. */
  void check(Notice notice) {
    Bracket when = notice.when();
    for (Ledger.Revision revision : truth.ledger().revisionsOf(notice.query())) {
      for (Roster roster : truth.ledger().rostersBetween(when.earliestUs(), when.latestUs())) {
        if (isTrue(notice, revision.standing().query(), roster)) {
          return;
        }
      }
    }
    throw new Violation(this, "no member did what this says: " + notice);
  }

  private boolean isTrue(Notice notice, Query query, Roster roster) {
    int metric = roster.metricIndex(query.metric());
    return metric >= 0
        && query.aggregate() == (notice.atLeast() ? Aggregate.MAX : Aggregate.MIN)
        && TrueValue.members(query, roster).contains(notice.source())
        && truth.reached(
            notice.source(),
            roster.metrics().get(metric),
            notice.when(),
            value -> notice.atLeast() ? value >= notice.value() : value <= notice.value());
  }
}
