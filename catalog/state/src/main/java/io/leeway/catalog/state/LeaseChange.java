package io.leeway.catalog.state;

import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A change of the lease after which answers from before it may still be current. No answer is given
 * until it is complete. So two answers that follow each other without a gap are always of the same
 * beat or of consecutive ones, which is what relays rely on to show a lapsed lease.
 *
 * @param revision of the change
 * @param slowest the longest lease under which an answer may still be current
 */
public record LeaseChange(long revision, Timetable slowest) {
  /** The change that is under way if this one is made before an earlier one is complete. */
  LeaseChange after(LeaseChange earlier) {
    return earlier.slowest.leaseUs() > slowest.leaseUs()
        ? new LeaseChange(revision, earlier.slowest)
        : this;
  }

  void write(WireWriter out) {
    out.unsigned(revision).unsigned(slowest.leaseUs());
  }

  static LeaseChange read(WireReader in) {
    return new LeaseChange(in.unsigned(), new Timetable(in.unsigned()));
  }
}
