package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * "At this instant my values were these." It renews the lease, and restates every filter, so that a
 * lost report cannot leave a stale one standing.
 *
 * @param orderId the last order obeyed, or 0 for none
 * @param wantsTime asks for an {@link Order} in reply, for the sake of its echo
 * @param leaving asks to be retired
 * @param readings one for each gauge
 */
public record Report(
    String source,
    long incarnation,
    long sentAtUs,
    long instantUs,
    long orderId,
    boolean wantsTime,
    boolean leaving,
    List<Reading> readings)
    implements Datagram {

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).signed(sentAtUs).signed(instantUs).unsigned(orderId);
    out.flag(wantsTime).flag(leaving).list(readings, Reading::write);
  }

  static Report read(WireReader in) {
    return new Report(
        in.text(),
        in.fixed64(),
        in.signed(),
        in.signed(),
        in.unsigned(),
        in.flag(),
        in.flag(),
        in.list(Reading::read));
  }
}
