package io.leeway.model.keyed;

import io.leeway.protocol.datagram.Floats;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression's values over some servers, combined key by key.
 *
 * @param listed each key once, in no order
 * @param unlisted what any other key may be, if a server has it; null if no server has another. Its
 *     own key means nothing
 */
public record KeyedSummary(List<KeyedValue> listed, @Nullable KeyedValue unlisted) {
  /** No server has any key. */
  public static final KeyedSummary EMPTY = new KeyedSummary(List.of(), null);

  /** The most bytes that a summary takes, roughly: 10,000 keys. The rest are unlisted. */
  static final int MAX_WEIGHT = 200_000;

  private static final int VALUE_WEIGHT = 8;

  public KeyedSummary {
    if (unlisted != null && unlisted.surely() > 0) {
      throw new IllegalArgumentException("no key that is unlisted is certain");
    }
  }

  static int weightOf(Key key) {
    return VALUE_WEIGHT + key.length();
  }

  /** The summary of both, which must be of different servers. */
  public KeyedSummary with(KeyedSummary other, Combination combination) {
    Combiner combiner = new Combiner(combination);
    combiner.add(this);
    combiner.add(other);
    return combiner.summary(Listing.ALL);
  }

  /** Says less in fewer bytes: coarser values, and of each key only whether some server has it. */
  KeyedSummary rounded(int bits) {
    FloatGrid grid = new FloatGrid(bits);
    int mostHolders = listed.stream().mapToInt(KeyedValue::possibly).max().orElse(0);
    List<KeyedValue> coarse = new ArrayList<>(listed.size());
    for (KeyedValue value : listed) {
      coarse.add(
          new KeyedValue(
              value.key(),
              grid.valueAt(grid.floor(value.lo())),
              grid.valueAt(grid.ceiling(value.hi())),
              Math.min(1, value.surely()),
              value.possibly() == 0 ? 0 : mostHolders));
    }
    return new KeyedSummary(coarse, unlisted);
  }

  /** Rounds outwards. */
  public void write(Dictionary<Key> keys, WireWriter out) {
    KeyedValueCodec.write(listed, KeyedValueCodec.FINEST_BITS, keys, out);
    out.optional(
        unlisted,
        (rest, to) ->
            to.float32(Floats.atMost(rest.lo()))
                .float32(Floats.atLeast(rest.hi()))
                .unsigned(rest.possibly()));
  }

  public static KeyedSummary read(WireReader in, List<Key> keysByNumber) {
    List<KeyedValue> listed = KeyedValueCodec.read(in, keysByNumber);
    WireReader.require(
        listed.stream().mapToLong(value -> weightOf(value.key())).sum() <= MAX_WEIGHT,
        "a summary lists too much");
    return new KeyedSummary(
        listed,
        in.optional(from -> new KeyedValue(Key.NONE, in.float32(), in.float32(), 0, in.index())));
  }
}
