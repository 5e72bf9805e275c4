package io.leeway.coordinator.evidence;

import io.leeway.link.Frame;
import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone's owner has received these applications, and its catalog lacks them. It says so at once,
 * and therefore before any partial that has the zone's later evidence.
 *
 * @param crowd null unless it has just received further ones, for which there is no room anywhere
 */
public record Applications(String zone, List<Application> all, @Nullable Crowd crowd)
    implements Frame {
  /** The most that are told of at once, or kept for one zone. */
  public static final int MAX_IN_ZONE = 100;

  /**
   * A server as it is to be enrolled, or its stand-in.
   *
   * @param appliedUs the earliest that its relay can have heard it
   */
  public record Application(Member member, long appliedUs) {}

  @Override
  public void write(WireWriter out) {
    out.text(zone).list(all, (one, to) -> one.member().write(to.signed(one.appliedUs())));
    out.flag(crowd != null);
    if (crowd != null) {
      crowd.write(out);
    }
  }

  public static Applications read(WireReader in) {
    return new Applications(
        in.text(), in.list(MAX_IN_ZONE, Applications::readOne), in.flag() ? Crowd.read(in) : null);
  }

  private static Application readOne(WireReader in) {
    long appliedUs = in.signed();
    return new Application(Member.read(in), appliedUs);
  }
}
