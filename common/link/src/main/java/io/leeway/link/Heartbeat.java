package io.leeway.link;

import io.leeway.protocol.time.Echo;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator shows a relay that it is running, since a paused process closes no socket.
 *
 * @param echo answers the last pulse or digest, if the coordinator trusts its own clock
 * @param coordinators where to turn if this link fails; empty if that has not changed
 */
public record Heartbeat(@Nullable Echo echo, List<String> coordinators) implements Frame {

  @Override
  public void write(WireWriter out) {
    out.optional(echo, Echo::write).texts(coordinators);
  }

  static Heartbeat read(WireReader in) {
    return new Heartbeat(in.optional(Echo::read), in.texts());
  }
}
