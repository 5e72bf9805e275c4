package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.QuantileWindows;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * How a group's values are worse than probes could make them.
 *
 * @param share the share of their width that the group's terms may keep
 * @param isFutile whether values that are already sharp keep the group beyond its bound
 */
record Shortfall(Kind kind, double share, boolean isFutile) {
  private Shortfall(Kind kind, double share) {
    this(kind, share, /* isFutile= */ false);
  }

  /** The kinds of shortfall, the gravest first. */
  enum Kind {
    /** No member is missing, and a value still misses its bound. */
    TOO_WIDE,
    /** Members are missing, but they leave room within the bound, or the query tolerates them. */
    TOO_WIDE_BESIDE_MISSING,
    /** A value could be on either side of an alert's threshold, or is to be a step. */
    UNDECIDED
  }

  /**
   * Returns a group's shortfall, or null if it has none. No more of its members must be expected.
   */
  static @Nullable Shortfall of(LiveGroup group, Certifier.Batch batch, WorkMeter meter) {
    Query query = group.query().standing().query();
    Evaluation evaluation = batch.evaluationOf(group.query().standing(), group, meter);
    // No probe can fetch a past value, so a step is made exact while it is the present.
    boolean wantsExact =
        batch.isStepOf(query)
            && group.terms().stream().anyMatch(term -> !batch.resultOf(term).summary().isSharp());
    Shortfall found =
        wantsExact || evaluation.isUndecided() ? new Shortfall(Kind.UNDECIDED, 0) : null;
    for (Result value : evaluation.results()) {
      if (!value.withinBound()) {
        found = either(found, ofValue(value, query.bound(), group, batch));
      }
    }
    if (evaluation.mayLackGroups()
        && group.terms().stream()
            .anyMatch(
                term ->
                    !(term.reduction() instanceof TopK)
                        && batch.resultOf(term).overReported().unlisted() != null)) {
      found = either(found, new Shortfall(Kind.TOO_WIDE, 0));
    }
    boolean isPastHelp =
        found != null
            && (group.terms().stream().map(batch::resultOf).anyMatch(TermResult::isBlank)
                || !batch.termsAgree(query, group));
    return isPastHelp ? null : found;
  }

  /** Returns what it asks of the probes of one of the group's terms. */
  ProbeTarget target(LiveTerm term, TermResult result) {
    Allowance allowance = term.allowance();
    KeyedValue widest =
        term.term().hasKeys()
            ? allowance.widestOf(result.overReported())
            : result.overReported().get(Key.NONE);
    if (widest == null) {
      return new ProbeTarget(Key.NONE, Range.ALL, 0);
    }
    double width = share == 0 || widest.range().isOpen() ? 0 : share * widest.range().width();
    if (term.reduction() instanceof Quantile) {
      return new ProbeTarget(
          Key.NONE,
          QuantileWindows.withMissing(widest.range(), result),
          kind == Kind.UNDECIDED
              ? 0
              : QuantileWindows.shareForBins(result) * allowance.widthOf(widest));
    }
    return new ProbeTarget(widest.key(), widest.range(), width);
  }

  private static @Nullable Shortfall ofValue(
      Result value, Bound bound, LiveGroup group, Certifier.Batch batch) {
    if (value.coverage().gaps().leaveDoubt() && value.reported() == null) {
      // No probe supplies what a window lacks.
      return null;
    }
    Kind kind = value.missing() == 0 ? Kind.TOO_WIDE : Kind.TOO_WIDE_BESIDE_MISSING;
    Range whole = value.range();
    Range reported = value.coverage().isWhole() ? whole : value.reported();
    boolean isWanted = value.coverage().tolerated() && value.actOn() == null;
    if (whole == null || reported == null) {
      return isWanted && mayComeOfFilters(value, group, batch) ? new Shortfall(kind, 0) : null;
    }
    boolean isInWideBin =
        group.terms().stream().anyMatch(term -> isOutsideWindow(term, batch.resultOf(term)));
    if (reported.isOpen() || !value.ranking().isEmpty()) {
      return isWanted || isInWideBin ? new Shortfall(kind, 0) : null;
    }
    double room = value.allowedWidth() - (whole.width() - reported.width());
    if (room >= 0 || isInWideBin) {
      return new Shortfall(kind, shareOf(reported, room), isFutile(value, group, batch));
    }
    return isWanted
        ? new Shortfall(
            kind, shareOf(reported, bound.allowedWidth(reported)), isFutile(value, group, batch))
        : null;
  }

  /** Missing members may raise a value, and so what a relative bound allows. */
  private static boolean isFutile(Result value, LiveGroup group, Certifier.Batch batch) {
    return !group.isSharing()
        && batch.lendersTo(group).isEmpty()
        && Futility.isCertain(
            group.expression(),
            group.terms().stream().map(batch::resultOf).toList(),
            group.query().standing().query().bound(),
            value.missing() > 0 ? value.allowedWidth() : 0);
  }

  private static double shareOf(Range range, double width) {
    return width > 0 ? Math.min(1, width / range.width()) : 0;
  }

  /**
   * A filter can leave it open whether a divisor is zero, or whether a value passes a comparison.
   */
  private static boolean mayComeOfFilters(Result value, LiveGroup group, Certifier.Batch batch) {
    boolean isUndefined =
        value.reason() == Reason.DIVISION_BY_ZERO
            || (value.reason() == Reason.AMBIGUOUS_SERIES && value.missing() == 0);
    if (!isUndefined) {
      return value.reason() != Reason.NO_MEMBERS && value.reason() != Reason.NO_SERIES;
    }
    return group.terms().stream()
        .flatMap(term -> batch.resultOf(term).overReported().listed().stream())
        .anyMatch(one -> one.lo() < one.hi() && one.range().smallestMagnitude() == 0);
  }

  /**
   * A few missing members may have moved a quantile into a wide bin, and yet leave room within the
   * bound. If they leave both ends open, a probe would only spend the passes that they may yet
   * need.
   */
  private static boolean isOutsideWindow(LiveTerm term, TermResult result) {
    Range whole = result.wholeValue();
    return term.reduction() instanceof Quantile
        && whole != null
        && (result.missing() == 0 || !whole.equals(Range.ALL))
        && result.missing() <= QuantileWindows.MOST_MISSING
        && !term.listing().window().contains(whole);
  }

  private static @Nullable Shortfall either(@Nullable Shortfall one, @Nullable Shortfall other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return new Shortfall(
        one.kind.compareTo(other.kind) <= 0 ? one.kind : other.kind,
        Math.min(one.share, other.share),
        one.isFutile && other.isFutile);
  }
}
