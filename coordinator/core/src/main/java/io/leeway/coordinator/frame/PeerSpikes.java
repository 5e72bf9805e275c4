package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.link.Spike;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The spikes that a coordinator found to matter to some query, for the other coordinators. */
public record PeerSpikes(List<Spike> spikes) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(spikes, Spike::write);
  }

  static PeerSpikes read(WireReader in) {
    return new PeerSpikes(in.list(Spike::read));
  }
}
