package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** An agent tells of a change in its {@link HeldSeries} at once. Every report repeats it. */
public record SeriesNotice(String source, long incarnation, long sentAtUs, HeldSeries held)
    implements Datagram {
  @Override
  public void write(WireWriter out) {
    held.write(out.text(source).fixed64(incarnation).signed(sentAtUs));
  }

  static SeriesNotice read(WireReader in) {
    return new SeriesNotice(in.text(), in.fixed64(), in.signed(), HeldSeries.read(in));
  }
}
