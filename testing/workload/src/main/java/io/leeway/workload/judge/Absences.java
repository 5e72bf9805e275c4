package io.leeway.workload.judge;

import io.leeway.workload.Expression;
import io.leeway.workload.Values;
import java.util.Arrays;
import java.util.BitSet;

/** The promises that a widened answer makes of its missing members, and of the others. */
final class Absences {
  private final History history;
  private final Offences offences;

  Absences(History history, Offences offences) {
    this.history = history;
    this.offences = offences;
  }

  /** The snapshot must be of the answer's timestamp. */
  void check(Expression expression, ReceivedAnswer answer, RollCall roll, Snapshot snapshot) {
    Range reported = answer.attendance().reported();
    if (reported != null) {
      checkReported(expression, answer, reported, roll, snapshot);
    }
    if (!roll.unheard().isEmpty()) {
      checkAssumed(expression, answer, roll, snapshot);
    }
  }

  private void checkReported(
      Expression expression,
      ReceivedAnswer answer,
      Range reported,
      RollCall roll,
      Snapshot snapshot) {
    Choice others = roll.counted();
    PossibleValues held = snapshot.of(expression, others.sure, /* blanksAllowed= */ true);
    if (others.isEmpty()) {
      offences.add(Offence.REPORTED, answer, "it has an interval over no member");
    } else if (!snapshot.admits(expression, others, held, reported)) {
      offences.add(
          Offence.REPORTED, answer, reported + " is not the aggregate of those who reported");
    } else if (!roll.namesTheUnheard()) {
      offences.add(Offence.ASSUMED, answer, "a member that could not be heard is not named");
    }
  }

  /** Every aggregate is at its least and its greatest when the silenced members are. */
  private void checkAssumed(
      Expression expression, ReceivedAnswer answer, RollCall roll, Snapshot snapshot) {
    int[] silenced = Arrays.stream(roll.members().sure).filter(roll.unheard()::get).toArray();
    Choice others = roll.members().without(roll.unheard());
    PossibleValues heard = snapshot.of(expression, others.sure, /* blanksAllowed= */ true);
    int metric = history.workload.outline().metricIndex(expression.metric());
    Values values = history.workload.values();
    double[] least = Arrays.stream(silenced).mapToDouble(source -> heard.metric().min()).toArray();
    double[] most =
        Arrays.stream(silenced)
            .mapToDouble(source -> values.limit(source, metric).orElse(heard.metric().max()))
            .toArray();
    if (!snapshot.admits(expression, others, heard.with(least), Range.of(answer.lo(), null))
        || !snapshot.admits(expression, others, heard.with(most), Range.of(null, answer.hi()))) {
      offences.add(Offence.ASSUMED, answer, "it does not allow for a silent member's whole range");
    }
  }

  /** Those that could not be heard from before the answer's timestamp until after it arrived. */
  static BitSet silencedMembers(History history, QueryHistory query, ReceivedAnswer answer) {
    long slackUs = history.run.clockSlackUs();
    BitSet silenced = new BitSet();
    for (RecordedFault fault : query.silences) {
      if (answer.timestampUs() > fault.span().fromUs() + Leases.IN_FLIGHT_US + slackUs
          && answer.receivedUs() < fault.span().untilUs() - slackUs) {
        fault.sources().stream().filter(query.members::everHas).forEach(silenced::set);
      }
    }
    return silenced;
  }
}
