package io.leeway.coordinator.frame;

import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A source's gauge held this value at some instant of {@code when}.
 *
 * @param terms the keys of the maxes and mins of that gauge to which it may be news
 */
public record Spike(String source, double value, TimeInterval when, List<Long> terms) {
  void write(WireWriter out) {
    out.text(source).float64(value).bracket(when).list(terms, (key, to) -> to.fixed64(key));
  }

  static Spike read(WireReader in) {
    return new Spike(in.text(), in.float64(), in.bracket(), in.list(WireReader::fixed64));
  }
}
