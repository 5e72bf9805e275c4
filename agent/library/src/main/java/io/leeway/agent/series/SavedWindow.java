package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Iterator;
import java.util.List;

/**
 * The state of a window or an offset that looks further back than its feed's recording.
 *
 * @param leaf the text of its selector or function
 * @param needed the number of the first scrape that it has not taken
 * @param server the labels that the server had, which its series' labels include
 */
@SuppressWarnings("ArrayRecordComponent") // These are never compared, and never changed.
public record SavedWindow(String leaf, String metric, long needed, Labels server, byte[] state) {
  static SavedWindow read(WireReader in, Iterator<byte[]> parts) {
    return new SavedWindow(in.text(), in.text(), in.unsigned(), Labels.read(in), parts.next());
  }

  void write(WireWriter out, List<byte[]> parts) {
    server.write(out.text(leaf).text(metric).unsigned(needed));
    parts.add(state);
  }
}
