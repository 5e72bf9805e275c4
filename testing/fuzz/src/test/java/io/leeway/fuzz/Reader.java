package io.leeway.fuzz;

import io.leeway.catalog.state.LoneReplica;
import io.leeway.protocol.time.Clock;
import java.util.Arrays;

/** One coordinator's copy of the catalog. */
final class Reader extends LoneReplica {
  Reader() {
    super(Clock.SYSTEM);
  }

  /** Throws unless a coordinator that started from this one's snapshot would have the same. */
  void checkSnapshot() {
    byte[] snapshot = replica.catalog().toSnapshot();
    Reader successor = new Reader();
    successor.replica.onSnapshot(1, snapshot);
    if (!Arrays.equals(successor.replica.catalog().toSnapshot(), snapshot)) {
      throw new AssertionError("a snapshot does not read back as it was written");
    }
  }
}
