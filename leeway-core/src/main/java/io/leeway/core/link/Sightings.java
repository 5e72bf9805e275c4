package io.leeway.core.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The spikes that a coordinator found to matter to some query, for the other coordinators. */
public record Sightings(List<Spike> spikes) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(spikes, Spike::write);
  }

  static Sightings read(WireReader in) {
    return new Sightings(in.list(Spike::read));
  }
}
