package io.leeway.coordinator.frame;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What probes of one term are to achieve.
 *
 * @param key of the value that is furthest from its allowance
 * @param interval that value, as it is now
 * @param width the width to which the members that reported are to narrow it; zero asks for all
 *     that could help
 */
public record ProbeTarget(Key key, Range interval, double width) {
  /** Returns a target that serves both, which are of the same result. */
  public ProbeTarget and(ProbeTarget other) {
    return new ProbeTarget(key, interval.hull(other.interval), Math.min(width, other.width));
  }

  public void write(WireWriter out) {
    key.writeShared(out);
    out.range(interval).float64(width);
  }

  public static ProbeTarget read(WireReader in) {
    return new ProbeTarget(Key.readShared(in), in.range(), in.float64());
  }
}
