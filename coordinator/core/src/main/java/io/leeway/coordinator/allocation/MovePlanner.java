package io.leeway.coordinator.allocation;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Moves;
import io.leeway.link.evidence.Target;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans what sources send between beats, for estimates and notices: a target for each term, and the
 * multiple of noise that keeps to the budget. From these, each relay sizes its sources' filters.
 */
public final class MovePlanner {
  /**
   * A max's level rises by at most this share of its bound at each plan. So it stays where the max
   * will fall back to, even through a long run of spikes.
   */
  private static final double FASTEST_RISE = 0.2;

  /** A max's floor is this share of its bound above its level. */
  private static final double FLOOR_ABOVE_LEVEL = 0.5;

  /** A term keeps its target until that is out by this share of its bound. */
  private static final double WORTH_SENDING = 0.1;

  private static final int BEATS_PER_PLAN = 2;
  private static final double SECONDS_PER_MINUTE = 60;

  private final TermRegistry registry;
  private final ZonePlans plans;
  private final Runnable onPlanned;
  private final NoiseMultiple noiseMultiple = new NoiseMultiple();
  private long beats;

  /** Creates a planner that runs {@code onPlanned} whenever the terms have been given targets. */
  public MovePlanner(TermRegistry registry, ZonePlans plans, Runnable onPlanned) {
    this.registry = registry;
    this.plans = plans;
    this.onPlanned = onPlanned;
  }

  public void count(Moves moves) {
    noiseMultiple.count(moves);
  }

  /** Adds its tasks to a beat's plan, if it is that beat's turn. */
  void plan(TaskQueue tasks, Roster roster, Settings settings) {
    if (beats++ % BEATS_PER_PLAN != 0) {
      return;
    }
    double budget = settings.estimateBudget() / SECONDS_PER_MINUTE;
    double seconds = BEATS_PER_PLAN * settings.timetable().beatUs() / 1e6;
    int sources = plans.all().stream().mapToInt(zone -> zone.session().zone().size()).sum();
    double multiple = noiseMultiple.adapt(budget * sources * seconds);
    tasks.forEach(
        List.copyOf(registry.terms()),
        Planner.TERMS_PER_TASK,
        term -> aim(term, roster, budget > 0));
    tasks.then(onPlanned);
    tasks.forEach(plans.all(), Planner.ZONES_PER_TASK, zone -> zone.planMoves(multiple, budget));
  }

  private void aim(LiveTerm term, Roster roster, boolean hasBudget) {
    if (!term.statistics().takeUnaimedResult()) {
      return;
    }
    Target last = term.statistics().target();
    Target wanted = term.term().isOfGauge() ? targetOf(term, roster, hasBudget) : null;
    if (last == null || wanted == null ? !Objects.equals(last, wanted) : !isNear(last, wanted)) {
      term.statistics().onAimed(wanted);
      plans.ofTerms().of(term).forEach(PlannedSubject::onTargetChanged);
    }
  }

  /** Returns null if no query follows the term between beats, or it has had no result yet. */
  private static @Nullable Target targetOf(LiveTerm term, Roster roster, boolean hasBudget) {
    TermResult latest = term.statistics().latest();
    Range value = latest == null ? null : latest.reportedValue();
    if (latest == null || value == null || value.isOpen()) {
      return null;
    }
    float strictest = strictestBound(term, value, latest.members(), Query::hasEstimates);
    float bound = hasBudget && strictest > 0 ? strictest : Float.POSITIVE_INFINITY;
    if (term.reduction() instanceof Extreme) {
      float noticeBound = strictestBound(term, value, 1, query -> query.aggregate() != null);
      return Float.isFinite(noticeBound)
          ? ofExtreme(term, value, roster, bound, noticeBound)
          : null;
    }
    return Float.isFinite(bound) ? Target.ofSum(bound, (float) Math.abs(value.middle())) : null;
  }

  private static Target ofExtreme(
      LiveTerm term, Range value, Roster roster, float bound, float noticeBound) {
    boolean isMax = term.question().combination().direction() > 0;
    double level =
        Math.min(isMax ? value.lo() : -value.hi(), term.statistics().leastLately(isMax ? 1 : -1));
    Target last = term.statistics().target();
    if (last != null) {
      level = Math.min(level, last.level() + FASTEST_RISE * bound);
    }
    boolean inOneZone = term.resolveMembers(roster).slices().size() == 1;
    double floor = inOneZone ? Double.NEGATIVE_INFINITY : level + FLOOR_ABOVE_LEVEL * bound;
    return new Target(bound, noticeBound, (float) level, (float) floor);
  }

  private static float strictestBound(
      LiveTerm term, Range value, int members, Predicate<Query> counts) {
    double strictest = Double.POSITIVE_INFINITY;
    for (LiveGroup group : term.groups()) {
      Query query = group.query().standing().query();
      if (counts.test(query)) {
        int divisor = query.aggregate() == Aggregate.AVG ? Math.max(1, members) : 1;
        double width = query.bound().allowedWidth(value.dividedBy(divisor)) * divisor;
        strictest = Math.min(strictest, width / 2);
      }
    }
    return (float) strictest;
  }

  /** A sum's level matters only as a share of itself, and a max's to within its bound. */
  private static boolean isNear(Target last, Target wanted) {
    boolean isSum = Float.isInfinite(wanted.noticeBound());
    float scale = isSum ? wanted.level() : wanted.noticeBound();
    return isNear(last.bound(), wanted.bound(), Math.min(last.bound(), wanted.bound()))
        && isNear(last.noticeBound(), wanted.noticeBound(), scale)
        && isNear(last.level(), wanted.level(), scale)
        && isNear(last.floor(), wanted.floor(), scale);
  }

  private static boolean isNear(float one, float other, float scale) {
    return one == other || Math.abs(one - other) < WORTH_SENDING * scale;
  }
}
