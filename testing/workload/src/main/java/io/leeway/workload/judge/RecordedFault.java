package io.leeway.workload.judge;

import io.leeway.workload.Fault;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A fault as it happened. A region's cut has one of these for each side, since each side loses the
 * sources of the others.
 *
 * @param sources the indexes of those that it affected
 * @param clients tells the clients for which it affected them
 * @param dependent the queries that have an affected member, on whichever side they are watched
 */
record RecordedFault(
    int line,
    Fault.Kind kind,
    Span span,
    BitSet sources,
    IntPredicate clients,
    Set<QueryHistory> dependent) {
  /** For this long after a fault, the system is not expected to be calm. */
  private static final long AFTERMATH_US = 6_000_000;

  boolean concerns(ReceivedAnswer answer) {
    return clients.test(answer.row().client());
  }

  Span withAftermath() {
    return new Span(span.fromUs(), span.untilUs() + AFTERMATH_US);
  }
}
