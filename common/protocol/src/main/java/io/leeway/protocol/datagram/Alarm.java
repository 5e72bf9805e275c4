package io.leeway.protocol.datagram;

import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A gauge went far outside its filter: it held this value at some instant of {@code when}. */
public record Alarm(String source, long incarnation, int gauge, double value, TimeInterval when)
    implements Datagram {

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).unsigned(gauge).float64(value).bracket(when);
  }

  static Alarm read(WireReader in) {
    return new Alarm(in.text(), in.fixed64(), in.index(), in.float64(), in.bracket());
  }
}
