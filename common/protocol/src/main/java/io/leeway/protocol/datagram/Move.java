package io.leeway.protocol.datagram;

import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Between beats, a gauge left its filter: it held this value at some instant of {@code when}. A
 * move renews no lease, and is evidence for no answer.
 *
 * @param isAlarm whether the value is a spike, which the relay passes on whatever the budget
 */
public record Move(
    String source, long incarnation, int gauge, double value, TimeInterval when, boolean isAlarm)
    implements Datagram {

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).unsigned(gauge).float64(value);
    out.bracket(when).flag(isAlarm);
  }

  static Move read(WireReader in) {
    return new Move(in.text(), in.fixed64(), in.index(), in.float64(), in.bracket(), in.flag());
  }
}
