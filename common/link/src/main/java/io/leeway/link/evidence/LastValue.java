package io.leeway.link.evidence;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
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

  private static void write(KeyedValue value, WireWriter out) {
    value.key().write(out);
    out.range(value.range()).unsigned(value.surely()).unsigned(value.possibly());
  }

  private static KeyedValue readValue(WireReader in) {
    Key key = Key.read(in);
    Range range = in.range();
    return new KeyedValue(key, range.lo(), range.hi(), in.index(), in.index());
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
