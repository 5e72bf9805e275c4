package io.leeway.link;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Asks a relay for the {@link GaugeStatistics} of some sources. It causes no message to them. */
public record GaugeRequest(int metric, Positions sources) implements Frame {
  @Override
  public void write(WireWriter out) {
    sources.write(out.unsigned(metric));
  }

  static GaugeRequest read(WireReader in) {
    return new GaugeRequest(in.index(), Positions.read(in));
  }
}
