package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Tells a relay which coordinators to hold links to. It is a coordinator's first frame to a relay,
 * and is sent again whenever it changes. Coordinators are named by their addresses.
 *
 * @param revision of the sender's catalog. A relay follows the route with the highest, and passes
 *     over those in doubt while it has another
 * @param owner of the relay's zone, or empty if there is none
 * @param successor gets the zone if the owner fails; empty if there is none
 * @param candidates further ones to hold links to: those that are to measure their distance, are
 *     about to take the zone, or may know of a newer route
 * @param coordinators all that there are, to turn to if neither owner nor successor answers
 * @param standIn serves the zone if the relay loses its owner. It is empty unless the sender is cut
 *     off from the catalog, which would otherwise name another owner
 */
public record Route(
    long revision,
    String sender,
    String owner,
    String successor,
    List<String> candidates,
    List<String> coordinators,
    String standIn)
    implements Frame {
  private static final int FEW_COORDINATORS = 5;

  /** Creates one that names no stand-in. */
  public Route(
      long revision,
      String sender,
      String owner,
      String successor,
      List<String> candidates,
      List<String> coordinators) {
    this(revision, sender, owner, successor, candidates, coordinators, "");
  }

  public boolean isFromOwner() {
    return sender.equals(owner);
  }

  public boolean isFromStandIn() {
    return sender.equals(standIn);
  }

  /**
   * Returns the route of a sender whose catalog may be out of date, which has the relay hear the
   * others' routes too. In a large cluster it names just one other at each turn, since thousands of
   * handshakes at once would make the healthy coordinators late.
   */
  public Route inDoubt(long turn) {
    List<String> others =
        coordinators.size() <= FEW_COORDINATORS
            ? coordinators
            : List.of(sender, coordinators.get(Math.floorMod(turn, coordinators.size())));
    return new Route(revision, sender, owner, successor, others, coordinators, standIn);
  }

  /** Only a route {@linkplain #inDoubt in doubt} has its own sender as a candidate. */
  public boolean isInDoubt() {
    return candidates.contains(sender);
  }

  /** Whether the two differ in nothing but their revisions. */
  public boolean saysTheSameAs(Route other) {
    return other.equals(
        new Route(other.revision, sender, owner, successor, candidates, coordinators, standIn));
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(revision).text(sender).text(owner).text(successor);
    out.texts(candidates).texts(coordinators).text(standIn);
  }

  static Route read(WireReader in) {
    return new Route(
        in.unsigned(), in.text(), in.text(), in.text(), in.texts(), in.texts(), in.text());
  }
}
