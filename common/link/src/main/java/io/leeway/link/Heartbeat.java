package io.leeway.link;

import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator shows a relay that it is running, since a paused process closes no socket. A zone's
 * owner sends them steadily, and any coordinator sends one in reply to the relay's.
 *
 * @param echo answers the last heartbeat or digest, if the coordinator trusts its own clock
 * @param sent the time of its sending, if the coordinator trusts its clock and there is no echo. It
 *     shows a relay that its own clocks have stood still or been slewed
 * @param step a recent step of the clock that gave those times
 */
public record Heartbeat(@Nullable Echo echo, @Nullable TimeInterval sent, @Nullable ClockStep step)
    implements Frame {
  public Heartbeat(@Nullable Echo echo) {
    this(echo, null, null);
  }

  @Override
  public void write(WireWriter out) {
    out.optional(echo, Echo::write);
    out.optional(sent, (time, o) -> o.bracket(time));
    if (step != null) {
      step.write(out);
    }
  }

  static Heartbeat read(WireReader in) {
    return new Heartbeat(
        in.optional(Echo::read),
        in.optional(WireReader::bracket),
        in.hasRemaining() ? ClockStep.read(in) : null);
  }
}
