package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command.CompleteLeaseChange;
import io.leeway.catalog.state.LeaseChange;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;

/**
 * Completes a {@link LeaseChange} once every earlier answer has expired. It counts from when this
 * coordinator saw the change, which is after every instant that was answered under the old lease.
 */
final class LeaseChangeTimer {

  private final CatalogReplica replica;
  private long seenRevision = -1;
  private long completeAtUs;

  LeaseChangeTimer(CatalogReplica replica) {
    this.replica = replica;
  }

  /** Returns when to be called again. */
  long poll(TimeFix now) {
    LeaseChange change = replica.catalog().leaseChange();
    if (change == null) {
      return Long.MAX_VALUE;
    }
    if (change.revision() != seenRevision) {
      seenRevision = change.revision();
      completeAtUs =
          now.monotonicAfter(now.time().earliestUs() + change.slowest().answerLifetimeUs());
    }
    if (now.monotonicUs() >= completeAtUs) {
      replica.propose(new CompleteLeaseChange(change.revision()));
      completeAtUs = now.monotonicUs() + CatalogTimes.LEASE_CHANGE_RETRY_US;
    }
    return completeAtUs;
  }
}
