package io.leeway.link;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Alarms that a relay passes on. */
public record Spikes(List<Spike> spikes) implements Frame {
  @Override
  public int reports() {
    return spikes.size();
  }

  @Override
  public void write(WireWriter out) {
    out.list(spikes, Spike::write);
  }

  static Spikes read(WireReader in) {
    return new Spikes(in.list(Zone.MAX_SOURCES, Spike::read));
  }
}
