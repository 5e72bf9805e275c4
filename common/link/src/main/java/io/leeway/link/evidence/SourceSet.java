package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** One metric of some sources in one zone. */
public record SourceSet(int metric, Positions sources) {
  public boolean fits(int zoneSize, int metrics) {
    return metric < metrics && sources.allBelow(zoneSize);
  }

  public void write(WireWriter out) {
    sources.write(out.unsigned(metric));
  }

  public static SourceSet read(WireReader in) {
    return new SourceSet(in.index(), Positions.read(in));
  }
}
