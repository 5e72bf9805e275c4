package io.leeway.link;

import io.leeway.protocol.time.Echo;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator shows a relay that it is running, since a paused process closes no socket. A zone's
 * owner sends them steadily, and any coordinator sends one in reply to the relay's.
 *
 * @param echo answers the last heartbeat or digest, if the coordinator trusts its own clock
 */
public record Heartbeat(@Nullable Echo echo) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.optional(echo, Echo::write);
  }

  static Heartbeat read(WireReader in) {
    return new Heartbeat(in.optional(Echo::read));
  }
}
