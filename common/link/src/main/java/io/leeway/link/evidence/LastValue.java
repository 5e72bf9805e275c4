package io.leeway.link.evidence;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What one server last gave to one question.
 *
 * @param instantUs the instant that it gave the values for
 * @param count for how many values of a gauge it counts
 */
public record LastValue(long instantUs, int count, List<KeyedValue> values) {
  /** Stands for a server that has been asked ever since it joined, and has given nothing yet. */
  public static final LastValue NOTHING = new LastValue(0, 0, List.of());

  /** A value's head has this flag unless one server surely has it, and above that its shift. */
  private static final int HAS_HOLDERS = 1;

  /**
   * A value is sent exactly. Its ends come of a report, which has rounded them, so both end in many
   * zero bits. Those are shifted out, and the upper end is a step from the lower.
   */
  private static void write(KeyedValue value, WireWriter out) {
    long lo = Double.doubleToLongBits(value.lo());
    long hi = Double.doubleToLongBits(value.hi());
    int shift = Math.min(Long.SIZE - 1, Long.numberOfTrailingZeros(lo | hi));
    boolean hasHolders = value.surely() != 1 || value.possibly() != 1;
    value.key().write(out);
    out.octet(2 * shift + (hasHolders ? HAS_HOLDERS : 0));
    out.signed(lo >> shift).signed((hi >> shift) - (lo >> shift));
    if (hasHolders) {
      out.unsigned(value.surely()).unsigned(value.possibly());
    }
  }

  private static KeyedValue readValue(WireReader in) {
    Key key = Key.read(in);
    int head = in.octet();
    int shift = head / 2;
    WireReader.require(shift < Long.SIZE, "an impossible shift");
    long lo = in.signed();
    long hi = lo + in.signed();
    boolean hasHolders = (head & HAS_HOLDERS) != 0;
    return new KeyedValue(
        key,
        Double.longBitsToDouble(lo << shift),
        Double.longBitsToDouble(hi << shift),
        hasHolders ? in.index() : 1,
        hasHolders ? in.index() : 1);
  }

  public boolean isNothing() {
    return count == 0;
  }

  void write(WireWriter out) {
    out.unsigned(count);
    if (!isNothing()) {
      out.signed(instantUs).list(values, LastValue::write);
    }
  }

  static LastValue read(WireReader in) {
    int count = in.index();
    return count == 0 ? NOTHING : new LastValue(in.signed(), count, in.list(LastValue::readValue));
  }
}
