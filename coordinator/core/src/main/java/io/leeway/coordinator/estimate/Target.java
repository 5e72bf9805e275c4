package io.leeway.coordinator.estimate;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.MovePlan.Kind;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * How closely a term, or a group that several share, is to be followed. The parts are those of
 * {@link io.leeway.link.MovePlan.Group}.
 */
record Target(Kind kind, double bound, double noticeBound, double level, double floor) {
  /**
   * A max's level rises by at most this share of its bound at each plan. So it stays where the max
   * will fall back to, even through a long run of spikes.
   */
  private static final double FASTEST_RISE = 0.2;

  /** As a share of the bound. */
  private static final double FLOOR_ABOVE_LEVEL = 0.2;

  /** Null if no query wants estimates of the term, or it has had no answer yet. */
  static @Nullable Target of(
      LiveTerm term, Roster roster, boolean estimates, @Nullable Target last) {
    Kind kind = kindOf(term.reduction());
    TermResult latest = term.statistics().latest();
    Range range = latest == null ? null : latest.reportedValue();
    if (kind == null || latest == null || range == null) {
      return null;
    }
    double bound =
        strictestBound(term, range, latest.members(), query -> estimates && query.hasEstimates());
    bound = bound > 0 ? bound : Double.POSITIVE_INFINITY;
    double noticeBound = strictestBound(term, range, 1, query -> query.aggregate() != null);
    if (!Double.isFinite(kind == Kind.SUM ? bound : noticeBound)) {
      return null;
    }
    if (kind == Kind.SUM) {
      return new Target(kind, bound, bound, Math.abs(range.middle()), 0);
    }
    double level =
        term.statistics()
            .recent()
            .mapToDouble(recent -> kind == Kind.MAX ? recent.lo() : -recent.hi())
            .min()
            .orElse(0);
    if (last != null) {
      level = Math.min(level, last.level + FASTEST_RISE * bound);
    }
    boolean inOneZone = term.resolveMembers(roster).slices().size() == 1;
    double floor = inOneZone ? Double.NEGATIVE_INFINITY : level + FLOOR_ABOVE_LEVEL * bound;
    return new Target(kind, bound, noticeBound, level, floor);
  }

  /** What satisfies both. */
  Target and(Target other) {
    if (kind == Kind.SUM) {
      return bound <= other.bound ? this : other;
    }
    return new Target(
        kind,
        Math.min(bound, other.bound),
        Math.min(noticeBound, other.noticeBound),
        Math.min(level, other.level),
        Math.min(floor, other.floor));
  }

  private static double strictestBound(
      LiveTerm term, Range range, int members, java.util.function.Predicate<Query> wanted) {
    double strictest = Double.POSITIVE_INFINITY;
    for (LiveGroup group : term.groups()) {
      Query query = group.query().standing().query();
      if (wanted.test(query)) {
        int divisor = query.aggregate() == Aggregate.AVG ? Math.max(1, members) : 1;
        double width = query.bound().allowedWidth(range.dividedBy(divisor)) * divisor;
        strictest = Math.min(strictest, width / 2);
      }
    }
    return strictest;
  }

  private static @Nullable Kind kindOf(Reduction reduction) {
    if (reduction == Reduction.SUM) {
      return Kind.SUM;
    } else if (reduction == Reduction.MAX) {
      return Kind.MAX;
    }
    return reduction == Reduction.MIN ? Kind.MIN : null;
  }
}
