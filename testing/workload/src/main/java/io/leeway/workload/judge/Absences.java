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
  void check(QueryHistory query, ReceivedAnswer answer, Snapshot snapshot) {
    BitSet silenced = silencedMembers(history, query, answer);
    if (answer.row().reported() != null) {
      checkReported(query, answer, silenced, snapshot);
    }
    if (!silenced.isEmpty()) {
      checkAssumed(query, answer, silenced, snapshot);
    }
  }

  private void checkReported(
      QueryHistory query, ReceivedAnswer answer, BitSet silenced, Snapshot snapshot) {
    BitSet named = new BitSet();
    answer.missing().stream()
        .mapToInt(history::indexOf)
        .filter(source -> isMember(query, source))
        .forEach(named::set);
    int[] others = membersBut(query, named);
    ReceivedAnswer reported = answer.overReported();
    if (named.cardinality() != answer.missing().size() || others.length == 0) {
      offences.add(Offence.REPORTED, answer, "it names a stranger, one twice, or every member");
    } else if (!snapshot
        .of(query.expression(), others, /* blanksAllowed= */ true)
        .admit(query.expression(), reported.lo(), reported.hi())) {
      offences.add(Offence.REPORTED, reported, "that is not the aggregate of those who reported");
    } else if (!silenced.stream().allMatch(named::get)) {
      offences.add(Offence.ASSUMED, answer, "a member that could not be heard is not named");
    }
  }

  /** Every aggregate is at its least and its greatest when the silenced members are. */
  private void checkAssumed(
      QueryHistory query, ReceivedAnswer answer, BitSet silenced, Snapshot snapshot) {
    Expression expression = query.expression();
    PossibleValues heard =
        snapshot.of(expression, membersBut(query, silenced), /* blanksAllowed= */ true);
    int metric = history.workload.outline().metricIndex(expression.metric());
    Values values = history.workload.values();
    double[] least = silenced.stream().mapToDouble(source -> heard.metric().min()).toArray();
    double[] most =
        silenced.stream()
            .mapToDouble(source -> values.limit(source, metric).orElse(heard.metric().max()))
            .toArray();
    if (!heard.with(least).admit(expression, answer.lo(), Double.POSITIVE_INFINITY)
        || !heard.with(most).admit(expression, Double.NEGATIVE_INFINITY, answer.hi())) {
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
        fault.sources().stream().filter(source -> isMember(query, source)).forEach(silenced::set);
      }
    }
    return silenced;
  }

  private static boolean isMember(QueryHistory query, int source) {
    return Arrays.binarySearch(query.members, source) >= 0;
  }

  private static int[] membersBut(QueryHistory query, BitSet sources) {
    return Arrays.stream(query.members).filter(source -> !sources.get(source)).toArray();
  }
}
