package io.leeway.workload.judge;

import io.leeway.workload.Bound;
import io.leeway.workload.Operation.Put;
import java.util.Comparator;
import java.util.List;

/** The promise that a bounded answer is no wider than was asked for. */
final class Widths {
  private Widths() {}

  static void check(History history, Offences offences) {
    long slackUs = history.run.clockSlackUs();
    for (QueryHistory query : history.queries.values()) {
      query
          .answers()
          .filter(ReceivedAnswer::bounded)
          .forEach(a -> check(query, a, slackUs, offences));
    }
  }

  private static void check(
      QueryHistory query, ReceivedAnswer answer, long slackUs, Offences offences) {
    List<Request<Put>> sent =
        query.puts.stream().filter(put -> put.sentUs() <= answer.receivedUs() + slackUs).toList();
    List<Request<Put>> named = named(sent, answer.revision());
    if (named.isEmpty()) {
      offences.add(Offence.REVISION, answer, "no put with that revision had been sent");
    } else if (named.stream().noneMatch(put -> meets(answer, put))) {
      offences.add(Offence.WIDTH, answer, "it is not " + named.get(0).operation().bound().text());
    } else {
      checkAgainstNewerBound(answer, sent, slackUs, offences);
    }
  }

  /** A bound that was acknowledged before the answer's timestamp binds it, whatever it names. */
  private static void checkAgainstNewerBound(
      ReceivedAnswer answer, List<Request<Put>> sent, long slackUs, Offences offences) {
    Request<Put> newer =
        sent.stream()
            .filter(put -> put.revision() > answer.revision())
            .filter(put -> put.ackedUs() + slackUs < answer.timestampUs())
            .max(Comparator.comparingLong(Request::revision))
            .orElse(null);
    if (newer != null && sent.stream().noneMatch(put -> isFrom(newer, put) && meets(answer, put))) {
      offences.add(Offence.WIDTH, answer, "it ignores the bound of revision " + newer.revision());
    }
  }

  /** The put that got this revision, or else any that might have got it without our hearing. */
  static List<Request<Put>> named(List<Request<Put>> puts, long revision) {
    List<Request<Put>> exact =
        puts.stream().filter(put -> put.acked() && put.revision() == revision).toList();
    if (!exact.isEmpty()) {
      return exact;
    }
    return puts.stream()
        .filter(put -> !put.acked() && revision > Durability.revisionBefore(put, puts))
        .toList();
  }

  /** Whether {@code put} is {@code first} itself, or may have come after it. */
  private static boolean isFrom(Request<Put> first, Request<Put> put) {
    return put.acked() ? put.revision() >= first.revision() : put.row().line() > first.row().line();
  }

  private static boolean meets(ReceivedAnswer answer, Request<Put> put) {
    return meets(answer.interval(), put.operation().bound());
  }

  static boolean meets(Range interval, Bound bound) {
    double rounding =
        PossibleValues.ROUNDING * Math.max(Math.abs(interval.lo()), Math.abs(interval.hi()));
    return interval.hi() - interval.lo()
        <= bound.allowedWidth(interval.lo(), interval.hi()) + rounding;
  }
}
