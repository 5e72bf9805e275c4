package io.leeway.link;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;

/**
 * An assignment for a relay that has said that it holds the roster, as it does at a failover. A
 * large roster would take several round trips.
 *
 * @param rest the assignment with no sources
 */
public record ShortAssignment(String rosterHash, Assignment rest) implements Frame {
  private static final int HASH_BYTES = 16;

  /** The short form if the relay holds this assignment's roster, or else the assignment itself. */
  public static Frame orWhole(Assignment assignment, String heldHash) {
    return hashOf(assignment.sources()).equals(heldHash)
        ? new ShortAssignment(heldHash, assignment.withSources(List.of()))
        : assignment;
  }

  public static String hashOf(List<Enrolled> roster) {
    byte[] encoded = new WireWriter().list(roster, Enrolled::write).toBytes();
    return HexFormat.of().formatHex(Sha256.of(encoded), 0, HASH_BYTES);
  }

  @Override
  public void write(WireWriter out) {
    rest.write(out.text(rosterHash));
  }

  static ShortAssignment read(WireReader in) {
    return new ShortAssignment(in.text(), Assignment.read(in));
  }
}
