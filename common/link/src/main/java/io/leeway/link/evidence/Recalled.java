package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The reply to a {@link Recall}. It leaves out the values that the relay cannot vouch for. */
public record Recalled(long session, String asker, int zone, long instantUs, List<LastValue> values)
    implements Frame {
  /** Stands for series whose keys and values are not known. */
  public static final List<KeyedValue> SOME_SERIES =
      List.of(KeyedValue.perhaps(Key.NONE, Range.ALL.lo(), Range.ALL.hi()));

  /**
   * What one server last gave.
   *
   * @param instantUs the instant that it gave the values for
   * @param count for how many values of a gauge it counts. It is zero for a server that has joined
   *     the zone in this session, and has given nothing yet
   */
  public record LastValue(Recall.Item item, long instantUs, int count, List<KeyedValue> values) {
    public static LastValue nothingOf(Recall.Item item) {
      return new LastValue(item, 0, 0, List.of());
    }

    /** Says of a server with no record of any session only that it had the question's metrics. */
    public static LastValue someOf(Recall.Item item) {
      return new LastValue(item, 0, 0, SOME_SERIES);
    }

    public boolean isOnlyNamed() {
      return count == 0 && !values.isEmpty();
    }

    private void write(WireWriter out) {
      item.write(out);
      out.signed(instantUs).unsigned(count).list(values, LastValue::writeValue);
    }

    private static LastValue read(WireReader in) {
      return new LastValue(
          Recall.Item.read(in), in.signed(), in.index(), in.list(LastValue::readValue));
    }

    private static void writeValue(KeyedValue value, WireWriter out) {
      value.key().writeShared(out);
      out.range(value.range()).unsigned(value.surely()).unsigned(value.possibly());
    }

    private static KeyedValue readValue(WireReader in) {
      Key key = Key.readShared(in);
      Range range = in.range();
      return new KeyedValue(key, range.lo(), range.hi(), in.index(), in.index());
    }
  }

  @Override
  public int reports() {
    return values.size();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session)
        .text(asker)
        .unsigned(zone)
        .signed(instantUs)
        .list(values, LastValue::write);
  }

  public static Recalled read(WireReader in) {
    return new Recalled(
        in.unsigned(), in.text(), in.index(), in.signed(), in.list(LastValue::read));
  }
}
