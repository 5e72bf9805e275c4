package io.leeway.link;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A source held this value at some instant of {@code when}. */
public record Spike(String source, String metric, double value, TimeInterval when) {
  public Spike {
    Names.checkText("source id", source);
    Names.checkText("metric name", metric);
  }

  public void write(WireWriter out) {
    out.text(source).text(metric).float64(value).bracket(when);
  }

  public static Spike read(WireReader in) {
    return new Spike(in.text(), in.text(), in.float64(), in.bracket());
  }
}
