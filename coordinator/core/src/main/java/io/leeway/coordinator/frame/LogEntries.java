package io.leeway.coordinator.frame;

import io.leeway.catalog.state.HistoryId;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The committed entries of the catalog's log that follow an index. A frame that has none asks for
 * them.
 *
 * @param fingerprint that of the sender's entry at the index
 * @param position how far the sender's view of the log has read
 */
public record LogEntries(
    HistoryId history, long afterIndex, long fingerprint, String position, List<byte[]> entries)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    history.write(out);
    out.unsigned(afterIndex)
        .fixed64(fingerprint)
        .text(position)
        .list(entries, (entry, o) -> o.bytes(entry));
  }

  static LogEntries read(WireReader in) {
    return new LogEntries(
        HistoryId.read(in), in.unsigned(), in.fixed64(), in.text(), in.list(WireReader::bytes));
  }
}
