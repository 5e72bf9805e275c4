package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What one coordinator tells the others between beats.
 *
 * @param spikes those that it found to matter to some query
 * @param parts its parts of some terms' estimates, each replacing the last that it sent
 */
public record PeerMoves(List<Spike> spikes, List<Part> parts) implements Frame {

  /**
   * What the sender's zones contribute to a term.
   *
   * @param term its {@link io.leeway.model.query.Term#key}
   * @param beatUs for a sum, the beat since which it has changed; otherwise 0
   * @param value a sum's change, or a max, or a min with its sign turned
   */
  public record Part(long term, long beatUs, double value) {
    void write(WireWriter out) {
      out.fixed64(term).signed(beatUs).float64(value);
    }

    static Part read(WireReader in) {
      return new Part(in.fixed64(), in.signed(), in.float64());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(spikes, Spike::write).list(parts, Part::write);
  }

  static PeerMoves read(WireReader in) {
    return new PeerMoves(in.list(Spike::read), in.list(Part::read));
  }
}
