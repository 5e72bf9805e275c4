package io.leeway.coordinator.estimate;

import io.leeway.coordinator.allocation.PlannedSubject;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Moves;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.Positions;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The values that a relay has passed on between beats in one session. */
final class ZoneMoves {
  private final ZonePlan plan;

  /** Returns the estimate of a term that a move has changed, or null if the term has none. */
  private final Function<LiveTerm, @Nullable TermEstimate> moved;

  /** By metric and source; NaN where none has been passed on. */
  private final double[][] values;

  ZoneMoves(ZonePlan plan, Function<LiveTerm, @Nullable TermEstimate> moved) {
    this.plan = plan;
    this.moved = moved;
    this.values = new double[plan.session().metrics().size()][plan.session().zone().size()];
    for (double[] ofMetric : values) {
      Arrays.fill(ofMetric, Double.NaN);
    }
  }

  void apply(Moves moves) {
    for (Moves.OfSource move : moves.sources()) {
      values[move.metric()][move.position()] = move.value();
      for (PlannedSubject subject : plan.subjectsOf(move.metric(), move.position())) {
        if (isSum(subject)) {
          addToSums(subject, moves.beatUs(), move.change());
        } else {
          double extreme = extremeOf(subject);
          forEachEstimate(subject, term -> term.setExtreme(this, extreme));
        }
      }
    }
    for (Moves.OfZone move : moves.zone()) {
      for (PlannedSubject subject : plan.subjectsOf(move.metric())) {
        if (isSum(subject) && !subject.centres().isEmpty()) {
          double usualTotal = subject.centres().get(0).range().middle();
          addToSums(subject, moves.beatUs(), move.share() * usualTotal);
        }
      }
    }
  }

  /** Gives a max or a min that has just begun to have estimates what was passed on before. */
  void catchUp(TermEstimate term) {
    PlannedSubject subject = plan.subjectOf(term.term());
    if (subject != null && subject.metric() >= 0) {
      term.setExtreme(this, extremeOf(subject));
    }
  }

  private void addToSums(PlannedSubject subject, long beatUs, double change) {
    if (change != 0 && Double.isFinite(change)) {
      forEachEstimate(subject, term -> term.addToOwnSum(beatUs, change));
    }
  }

  private void forEachEstimate(PlannedSubject subject, Consumer<TermEstimate> change) {
    for (LiveTerm term : subject.terms()) {
      TermEstimate estimate = moved.apply(term);
      if (estimate != null) {
        change.accept(estimate);
      }
    }
  }

  /** Returns the max, or the min with its sign turned, of the values that are known. */
  private double extremeOf(PlannedSubject subject) {
    int direction = subject.subject().combination().direction();
    Positions sources = subject.subject().sources();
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
