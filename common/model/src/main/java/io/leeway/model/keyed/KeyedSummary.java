package io.leeway.model.keyed;

import static java.util.Objects.requireNonNullElse;

import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private static final KeyedValue NO_OTHER_KEY = KeyedValue.absent(Key.NONE);

  public KeyedSummary {
    if (unlisted != null && unlisted.surely() > 0) {
      throw new IllegalArgumentException("no key that is unlisted is certain");
    }
  }

  public static KeyedSummary of(KeyedValue only) {
    return new KeyedSummary(List.of(only), null);
  }

  /** Returns whether one summary has room for all these values. */
  public static boolean canList(List<KeyedValue> values) {
    long weight = 0;
    for (KeyedValue value : values) {
      weight += weightOf(value.key());
    }
    return weight <= MAX_WEIGHT;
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

  /** Returns the same summary with only the keys of a listing listed. */
  public KeyedSummary cut(Listing listing, Combination combination) {
    Combiner combiner = new Combiner(combination);
    combiner.add(this);
    return combiner.summary(listing);
  }

  /** Returns what it says of a key, listed or not. It is null if no server has the key. */
  public @Nullable KeyedValue get(Key key) {
    for (KeyedValue value : listed) {
      if (value.key().equals(key)) {
        return value.possibly() == 0 ? null : value;
      }
    }
    return unlisted;
  }

  /** Returns a new map of the listed values, in their order. */
  public Map<Key, KeyedValue> byKey() {
    Map<Key, KeyedValue> byKey = new LinkedHashMap<>(2 * listed.size());
    listed.forEach(value -> byKey.put(value.key(), value));
    return byKey;
  }

  /** Returns whether this summary is true of some servers whenever the other is. */
  public boolean contains(KeyedSummary other) {
    KeyedValue rest = requireNonNullElse(unlisted, NO_OTHER_KEY);
    KeyedValue otherRest = requireNonNullElse(other.unlisted, NO_OTHER_KEY);
    if (!rest.contains(otherRest)) {
      return false;
    } else if (listed.size() == 1
        && other.listed.size() == 1
        && listed.get(0).key().equals(other.listed.get(0).key())) {
      return listed.get(0).contains(other.listed.get(0));
    }
    Map<Key, KeyedValue> unmatched = byKey();
    if (unmatched.size() < listed.size()) {
      // A key that is listed twice would be combined twice.
      return false;
    }
    for (KeyedValue value : other.listed) {
      if (!requireNonNullElse(unmatched.remove(value.key()), rest).contains(value)) {
        return false;
      }
    }
    return unmatched.values().stream().allMatch(value -> value.contains(otherRest));
  }

  /** Rounds outwards, as {@link KeyedValueCodec#write} does. */
  public void write(int leastBits, int mostBits, Dictionary<Key> keys, WireWriter out) {
    KeyedValueCodec.write(listed, leastBits, mostBits, keys, out);
    out.optional(unlisted, (rest, to) -> to.range(rest.range()).unsigned(rest.possibly()));
  }

  public static KeyedSummary read(WireReader in, List<Key> keysByNumber) {
    List<KeyedValue> listed = KeyedValueCodec.read(in, keysByNumber);
    WireReader.require(canList(listed), "a summary lists too much");
    return new KeyedSummary(
        listed,
        in.optional(from -> new KeyedValue(Key.NONE, in.float64(), in.float64(), 0, in.index())));
  }
}
