package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How far a gauge may move from the value last sent before the agent sends a {@link Move}.
 *
 * @param deadband for sums, to which a move matters wherever it is
 * @param high for a max, to which it matters only if it starts or ends above the threshold
 * @param low for a min: the same with signs turned
 */
public record MoveRule(float deadband, Tail high, Tail low) {
  private static final float NEVER = Float.POSITIVE_INFINITY;

  public static final MoveRule NONE = new MoveRule(NEVER, Tail.NONE, Tail.NONE);

  /** The values beyond a threshold, and the deadband that applies to them. */
  public record Tail(float threshold, float deadband) {
    public static final Tail NONE = new Tail(NEVER, NEVER);

    private double limitOutwards(double sent) {
      return Math.max(threshold, sent + deadband);
    }

    private double limitInwards(double sent) {
      return sent > threshold ? sent - deadband : Double.NEGATIVE_INFINITY;
    }
  }

  /** The greatest value that need not be sent, if this one was the last. */
  public double upperLimit(double sent) {
    return Math.min(sent + deadband, Math.min(high.limitOutwards(sent), -low.limitInwards(-sent)));
  }

  /** The least such value. */
  public double lowerLimit(double sent) {
    return Math.max(sent - deadband, Math.max(high.limitInwards(sent), -low.limitOutwards(-sent)));
  }

  void write(WireWriter out) {
    out.float32(deadband);
    out.float32(high.threshold()).float32(high.deadband());
    out.float32(low.threshold()).float32(low.deadband());
  }

  static MoveRule read(WireReader in) {
    return new MoveRule(
        in.float32(), new Tail(in.float32(), in.float32()), new Tail(in.float32(), in.float32()));
  }
}
