package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Some replies to one coordinator's {@link ReplaysAsked}, on their way back. */
public record ReplaysTold(long session, List<ReplayPiece> pieces) implements Frame {
  public String asker() {
    return pieces.get(0).request().asker();
  }

  public boolean isAllOfZone(int zone) {
    return pieces.stream().allMatch(piece -> piece.request().zone() == zone);
  }

  @Override
  public int reports() {
    return pieces.size();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).list(pieces, ReplayPiece::write);
  }

  public static ReplaysTold read(WireReader in) {
    ReplaysTold told = new ReplaysTold(in.unsigned(), in.list(ReplayPiece::read));
    WireReader.require(!told.pieces.isEmpty(), "a reply has no piece");
    return told;
  }
}
