package io.leeway.coordinator.answer;

import io.leeway.model.query.Query;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out an alert's {@link Witnesses} from its latest few instants, taken in their order,
 * however often and in whatever order they are evaluated.
 *
 * <p>Any evaluation may have been given as an answer, so each in which the condition holds makes
 * witnesses. But any may also be a draft that no client sees, so only the last evaluation of a beat
 * releases those that it lacks. Once the alert has fired, nothing releases a missing witness.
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
    boolean endsAWait;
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

  /** If the failure ends a wait, an alert that has not fired gives up its witnesses. */
  void onFailed(Query query, long instantUs, MissingMembers overlooked, boolean endsAWait) {
    Observation seen = revise(instantUs);
    seen.failedWithout = overlooked;
    seen.endsAWait = endsAWait;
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
      boolean releases = seen.mayRelease && !before.hasFired();
      after = before.afterHolding(instantUs, seen.heldWithout, seen.fires, releases);
    }
    if (seen.failedWithout == null) {
      return after;
    }
    return seen.endsAWait && !after.hasFired()
        ? after.ended()
        : after.afterFailing(seen.failedWithout, query.isMetByOneMember());
  }
}
