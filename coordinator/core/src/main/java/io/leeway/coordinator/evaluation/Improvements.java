package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * Decides when a query that has been answered at a beat is answered again for late evidence. To do
 * so for each partial would keep a late cluster late. So it is done at once only if the answer may
 * become usable or whole, and otherwise with all the others, once the deadline's answers are out.
 *
 * <p>A later instant's answer ends those of this one, and an alert's verdict may rest on a late
 * report. So an alert never waits once a later instant is near.
 */
final class Improvements {
  private final AwaitedMembers members;

  /* These are by the queries' numbers. */
  private final BitSet answered = new BitSet();
  private final BitSet usable = new BitSet();
  private final BitSet putOff = new BitSet();
  private final BitSet wantedLater = new BitSet();

  /* These are on the monotonic clock. */
  private long dueAtUs = Long.MAX_VALUE;
  private long lastAtUs = Long.MAX_VALUE;

  Improvements(AwaitedMembers members) {
    this.members = members;
  }

  /** Takes a confirmed answer that has been given, and for which no probe is under way. */
  void onAnswered(LiveQuery query, Answer answer) {
    answered.set(query.number());
    usable.set(
        query.number(), answer.mayBeActedOn() && answer.result().alert() != AlertState.UNKNOWN);
  }

  /** The query's next answer is not to wait. */
  void forget(LiveQuery query) {
    answered.clear(query.number());
    putOff.clear(query.number());
  }

  /** Notes that a later instant is for a query, and returns whether it must now be answered. */
  boolean onWantedLater(LiveQuery query) {
    wantedLater.set(query.number());
    return isAlert(query) && putOff.get(query.number());
  }

  void expectNextBeatAt(long atUs) {
    lastAtUs = AnswerTimes.lastImprovementAtUs(atUs);
  }

  void forgetAll() {
    answered.clear();
    putOff.clear();
  }

  /**
   * Returns whether a query's next answer is to wait, in which case it will be {@link #takeDue}.
   */
  boolean putsOff(LiveQuery query, Roster roster, BooleanSupplier lacksAList, Pacing pacing) {
    boolean isBeatNear = pacing.nowUs() >= lastAtUs;
    boolean mayWait =
        answered.get(query.number())
            && !(isAlert(query) && (isBeatNear || wantedLater.get(query.number())))
            && (usable.get(query.number())
                ? members.isAnyAwaited(query, roster)
                    || members.isAnyMissing(query)
                    || lacksAList.getAsBoolean()
                : members.areTooManyLacking(query, roster));
    if (mayWait) {
      putOff.set(query.number());
      long atUs = AnswerTimes.improvementAtUs(pacing.nowUs(), pacing.deadlineAtUs());
      dueAtUs = Math.min(dueAtUs, isBeatNear ? atUs : Math.min(atUs, lastAtUs));
    }
    return mayWait;
  }

  /** Returns the queries that have waited long enough. */
  BitSet takeDue(long nowUs) {
    BitSet due = new BitSet();
    if (dueAtUs <= nowUs) {
      due.or(putOff);
      answered.andNot(due);
      putOff.clear();
      dueAtUs = Long.MAX_VALUE;
    }
    return due;
  }

  long dueAtUs() {
    return dueAtUs;
  }

  private static boolean isAlert(LiveQuery query) {
    return query.standing().query().alert() != null;
  }
}
