package io.leeway.coordinator.estimate;

import io.leeway.coordinator.allocation.PlannedSubject;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Moves;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.TokenBucket;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The values that a relay has passed on between beats in one session. The work that they cause is
 * charged before it is done, a step for each subject that is looked at. Beyond its budget the
 * zone's sums lack some moves until the next beat, and its maxes and mins wait.
 */
final class ZoneMoves {
  /** They take about a tenth of a second. */
  private static final int STEPS_PER_SECOND = 2_000_000;

  private static final int MEMBERS_PER_STEP = 16;

  private final ZonePlan plan;

  /** Returns a term's estimate, or null if it has none. */
  private final Function<LiveTerm, @Nullable TermEstimate> estimates;

  /** Is told of each estimate whose own part may have changed. */
  private final Consumer<TermEstimate> moved;

  /** By metric and source; NaN where none has been passed on. */
  private final double[][] values;

  private final TokenBucket steps;
  private Zone zone;
  private int slots;

  /** The maxes and mins of which a member has moved since they were worked out. */
  private final Set<PlannedSubject> stale = new LinkedHashSet<>();

  ZoneMoves(
      ZonePlan plan,
      Function<LiveTerm, @Nullable TermEstimate> estimates,
      Consumer<TermEstimate> moved,
      long nowUs) {
    this.estimates = estimates;
    this.plan = plan;
    this.moved = moved;
    this.steps = new TokenBucket(STEPS_PER_SECOND, STEPS_PER_SECOND, nowUs);
    this.values = new double[plan.session().metrics().size()][0];
    this.zone = Roster.EMPTY.versionOf(plan.zone());
    followRoster();
  }

  /** Forgets the values of the slots that have changed, since those may have led their groups. */
  private void followRoster() {
    // A session keeps the slots of a version that came and went since the last move.
    if (zone == plan.zone() && slots == plan.session().slots()) {
      return;
    }
    slots = plan.session().slots();
    BitSet changed = plan.zone().positionsUnlike(zone);
    zone = plan.zone();
    for (int metric = 0; metric < values.length; metric++) {
      double[] known = values[metric];
      values[metric] = new double[slots];
      Arrays.setAll(
          values[metric],
          slot -> slot < known.length && !changed.get(slot) ? known[slot] : Double.NaN);
      if (changed.stream().anyMatch(slot -> slot < known.length && !Double.isNaN(known[slot]))) {
        plan.subjectsOf(metric).stream().filter(subject -> !isSum(subject)).forEach(stale::add);
      }
    }
  }

  /** A coordinator that is late has no budget for them. */
  void apply(Moves moves, boolean isLate, long nowUs) {
    followRoster();
    for (Moves.OfSource move : moves.sources()) {
      values[move.metric()][move.position()] = move.value();
      List<PlannedSubject> subjects = plan.subjectsOf(move.metric(), move.position());
      if (isLate || !steps.tryTake(subjects.size(), nowUs)) {
        continue;
      }
      for (PlannedSubject subject : subjects) {
        if (isSum(subject)) {
          addToSums(subject, moves.beatUs(), move.change());
        } else {
          stale.add(subject);
        }
      }
    }
    for (Moves.OfZone move : moves.zone()) {
      if (isLate || !steps.tryTake(plan.subjectsOf(move.metric()).size(), nowUs)) {
        continue;
      }
      for (PlannedSubject subject : plan.subjectsOf(move.metric())) {
        List<KeyedValue> centres = isSum(subject) ? subject.centres() : List.of();
        if (!centres.isEmpty()) {
          double usualTotal = centres.get(0).range().middle();
          addToSums(subject, moves.beatUs(), move.share() * usualTotal);
        }
      }
    }
    refreshExtremes(nowUs);
  }

  /** Returns the version of the zone that its subjects are of. */
  Zone zone() {
    return plan.zone();
  }

  /** Returns whether the zone still has members of a term. */
  boolean has(LiveTerm term) {
    return plan.subjectOf(term) != null;
  }

  /** Gives a max or a min that has just begun to have estimates what was passed on before. */
  void catchUp(TermEstimate term) {
    followRoster();
    PlannedSubject subject = plan.subjectOf(term.term());
    if (subject != null && subject.metric() >= 0) {
      term.setExtreme(this, extremeOf(subject));
    }
  }

  private void refreshExtremes(long nowUs) {
    for (Iterator<PlannedSubject> waiting = stale.iterator(); waiting.hasNext(); ) {
      PlannedSubject subject = waiting.next();
      if (!steps.tryTake(subject.subject().sources().size() / MEMBERS_PER_STEP, nowUs)) {
        return;
      }
      waiting.remove();
      double extreme = extremeOf(subject);
      forEachEstimate(subject, term -> term.setExtreme(this, extreme));
    }
  }

  private void addToSums(PlannedSubject subject, long beatUs, double change) {
    if (change != 0 && Double.isFinite(change)) {
      forEachEstimate(subject, term -> term.addToOwnSum(beatUs, change));
    }
  }

  private void forEachEstimate(PlannedSubject subject, Predicate<TermEstimate> change) {
    for (LiveTerm term : subject.terms()) {
      TermEstimate estimate = estimates.apply(term);
      if (estimate != null && change.test(estimate)) {
        moved.accept(estimate);
      }
    }
  }

  /** Returns the max, or the min with its sign turned, of the values that are known. */
  private double extremeOf(PlannedSubject subject) {
    int direction = subject.subject().combination().direction();
    Positions sources = subject.subject().usualSources();
    double extreme = Double.NEGATIVE_INFINITY;
    for (int member = 0; member < sources.size(); member++) {
      double value = direction * values[subject.metric()][sources.get(member)];
      extreme = value > extreme ? value : extreme;
    }
    return extreme;
  }

  private static boolean isSum(PlannedSubject subject) {
    return subject.subject().combination() == Combination.SUM;
  }
}
