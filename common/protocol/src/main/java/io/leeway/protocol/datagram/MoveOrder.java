package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Tells an agent which moves to report between beats. It is not acknowledged. It lapses unless it
 * is repeated, so a lost order costs accuracy or messages only for a while.
 *
 * @param rules one for each gauge
 */
public record MoveOrder(String source, long incarnation, List<MoveRule> rules) implements Datagram {

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).list(rules, MoveRule::write);
  }

  static MoveOrder read(WireReader in) {
    return new MoveOrder(in.text(), in.fixed64(), in.list(MoveRule::read));
  }
}
