package io.leeway.workload.judge;

import io.leeway.workload.Expression;
import io.leeway.workload.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The promises that the widened answers of one instant make of their missing members, and of the
 * others.
 */
final class Absences {
  private final History history;
  private final Snapshot snapshot;
  private final Offences offences;
  private final Map<Subject, Assumed> assumptions = new HashMap<>();

  private record Subject(RollCall roll, String metric) {}

  /**
   * These are the members that were heard, and the sure ones' values with the silenced at each end
   * of their ranges.
   */
  private record Assumed(Choice others, PossibleValues least, PossibleValues most) {}

  Absences(History history, Snapshot snapshot, Offences offences) {
    this.history = history;
    this.snapshot = snapshot;
    this.offences = offences;
  }

  void check(Expression expression, ReceivedAnswer answer, RollCall roll) {
    Range reported = answer.attendance().reported();
    if (reported != null) {
      checkReported(expression, answer, reported, roll);
    }
    if (!roll.unheard().isEmpty()) {
      checkAssumed(expression, answer, roll);
    }
  }

  private void checkReported(
      Expression expression, ReceivedAnswer answer, Range reported, RollCall roll) {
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
  private void checkAssumed(Expression expression, ReceivedAnswer answer, RollCall roll) {
    Assumed assumed =
        assumptions.computeIfAbsent(
            new Subject(roll, expression.metric()), first -> assume(expression, roll));
    if (!snapshot.admits(expression, assumed.others(), assumed.least(), Range.of(answer.lo(), null))
        || !snapshot.admits(
            expression, assumed.others(), assumed.most(), Range.of(null, answer.hi()))) {
      offences.add(Offence.ASSUMED, answer, "it does not allow for a silent member's whole range");
    }
  }

  private Assumed assume(Expression expression, RollCall roll) {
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
    return new Assumed(others, heard.with(least), heard.with(most));
  }

  /**
   * Those that its client's side could not hear from before the answer's timestamp until after it
   * arrived.
   */
  static BitSet silencedMembers(History history, QueryHistory query, ReceivedAnswer answer) {
    long slackUs = history.run.clockSlackUs();
    BitSet silenced = new BitSet();
    for (RecordedFault fault : query.silences) {
      if (fault.concerns(answer)
          && answer.timestampUs() > fault.span().fromUs() + Leases.IN_FLIGHT_US + slackUs
          && answer.receivedUs() < fault.span().untilUs() - slackUs) {
        fault.sources().stream().filter(query.members::everHas).forEach(silenced::set);
      }
    }
    return silenced;
  }
}
