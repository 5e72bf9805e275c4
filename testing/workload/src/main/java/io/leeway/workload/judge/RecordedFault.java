package io.leeway.workload.judge;

import io.leeway.workload.Fault;
import java.util.BitSet;
import java.util.Set;

/**
 * A fault as it happened.
 *
 * @param sources the indexes of those that it affected
 * @param dependent the queries that have one of them as a member
 */
record RecordedFault(
    int line, Fault.Kind kind, Span span, BitSet sources, Set<QueryHistory> dependent) {
  /** For this long after a fault, the system is not expected to be calm. */
  private static final long AFTERMATH_US = 6_000_000;

  Span withAftermath() {
    return new Span(span.fromUs(), span.untilUs() + AFTERMATH_US);
  }
}
