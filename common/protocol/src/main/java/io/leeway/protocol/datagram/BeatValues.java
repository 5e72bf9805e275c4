package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes what one gauge or server expression was on one server at some beats. */
public final class BeatValues {
  /** An agent remembers at most so many beats. */
  public static final int MAX_BEATS = 128;

  public static final int MAX_BYTES = 128 * 1_024;

  /** This stands in the place of a beat. So does the negated instant of one that had no sample. */
  private static final long OF_LOST = -1;

  private final WireWriter out = new WireWriter();
  private int length;

  /** Returns whether a reply says that its agent ran at a beat, and had no sample. */
  public static boolean hadNoSample(Map<Long, List<KeyedValue>> read, long beatUs) {
    return read.containsKey(-beatUs);
  }

  /** Returns whether a reply says that its agent ran at the first beat, and has forgotten it. */
  public static boolean hasLost(Map<Long, List<KeyedValue>> read) {
    return read.containsKey(OF_LOST);
  }

  public boolean addWithoutSample(long beatUs) {
    return add(-beatUs, List.of());
  }

  public void addLoss() {
    add(OF_LOST, List.of());
  }

  /** Returns false if the beat has found no room, after which no other may be added. */
  public boolean add(long beatUs, List<KeyedValue> values) {
    out.signed(beatUs).list(values, BeatValues::writeValue);
    boolean fits = out.size() <= MAX_BYTES;
    length = fits ? out.size() : length;
    return fits;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(out.toBytes(), length);
  }

  /** Returns the values by their beats. A beat at which they were not known is absent. */
  public static Map<Long, List<KeyedValue>> read(WireReader in) {
    Map<Long, List<KeyedValue>> byBeat = new HashMap<>();
    while (in.hasRemaining()) {
      byBeat.put(in.signed(), in.list(ExpressionReading.MAX_KEYS, BeatValues::readValue));
    }
    return byBeat;
  }

  private static void writeValue(KeyedValue value, WireWriter to) {
    to.shared(value.key(), Key::write).range(value.range()).flag(value.surely() > 0);
  }

  private static KeyedValue readValue(WireReader in) {
    Key key = in.shared(Key.class, Key::read);
    Range range = in.range();
    return new KeyedValue(key, range.lo(), range.hi(), in.flag() ? 1 : 0, 1);
  }
}
