package io.leeway.coordinator.frame;

import io.leeway.catalog.state.HistoryId;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The committed entries of the catalog's log that follow an index. A frame that has none asks for
 * them.
 */
public record LogEntries(HistoryId history, long afterIndex, List<byte[]> entries)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    history.write(out);
    out.unsigned(afterIndex).list(entries, (entry, o) -> o.bytes(entry));
  }

  static LogEntries read(WireReader in) {
    return new LogEntries(HistoryId.read(in), in.unsigned(), in.list(WireReader::bytes));
  }
}
