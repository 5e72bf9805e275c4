package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** How far a filter may extend on either side of a value: a fixed amount, or a share of it. */
public record HalfWidth(float amount, boolean relative) {
  public static final HalfWidth NONE = new HalfWidth(0, false);
  public static final HalfWidth UNLIMITED = new HalfWidth(Float.POSITIVE_INFINITY, false);

  public HalfWidth {
    if (!(amount >= 0) || (relative && Float.isInfinite(amount))) {
      throw new IllegalArgumentException("not a reach: " + amount);
    }
    // No share of a value is the same as no distance from it, and the wire has one form for both.
    relative &= amount > 0;
  }

  /** The reach that is {@code distance} at {@code value}, and follows the value if asked to. */
  public static HalfWidth of(double distance, double value, boolean relative) {
    float share = (float) (distance / Math.abs(value));
    return relative && Float.isFinite(share)
        ? new HalfWidth(share, true)
        : new HalfWidth((float) distance, false);
  }

  public double at(double value) {
    return relative ? amount * Math.abs(value) : amount;
  }

  /** The sign bit says "relative". */
  public void write(WireWriter out) {
    out.float32(relative ? -amount : amount);
  }

  public static HalfWidth read(WireReader in) {
    float signed = in.float32();
    return new HalfWidth(Math.abs(signed), signed < 0);
  }
}
