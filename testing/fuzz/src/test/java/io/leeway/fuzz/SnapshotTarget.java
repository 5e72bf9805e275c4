package io.leeway.fuzz;

import io.leeway.protocol.wire.MalformedMessageException;
import java.util.List;

/** A snapshot is either malformed, or a catalog to which commands can be applied. */
final class SnapshotTarget implements Target {
  private final byte[] entry = LogTarget.entryOfEveryCommand();

  @Override
  public void accept(byte[] input) {
    Reader reader = new Reader();
    try {
      reader.replica.onSnapshot(1, input);
    } catch (MalformedMessageException refused) {
      return;
    }
    reader.checkSnapshot();
    reader.replica.onEntry(2, entry);
  }

  @Override
  public List<byte[]> seeds() {
    Reader reader = new Reader();
    reader.replica.onEntry(1, entry);
    return List.of(reader.replica.catalog().toSnapshot());
  }
}
