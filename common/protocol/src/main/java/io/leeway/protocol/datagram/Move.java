package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Between beats, a gauge moved as far as its {@link MoveRule} allows. It feeds estimates only: it
 * renews no lease and is evidence for no answer.
 *
 * @param atUs about when the gauge had this value
 */
public record Move(String source, long incarnation, int gauge, double value, long atUs)
    implements Datagram {

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).unsigned(gauge).float64(value).signed(atUs);
  }

  static Move read(WireReader in) {
    return new Move(in.text(), in.fixed64(), in.index(), in.float64(), in.signed());
  }
}
