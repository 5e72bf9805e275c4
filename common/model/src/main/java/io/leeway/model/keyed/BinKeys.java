package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts values into the bins of a {@link Distribution}. Inside a listing's window the bins are the
 * steps of a {@link FloatGrid}, as in DDSketch (Masson, Rim and Lee, 2019). There is one more on
 * either side of the window, so a value that stays on its side changes no count.
 *
 * <p>A bin's key names its edges, so summaries that have different bins can be merged.
 */
final class BinKeys {
  private final Listing listing;
  private Map<Range, Key> keys = Map.of();

  BinKeys(Listing listing) {
    this.listing = listing;
  }

  /** Returns a count of one, under the key of a bin that holds the value. */
  KeyedValue countOf(KeyedValue value) {
    if (keys.isEmpty()) {
      keys = new HashMap<>();
    }
    Key bin = keys.computeIfAbsent(binOf(value), BinKeys::keyOf);
    return new KeyedValue(bin, 1, 1, value.surely(), value.possibly());
  }

  /** Returns the edges that a key names. A relay made the key, so it may be anything. */
  static Range rangeOf(Key bin) {
    return Bins.rangeOf(bin);
  }

  /** Returns the same counts, with each two neighbours under the key of a bin that holds both. */
  static List<KeyedValue> joinInPairs(List<KeyedValue> counts) {
    record Counted(Range bin, KeyedValue count) {}
    List<Counted> inOrder =
        counts.stream()
            .map(count -> new Counted(rangeOf(count.key()), count))
            .sorted(Comparator.comparingDouble(one -> one.bin().lo()))
            .toList();
    List<KeyedValue> joined = new ArrayList<>(counts.size());
    for (int first = 0; first < inOrder.size(); first += 2) {
      List<Counted> pair = inOrder.subList(first, Math.min(first + 2, inOrder.size()));
      Key both = keyOf(pair.get(0).bin().hull(pair.get(pair.size() - 1).bin()));
      pair.forEach(one -> joined.add(one.count().withKey(both)));
    }
    return joined;
  }

  private Range binOf(KeyedValue value) {
    Range window = listing.window();
    Range limits = listing.limits().contains(value.range()) ? listing.limits() : Range.ALL;
    if (value.hi() < window.lo()) {
      return new Range(limits.lo(), window.lo());
    } else if (value.lo() > window.hi()) {
      return new Range(window.hi(), limits.hi());
    }
    FloatGrid grid = new FloatGrid(listing.bits());
    return new Range(grid.valueAt(grid.floor(value.lo())), grid.valueAt(grid.ceiling(value.hi())));
  }

  private static Key keyOf(Range bin) {
    return Key.NONE.withEdges(bin.lo(), bin.hi());
  }
}
