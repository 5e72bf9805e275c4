package io.leeway.fuzz;

import io.leeway.core.catalog.CatalogLog;
import io.leeway.core.catalog.CatalogReplica;
import io.leeway.core.catalog.Command;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** One coordinator's copy of the catalog, over a log that is only a list. */
final class Reader implements CatalogLog, CatalogReplica.Observer {
  final List<byte[]> appended = new ArrayList<>();
  final CatalogReplica replica =
      new CatalogReplica(this, Clock.SYSTEM, new SplittableRandom(1), this);

  /** Throws unless a coordinator that started from this one's snapshot would have the same. */
  void checkSnapshot() {
    byte[] snapshot = replica.catalog().toSnapshot();
    Reader successor = new Reader();
    successor.replica.onSnapshot(1, snapshot);
    if (!Arrays.equals(successor.replica.catalog().toSnapshot(), snapshot)) {
      throw new AssertionError("a snapshot does not read back as it was written");
    }
  }

  @Override
  public void append(byte[] entry) {
    appended.add(entry);
  }

  @Override
  public void confirm(long token) {}

  @Override
  public void compact(long index, byte[] snapshot) {}

  @Override
  public void onApplied(Command command) {}

  @Override
  public void onReplaced() {}
}
