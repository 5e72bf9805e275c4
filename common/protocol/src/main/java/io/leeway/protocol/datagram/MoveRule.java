package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How an agent lays a gauge's filter around the value that it last sent. The rule holds wherever
 * that value is, so a spike comes and goes with no new order.
 *
 * @param deadband the half-width that sums need, to which a move matters wherever it is
 * @param high what a max needs, to which a move matters only if it starts or ends high
 * @param low what a min needs, with signs turned
 */
public record MoveRule(float deadband, Tail high, Tail low) {
  private static final float UNLIMITED = Float.POSITIVE_INFINITY;

  /** The rule of a gauge that no query follows between beats. */
  public static final MoveRule OPEN = new MoveRule(UNLIMITED, Tail.OPEN, Tail.OPEN);

  /**
   * The part of a rule that applies to the values above a threshold.
   *
   * @param deadband the half-width that estimates need there
   * @param margin a rise by more than this is a spike
   */
  public record Tail(float threshold, float deadband, float margin) {
    public static final Tail OPEN = new Tail(UNLIMITED, UNLIMITED, UNLIMITED);

    /** The greatest value that is not a spike, for a gauge that is known to have been this high. */
    public double spikeLimit(double known) {
      return Math.max(threshold, known + margin);
    }

    private double limitOutwards(double sent) {
      return Math.max(threshold, sent + deadband);
    }

    private double limitInwards(double sent) {
      return sent > threshold ? sent - deadband : Double.NEGATIVE_INFINITY;
    }

    private void write(WireWriter out) {
      out.float32(threshold).float32(deadband).float32(margin);
    }

    private static Tail read(WireReader in) {
      return new Tail(in.float32(), in.float32(), in.float32());
    }
  }

  /** The greatest value that estimates can do without, if this one was the last sent. */
  public double upperLimit(double sent) {
    return Math.min(sent + deadband, Math.min(high.limitOutwards(sent), -low.limitInwards(-sent)));
  }

  /** The least value that estimates can do without, if this one was the last sent. */
  public double lowerLimit(double sent) {
    return Math.max(sent - deadband, Math.max(high.limitInwards(sent), -low.limitOutwards(-sent)));
  }

  void write(WireWriter out) {
    out.float32(deadband);
    high.write(out);
    low.write(out);
  }

  static MoveRule read(WireReader in) {
    return new MoveRule(in.float32(), Tail.read(in), Tail.read(in));
  }
}
