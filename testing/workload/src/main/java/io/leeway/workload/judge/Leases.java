package io.leeway.workload.judge;

import java.util.List;
import java.util.stream.Stream;

/** The promise that a silent source is not counted, and that clients learn of it in 3 s. */
final class Leases {
  static final long FLAG_WITHIN_US = 3_000_000;

  /** A silence must outlast the 2 s lease by a little before it has to be flagged. */
  private static final long MUST_FLAG_AFTER_US = 2_100_000;

  /** A report that was already on its way may cover the first moments of a silence. */
  static final long IN_FLIGHT_US = 50_000;

  private final Span silence;
  private final long slackUs;
  private final Offences offences;

  private Leases(Span silence, long slackUs, Offences offences) {
    this.silence = silence;
    this.slackUs = slackUs;
    this.offences = offences;
  }

  static void check(History history, Offences offences) {
    List.copyOf(history.queries.values()).parallelStream()
        .forEach(query -> check(query, history, offences));
  }

  private static void check(QueryHistory query, History history, Offences offences) {
    long owedUntilUs = Math.min(query.closedUs(), history.run.endUs());
    List<Span> crashes =
        query.members.tenures().map(Tenure::crashed).filter(span -> span.lengthUs() > 0).toList();
    for (List<ReceivedAnswer> stream : query.streams()) {
      Stream<Span> faults =
          query.silences.stream()
              .filter(fault -> stream.isEmpty() || fault.concerns(stream.get(0)))
              .map(RecordedFault::span);
      Stream.concat(faults, crashes.stream())
          .map(silence -> new Leases(silence, history.run.clockSlackUs(), offences))
          .forEach(leases -> leases.check(stream, owedUntilUs));
    }
  }

  private void check(List<ReceivedAnswer> stream, long owedUntilUs) {
    boolean mustFlag = silence.lengthUs() > MUST_FLAG_AFTER_US;
    long deadlineUs = silence.fromUs() + FLAG_WITHIN_US + slackUs;
    Span unheard =
        new Span(silence.fromUs() + IN_FLIGHT_US + slackUs + 1, silence.untilUs() - slackUs);
    for (ReceivedAnswer answer : stream) {
      if (!answer.bounded() || answer.receivedUs() >= unheard.untilUs()) {
        continue;
      }
      if (unheard.holds(answer.timestampUs())) {
        offences.add(Offence.LEASE, answer, "it vouches for sources silent during " + silence);
      } else if (mustFlag && answer.receivedUs() > deadlineUs) {
        offences.add(Offence.LEASE, answer, "it came over 3 s into the silence " + silence);
      }
    }
    if (mustFlag && deadlineUs < owedUntilUs) {
      checkFlagged(stream, deadlineUs, deadlineUs < unheard.untilUs());
    }
  }

  private void checkFlagged(List<ReceivedAnswer> stream, long deadlineUs, boolean stillSilent) {
    int atStart = latestAt(stream, silence.fromUs() - slackUs);
    int atDeadline = latestAt(stream, deadlineUs);
    if (atDeadline < 0 || !stream.get(atDeadline).bounded()) {
      return;
    }
    boolean neverFlagged =
        atStart >= 0
            && stream.subList(atStart, atDeadline).stream().allMatch(ReceivedAnswer::bounded);
    if (stillSilent || neverFlagged) {
      offences.add(
          Offence.LEASE, stream.get(atDeadline), "it stood 3 s into the silence " + silence);
    }
  }

  private static int latestAt(List<ReceivedAnswer> stream, long instantUs) {
    return (int) stream.stream().takeWhile(answer -> answer.receivedUs() <= instantUs).count() - 1;
  }
}
