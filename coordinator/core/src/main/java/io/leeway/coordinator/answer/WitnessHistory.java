package io.leeway.coordinator.answer;

import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out an alert's {@link Witnesses} from its latest few instants, taken in their order,
 * however often and in whatever order they are evaluated.
 *
 * <p>Any evaluation may have been given as an answer, so each in which the condition holds makes
 * witnesses. But any may also be a draft that no client sees. So once an alert has fired, a missing
 * witness is released only by the last evaluation of a beat, and only if the alert fires at it.
 */
final class WitnessHistory {
  /** An instant that so many later ones have overtaken is too old to change the witnesses. */
  private static final int MAX_INSTANTS = 6;

  private static final class Observation {
    /** The members that were missing whenever the condition held, or null if it never did. */
    @Nullable MissingMembers heldWithout;

    /** The members that the latest evaluation overlooked, or null if the condition did not fail. */
    @Nullable MissingMembers failedWithout;

    boolean fires;
    boolean mayRelease;
    Witnesses after = Witnesses.NONE;
  }

  private final NavigableMap<Long, Observation> byInstant = new TreeMap<>();

  /** The witnesses before the first instant that is kept. */
  private Witnesses settled = Witnesses.NONE;

  Witnesses latest() {
    return asOf(Long.MAX_VALUE);
  }

  Witnesses asOf(long instantUs) {
    var entry = byInstant.floorEntry(instantUs);
    return entry == null ? settled : entry.getValue().after;
  }

  boolean isOvertaken(long instantUs) {
    return byInstant.higherKey(instantUs) != null;
  }

  void onHeld(Query query, long instantUs, MissingMembers missing, boolean fires, boolean isBeat) {
    Observation seen = revise(instantUs);
    seen.heldWithout = seen.heldWithout == null ? missing : seen.heldWithout.alsoIn(missing);
    seen.fires |= fires;
    seen.mayRelease = isBeat && !isOvertaken(instantUs);
    replayFrom(instantUs, query);
  }

  void onFailed(Query query, long instantUs, MissingMembers overlooked) {
    revise(instantUs).failedWithout = overlooked;
    replayFrom(instantUs, query);
  }

  void onUndecided(Query query, long instantUs) {
    revise(instantUs);
    replayFrom(instantUs, query);
  }

  /** Takes back whatever an earlier evaluation of the instant did to release witnesses. */
  private Observation revise(long instantUs) {
    Observation seen = byInstant.computeIfAbsent(instantUs, unused -> new Observation());
    seen.failedWithout = null;
    seen.mayRelease = false;
    return seen;
  }

  private void replayFrom(long instantUs, Query query) {
    if (byInstant.size() > MAX_INSTANTS) {
      long oldestUs = byInstant.firstKey();
      settled = oldestUs == instantUs ? settled : asOf(oldestUs);
      byInstant.remove(oldestUs);
    }
    byInstant
        .tailMap(instantUs)
        .forEach((atUs, seen) -> seen.after = apply(seen, atUs, asOf(atUs - 1), query));
  }

  private static Witnesses apply(Observation seen, long instantUs, Witnesses before, Query query) {
    Witnesses after = before;
    if (seen.heldWithout != null) {
      boolean releases =
          seen.mayRelease && (!before.hasFired() || (seen.fires && !keepsTheLost(query)));
      after = before.afterHolding(instantUs, seen.heldWithout, seen.fires, releases);
    }
    return seen.failedWithout == null
        ? after
        : after.afterFailing(seen.failedWithout, query.isMetByOneMember());
  }

  /**
   * Whether a member that goes missing while the alert fires stays a witness. It does if one member
   * is enough to be at fault, in groups of series, which have no ranking that would show which, and
   * in a count of series.
   */
  private static boolean keepsTheLost(Query query) {
    Expression expression = query.expression();
    boolean countsSeries =
        !expression.isOfGauges()
            && expression.uses().stream().anyMatch(use -> use.aggregate() == Aggregate.COUNT);
    return query.isMetByOneMember() && (countsSeries || !expression.formula().labels().isEmpty());
  }
}
