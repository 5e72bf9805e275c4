package io.leeway.coordinator.alert;

import io.leeway.model.formula.Formula;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.protocol.datagram.Streak;
import org.jspecify.annotations.Nullable;

/**
 * The beats of a wait that this coordinator did not see, up to the latest such beat. The agent that
 * judges the condition saw them, and the alert does not fire across them until it has told.
 */
public final class Gap {
  private final long lastBeatUs;
  private @Nullable Streak told;

  /** The latest failure that the agent has told of, which it forgets if it restarts. */
  private long failedAtUs;

  Gap(long lastBeatUs, @Nullable Gap earlier) {
    this.failedAtUs = earlier == null ? Long.MIN_VALUE : earlier.failedAtUs;
    this.lastBeatUs = lastBeatUs;
  }

  /** Returns whether each group of an alert with a "for" is one series, which its agent judges. */
  static boolean isSeenByOneAgent(Query query) {
    Expression expression = query.expression();
    return query.waitsOnEachSeries()
        && expression.formula() instanceof Formula.Leaf
        && !expression.isGrouped()
        && !expression.replacedLabels().contains(Schema.INSTANCE)
        && !Liveness.isOfLeases(expression.terms().get(0))
        && isCondition(expression.terms().get(0));
  }

  static boolean isCondition(Term term) {
    return Streak.isKeptOf(term.reduction().contributionOf(term.expression()));
  }

  /** A failure since the request hides any earlier one, so such a reply tells nothing. */
  public void onTold(Streak streak) {
    long askedForUs = streak.request().beatUs();
    if (lastBeatUs < askedForUs && streak.failedAtUs() < askedForUs) {
      told = streak;
      failedAtUs = Math.max(failedAtUs, streak.failedAtUs());
    }
  }

  public boolean isTold() {
    return told != null;
  }

  long lastBeatUs() {
    return lastBeatUs;
  }

  /** Returns whether the condition held at every beat from this one until the gap's end. */
  boolean hasHeldFrom(long beatUs) {
    return told != null && told.heldFromUs() <= beatUs;
  }

  /** Returns the beat from which it held at every one, or the greatest long. */
  long heldFromUs() {
    return told == null ? Long.MAX_VALUE : told.heldFromUs();
  }

  /** Returns the latest beat at which the agent has said that it failed, or the least long. */
  long failedAtUs() {
    return failedAtUs;
  }
}
