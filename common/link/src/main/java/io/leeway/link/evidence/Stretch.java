package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The one number in which the rules of a sum's subjects differ. A filter reaches this far for each
 * unit of its key's {@linkplain Slack#weight weight}, so reallocating width changes nothing else.
 *
 * @param amount is rounded down to eight bits
 */
public record Stretch(float amount, Growth growth) {
  /** The bits of a float that are left off the wire. */
  private static final int DROPPED_BITS = 16;

  private static final Growth[] GROWTHS = Growth.values();

  public static final Stretch NONE = new Stretch(0, Growth.FIXED);

  /** How a filter grows with its centre. The order is part of the wire format. */
  public enum Growth {
    FIXED,
    /**
     * It grows as the power 3/4. That is between the noise of counting events, which grows as the
     * square root, and that of a changing load, which grows in proportion.
     */
    TAPERED,
    PROPORTIONAL;

    /** Returns the same on every machine, since a square root is correctly rounded. */
    public double at(double value) {
      double size = Math.abs(value);
      return switch (this) {
        case FIXED -> 1;
        case TAPERED -> Math.sqrt(size) * Math.sqrt(Math.sqrt(size));
        case PROPORTIONAL -> size;
      };
    }
  }

  public Stretch {
    if (!(amount >= 0)) {
      throw new IllegalArgumentException("not a stretch: " + amount);
    }
    amount = expanded(shortened(amount));
  }

  public double at(double value) {
    return amount == 0 ? 0 : amount * growth.at(value);
  }

  /** Returns the leading bits of a number that is not negative, which are all that is sent. */
  static int shortened(float number) {
    return Float.floatToIntBits(Math.min(Math.abs(number), Float.MAX_VALUE)) >>> DROPPED_BITS;
  }

  static float expanded(int bits) {
    WireReader.require(bits <= shortened(Float.MAX_VALUE), "a width is not finite");
    return Float.intBitsToFloat(bits << DROPPED_BITS);
  }

  void write(WireWriter out) {
    out.unsigned((long) shortened(amount) * GROWTHS.length + growth.ordinal());
  }

  static Stretch read(WireReader in) {
    int both = in.index();
    return new Stretch(expanded(both / GROWTHS.length), GROWTHS[both % GROWTHS.length]);
  }
}
