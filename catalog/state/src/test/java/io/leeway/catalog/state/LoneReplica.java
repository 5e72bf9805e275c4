package io.leeway.catalog.state;

import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A copy of the catalog that nobody observes, over a log that only lists what was appended. */
public class LoneReplica implements CatalogLog, CatalogReplica.Observer {
  public final List<byte[]> appended = new ArrayList<>();
  public final CatalogReplica replica;
  public int commandsApplied;
  public int confirmationsAsked;

  public LoneReplica(Clock clock) {

    replica = new CatalogReplica(this, clock, new SplittableRandom(1), this);
  }

  @Override
  public void append(byte[] entry) {
    appended.add(entry);
  }

  @Override
  public void confirm(long token) {
    confirmationsAsked++;
  }

  @Override
  public void compact(long index, byte[] snapshot) {}

  @Override
  public void onApplied(Command command) {
    commandsApplied++;
  }

  @Override
  public void onReplaced() {}
}
