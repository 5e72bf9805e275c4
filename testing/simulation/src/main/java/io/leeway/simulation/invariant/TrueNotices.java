package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Notice;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.math.BigDecimal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A notice's source was a member of its query, and reached the stated value within the stated span.
 */
final class TrueNotices {
  private final Truth truth;

  TrueNotices(Truth truth) {
    this.truth = truth;
  }

  void check(Notice notice) {
    TimeInterval when = notice.when();
    for (CatalogHistory.Revision revision : truth.catalogHistory().revisionsOf(notice.query())) {
      for (Roster roster :
          truth.catalogHistory().rostersBetween(when.earliestUs(), when.latestUs())) {
        if (revision.standing().revision() == notice.revision()
            && isTrue(notice, revision.standing().query().withDeclared(true), roster)) {
          return;
        }
      }
    }
    throw new Violation(this, "no member did what this says: " + notice);
  }

  /** An alert hears only of a spike that makes it fire by itself. */
  private static boolean suits(Notice notice, @Nullable Alert alert) {
    return alert == null
        ? !notice.firing()
        : notice.firing()
            && alert.forUs() == 0
            && requireNonNull(alert.threshold()).isUpward() == notice.atLeast()
            && TrueValue.passes(new BigDecimal(notice.value()), requireNonNull(alert.threshold()));
  }

  private boolean isTrue(Notice notice, Query query, Roster roster) {
    int metric = roster.metricIndex(query.expression().terms().get(0).metric());
    return metric >= 0
        && query.aggregate() == (notice.atLeast() ? Aggregate.MAX : Aggregate.MIN)
        && notice.labels().keySet().equals(Set.copyOf(query.expression().by()))
        && suits(notice, query.alert())
        && TrueValue.members(TrueValue.ofGroup(query, notice.labels()), roster)
            .contains(notice.source())
        && truth.reached(
            notice.source(),
            roster.metrics().get(metric),
            notice.when(),
            value -> notice.atLeast() ? value >= notice.value() : value <= notice.value());
  }
}
