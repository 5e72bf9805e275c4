package io.leeway.workload.judge;

import io.leeway.workload.Server;

/**
 * The instants at which one run of an agent is a member of the queries that select its labels.
 *
 * @param running when its values may count
 * @param listed when it must be counted or missing: from when it was ready until somebody asked for
 *     its end
 * @param heard the same, from when its relay answered it; this binds only while that relay is heard
 *     in turn
 * @param possible when it may be a missing member
 * @param bornUs the time before which no window of the server has a sample
 * @param crashed from its crash until somebody asked for its retirement; empty if it did not crash
 */
record Tenure(
    int source,
    int run,
    Server server,
    Span running,
    Span listed,
    Span heard,
    Span possible,
    long bornUs,
    long readyUs,
    Span crashed) {
  /** A server that a query selects both before and after a relabelling is a member throughout. */
  Tenure after(Tenure earlier) {
    if (earlier.run + 1 != run || earlier.listed.lengthUs() == 0) {
      return this;
    }
    Span joined = new Span(earlier.listed.untilUs(), listed.untilUs());
    return new Tenure(
        source, run, server, running, joined, heard, possible, bornUs, readyUs, crashed);
  }
}
