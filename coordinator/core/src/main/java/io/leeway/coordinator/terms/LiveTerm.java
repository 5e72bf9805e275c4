package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.MemberSetCache;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Ranking;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A term that at least one standing query needs. */
public final class LiveTerm extends ResolvedTerm {
  /**
   * Below this, probes shed the rest: they cost a report for each zone, and tighter pools a report
   * for each member.
   */
  private static final double LEAST_SHARE_BESIDE_MISSING = 0.4;

  /** Rounding at a relay and at a coordinator then takes at most half of the allowed width. */
  private static final int SPARE_BITS = 2;

  private final long serial;
  private final List<LiveGroup> groups = new ArrayList<>(1);
  private final TermStatistics statistics = new TermStatistics();

  private final QuantilePrecision precision = new QuantilePrecision();
  private @Nullable LeaderTracker leaders;

  LiveTerm(Term term, long serial, MemberSetCache membership) {
    super(term, membership);
    this.serial = serial;
  }

  /** Greater for a term that was registered later. */
  public long serial() {
    return serial;
  }

  /** The values that it goes into. Empty once the last of them has gone. */
  public Collection<LiveGroup> groups() {
    return groups;
  }

  /** Whether any of its queries is of a kind that has estimates, and has not opted out. */
  public boolean hasEstimates() {
    return groups.stream().anyMatch(group -> group.query().standing().query().hasEstimates());
  }

  public TermStatistics statistics() {
    return statistics;
  }

  /** Of a term that only rankings use, relays list only the keys that may lead. */
  @Override
  public Listing listing() {
    if (reduction() instanceof Quantile) {
      return precision.listing();
    }
    LeaderTracker tracker = leaders();
    if (tracker != null) {
      return tracker.listing().withBits(bitsNeeded());
    }
    // A key that leads by its max or min leads where it has that value too.
    int k = leadersNeeded();
    return k > 0 ? Listing.of(k) : super.listing();
  }

  /**
   * Adapts the listing of a term of series to a beat's result over the members that reported.
   *
   * @return whether to tell the listing to coordinators that do not see the results
   */
  public boolean adaptListing(long beatUs, KeyedSummary result) {
    if (reduction() instanceof Quantile) {
      return precision.observe(beatUs, result, this::allowedWidthAlone);
    }
    LeaderTracker tracker = leaders();
    return tracker != null && tracker.observe(beatUs, result, relativeBound());
  }

  /** Takes the choice of a coordinator that sees the results. */
  public void adoptListing(Listing chosen) {
    LeaderTracker tracker = leaders();
    if (tracker != null) {
      tracker.adopt(chosen);
    } else if (reduction() instanceof Quantile) {
      precision.adopt(chosen);
    }
  }

  /** The least that is allowed by the queries that ask for this term and nothing else. */
  private double allowedWidthAlone(Range value) {
    return groups.stream()
        .map(group -> group.query().standing().query())
        .filter(query -> query.expression().formula() instanceof Formula.Leaf)
        .mapToDouble(query -> query.bound().allowedWidth(value))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Null unless it is a sum of series that only rankings of the highest use. */
  private @Nullable LeaderTracker leaders() {
    int k = reduction() == Reduction.SUM ? leadersNeeded() : 0;
    if (k == 0) {
      leaders = null;
    } else if (leaders == null || leaders.k() != k) {
      leaders = new LeaderTracker(k);
    }
    return leaders;
  }

  /** The greatest k among its queries, or 0 if any of them needs more than its leading keys. */
  private int leadersNeeded() {
    if (term().isOfGauge() || reduction() instanceof TopK || reduction() instanceof Quantile) {
      return 0;
    }
    int direction = reduction().equals(Reduction.MIN) ? -1 : 1;
    int most = 0;
    for (LiveGroup group : groups) {
      if (!(group.query().standing().query().expression().formula() instanceof Ranking ranking)
          || ranking.direction() != direction
          || !keepsOrder(ranking.operand())) {
        return 0;
      }
      most = Math.max(most, ranking.k());
    }
    return most;
  }

  /** The strictest among its queries. They are its own bounds only if it is only ranked. */
  private double relativeBound() {
    return groups.stream()
        .mapToDouble(group -> group.query().standing().query().bound().relative())
        .min()
        .orElse(0);
  }

  private int bitsNeeded() {
    return Math.max(0, Math.min(Listing.EXACT, SPARE_BITS - Math.getExponent(relativeBound())));
  }

  /** Whether it is one term, perhaps in another unit. */
  private static boolean keepsOrder(Formula formula) {
    if (formula instanceof Arithmetic scaled) {
      return (scaled.operator() == Operator.MULTIPLY || scaled.operator() == Operator.DIVIDE)
          && scaled.right() instanceof Formula.Fixed factor
          && factor.value() > 0
          && keepsOrder(scaled.left());
    }
    return formula instanceof Formula.Leaf;
  }

  /** What the strictest query allows if the term's value is in this interval. */
  public AllowedWidth allowance(Interval value, Metric metric, int members) {
    AllowedWidth strictest = new AllowedWidth(Double.POSITIVE_INFINITY, false);
    for (LiveGroup group : groups) {
      AllowedWidth allowance = group.allowance(this, value, metric, members);
      strictest = allowance.ticks() < strictest.ticks() ? allowance : strictest;
    }
    return strictest;
  }

  /**
   * The share of its {@link #allowance} to give out, so as to leave room for the members that were
   * missing at the last beat. None is left for them where they could not fit anyway.
   */
  public double shareBesideMissing() {
    TermResult latest = statistics.latest();
    if (latest == null || latest.missing() == 0) {
      return 1;
    }
    double whole = allowance(latest.summary().value(), latest.metric(), latest.members()).ticks();
    double least = whole;
    for (LiveGroup group : groups) {
      double room = group.roomBesideMissing(this, latest);
      least = Math.min(least, room >= 0 ? room : group.roomOverReported(this, latest));
    }
    return least < whole ? Math.max(LEAST_SHARE_BESIDE_MISSING, least / whole) : 1;
  }

  /** A ratio may have the same term as numerator and denominator. */
  void join(LiveGroup group) {
    if (groups.isEmpty() || groups.get(groups.size() - 1) != group) {
      groups.add(group);
    }
  }

  void leave(LiveGroup group) {
    groups.remove(group);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(key());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }
}
