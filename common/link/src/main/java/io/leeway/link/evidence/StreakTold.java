package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** The reply to a {@link StreakAsked}, on its way back. */
public record StreakTold(long session, Streak streak) implements Frame {
  @Override
  public int reports() {
    return 1;
  }

  @Override
  public void write(WireWriter out) {
    streak.write(out.unsigned(session));
  }

  public static StreakTold read(WireReader in) {
    return new StreakTold(in.unsigned(), Streak.read(in));
  }
}
