package io.leeway.protocol.join;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** What an agent that asks for a key will report, so that answers need allow it no more. */
public record StatedMetrics(List<String> gauges, boolean hasInputs) {
  /** An agent that states nothing may have any series. */
  public static final StatedMetrics UNKNOWN = new StatedMetrics(List.of(), true);

  public StatedMetrics {
    gauges.forEach(name -> Names.checkIdentifier("metric name", name));
  }

  void write(WireWriter out) {
    out.texts(gauges).flag(hasInputs);
  }

  static StatedMetrics read(WireReader in) {
    return new StatedMetrics(in.list(Datagram.MAX_GAUGES, WireReader::text), in.flag());
  }
}
