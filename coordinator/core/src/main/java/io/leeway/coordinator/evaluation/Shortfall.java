package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Operand;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.metric.Interval;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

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

  /**
   * Finds the shortfalls of a group's value, and adds what each asks of probes to the targets of
   * the group's terms. No more of their members must be expected.
   */
  static Set<Shortfall> addTargets(
      LiveGroup group, Certifier.Batch batch, WorkMeter meter, Map<LiveTerm, ProbeTarget> targets) {
    Query query = group.query().standing().query();
    List<TermResult> terms = group.terms().stream().map(batch::resultOf).toList();
    Set<Shortfall> found = of(query, group, batch.evaluationOf(query, group, meter), terms);
    for (Shortfall shortfall : found) {
      for (LiveTerm term : group.terms()) {
        targets.merge(
            term, shortfall.target(group, term, batch.resultOf(term), terms), ProbeTarget::and);
      }
    }
    return found;
  }

  private static Set<Shortfall> of(
      Query query, LiveGroup group, Evaluation evaluation, List<TermResult> terms) {
    Result value = evaluation.result();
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
    if (query.alert() != null && tolerated && evaluation.isUndecided()) {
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

  private ProbeTarget target(
      LiveGroup group, LiveTerm term, TermResult result, List<TermResult> terms) {
    Interval reported = result.summary().value();
    return switch (this) {
      case UNDECIDED -> new ProbeTarget(reported, 0);
      // The shares of a formula's bound are estimates. If all are met, they were too generous.
      case TOO_WIDE ->
          new ProbeTarget(reported, meetTheirShares(group, terms) ? 0 : allowedTicks(term, result));
      case TOO_WIDE_OVER_REPORTED ->
          new ProbeTarget(reported, group.roomOverReported(term, result));
      case TOO_WIDE_BESIDE_MISSING -> {
        double room = Math.max(0, group.roomBesideMissing(term, result));
        // The missing move a quantile to other members, and it is those that must be sharp. Each
        // end may then be that of a different member, so at worst the two share the room.
        yield term.reduction() instanceof Quantile
            ? new ProbeTarget(result.whole(term.reduction()), room, room / 2)
            : new ProbeTarget(reported, room);
      }
    };
  }

  private static boolean meetTheirShares(LiveGroup group, List<TermResult> terms) {
    return group.query().standing().query().aggregate() == null
        && IntStream.range(0, terms.size())
            .allMatch(
                index ->
                    terms.get(index).summary().value().width()
                        <= allowedTicks(group.terms().get(index), terms.get(index)));
  }

  private static double allowedTicks(LiveTerm term, TermResult result) {
    return term.allowance(result.summary().value(), result.metric(), result.members()).ticks();
  }

  /** Whether the whole interval might meet the bound if every reported value were exact. */
  private static boolean missingLeaveRoom(Query query, LiveGroup group, List<TermResult> terms) {
    if (query.aggregate() != null) {
      return group.roomBesideMissing(group.terms().get(0), terms.get(0)) >= 0;
    }
    List<Vector> ifExact =
        Evaluation.operandsOf(query.expression(), terms).stream().map(Shortfall::ifExact).toList();
    Formula.Inputs inputs = new Formula.Inputs(ifExact, terms.get(0).instantUs());
    Sample best = query.expression().formula().evaluate(inputs).get(Labels.NONE);
    Range range = best == null ? null : best.range();
    return range != null && !range.isOpen() && range.width() <= query.bound().allowedWidth(range);
  }

  /** A term's whole interval, if the reported part turned out to be at its middle. */
  private static Vector ifExact(Operand term) {
    Sample whole = term.overAll().get(Labels.NONE);
    Sample reported = term.overReported().get(Labels.NONE);
    if (whole == null || reported == null || whole.range() == null || reported.range() == null) {
      return term.overAll();
    }
    if (whole.range().isOpen()) {
      return term.overAll();
    }
    double middle = whole.range().middle();
    double reach = Math.max(0, whole.range().width() - reported.range().width()) / 2;
    return Vector.of(Sample.certain(new Range(middle - reach, middle + reach)));
  }
}
