package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.AlertDecider;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Range;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** A way in which a value is worse than probes could make it. */
enum Shortfall {
  /** No member is missing, and it still misses its bound. */
  TOO_WIDE,

  /** Its whole interval misses the bound, though the missing members leave room. */
  TOO_WIDE_BESIDE_MISSING,

  /** It tolerates the missing members, and its interval over the others misses the bound. */
  TOO_WIDE_OVER_REPORTED,

  /** It could be on either side of an alert's threshold. */
  UNDECIDED;

  /** Those of a group's value. Its terms' results must be settled. */
  static Set<Shortfall> of(Query query, LiveGroup group, Result value, List<TermResult> terms) {
    Set<Shortfall> found = EnumSet.noneOf(Shortfall.class);
    if (value.reason() == Reason.NO_MEMBERS || terms.stream().anyMatch(TermResult::isBlank)) {
      return found;
    }
    boolean tolerated = value.coverage().tolerated();
    if (value.missing() == 0 && !value.withinBound()) {
      found.add(TOO_WIDE);
    } else if (!value.withinBound() && missingLeaveRoom(query, group, terms)) {
      found.add(TOO_WIDE_BESIDE_MISSING);
    } else if (tolerated && value.actOn() == null) {
      found.add(TOO_WIDE_OVER_REPORTED);
    }
    Alert alert = query.alert();
    if (alert != null
        && tolerated
        && AlertState.of(alert.threshold(), AlertDecider.decidingRange(alert, value))
            == AlertState.UNKNOWN) {
      found.add(UNDECIDED);
    }
    return found;
  }

  /**
   * Whether to hold an answer back for probes. An alert whose value is on its threshold stays
   * undecided, since each reading is rounded outwards to a tick.
   */
  static boolean areWorthWaitingFor(
      Set<Shortfall> shortfalls, LiveGroup group, List<TermResult> terms) {
    if (!shortfalls.equals(EnumSet.of(UNDECIDED))) {
      return !shortfalls.isEmpty();
    }
    boolean areSums = group.terms().get(0).reduction() == Reduction.SUM;
    return terms.stream()
        .map(TermResult::summary)
        .anyMatch(summary -> summary.value().width() > (areSums ? summary.reporting() : 1));
  }

  ProbeTarget target(LiveGroup group, LiveTerm term, TermResult result) {
    Interval reported = result.summary().value();
    return switch (this) {
      case UNDECIDED -> new ProbeTarget(reported, 0);
      case TOO_WIDE ->
          new ProbeTarget(
              reported, term.allowance(reported, result.metric(), result.members()).ticks());
      case TOO_WIDE_OVER_REPORTED ->
          new ProbeTarget(reported, group.roomOverReported(term, result));
      case TOO_WIDE_BESIDE_MISSING -> {
        // The missing move a quantile to other members, and it is those that must be sharp.
        Interval interval =
            term.reduction() instanceof Quantile ? result.whole(term.reduction()) : reported;
        yield new ProbeTarget(interval, Math.max(0, group.roomBesideMissing(term, result)));
      }
    };
  }

  /** Whether the whole interval might meet the bound if every reported value were exact. */
  private static boolean missingLeaveRoom(Query query, LiveGroup group, List<TermResult> terms) {
    if (!query.expression().isRatio()) {
      return group.roomBesideMissing(group.terms().get(0), terms.get(0)) >= 0;
    }
    Range best = ifExact(terms.get(0)).dividedBy(ifExact(terms.get(1)));
    return best != null && best.width() <= query.bound().allowedWidth(best);
  }

  /** A sum's whole interval, if the reported part turned out to be at its middle. */
  private static Range ifExact(TermResult sum) {
    Interval whole = sum.whole(Reduction.SUM);
    long half = sum.summary().value().width() / 2;
    return sum.metric().range(new Interval(whole.lo() + half, whole.hi() - half));
  }
}
