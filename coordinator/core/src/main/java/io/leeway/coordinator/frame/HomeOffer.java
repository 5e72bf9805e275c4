package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The queries of which the sender offers to be the home, since it answers them for its clients
 * anyway. It replaces the sender's last offer.
 *
 * @param beat the number of the beat that had just closed. The offer counts once the next has
 * @param idHashes the {@link String#hashCode hashes} of their ids
 */
public record HomeOffer(long beat, List<Integer> idHashes) implements Frame {
  public static final HomeOffer NONE = new HomeOffer(0, List.of());

  @Override
  public void write(WireWriter out) {
    out.signed(beat).list(idHashes, (hash, to) -> to.signed(hash));
  }

  static HomeOffer read(WireReader in) {
    return new HomeOffer(in.signed(), in.list(from -> (int) from.signed()));
  }
}
