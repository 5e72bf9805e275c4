package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Combines the values of different servers, key by key. Relays, coordinators and the merge all use
 * it, and a missing server is added like any other: as one that may have any key.
 */
public final class Combiner {
  /** One key's value so far. */
  private final class Running {
    final Key key;
    double lo;
    double hi;
    int surely;
    int possibly;
    int lastListedBy;
    boolean isWanted;

    Running(Key key) {
      this.key = key;
    }

    /** Where either side may lack the key, the result may be the other side's value alone. */
    void add(KeyedValue value) {
      if (value.possibly() == 0) {
        return;
      }
      double newLo = possibly == 0 ? value.lo() : combination.lower(lo, value.lo());
      double newHi = possibly == 0 ? value.hi() : combination.upper(hi, value.hi());
      if (surely == 0) {
        newLo = Math.min(newLo, value.lo());
        newHi = Math.max(newHi, value.hi());
      }
      if (value.surely() == 0 && possibly > 0) {
        newLo = Math.min(newLo, lo);
        newHi = Math.max(newHi, hi);
      }
      lo = newLo;
      hi = newHi;
      surely = Math.min(KeyedValue.MAX_HOLDERS, surely + value.surely());
      possibly = Math.min(KeyedValue.MAX_HOLDERS, possibly + value.possibly());
    }

    /** Makes it hold for the other's keys too, none of which is then certain. */
    void cover(Running other) {
      if (other.possibly > 0) {
        cover(other.lo, other.hi, other.possibly);
      }
    }

    void cover(double otherLo, double otherHi, int holders) {
      lo = possibly == 0 ? otherLo : Math.min(lo, otherLo);
      hi = possibly == 0 ? otherHi : Math.max(hi, otherHi);
      possibly = Math.max(possibly, holders);
    }

    /** Lower for a key that is more worth listing. */
    double place() {
      return combination.direction() < 0 ? lo : -hi;
    }

    KeyedValue value() {
      return new KeyedValue(key, lo, hi, surely, possibly);
    }
  }

  private static final int WEIGHT_OF_A_CELL = 128;

  private final Combination combination;
  private final BinKeys bins;
  private final List<Running> inOrder = new ArrayList<>(1);

  /** Most questions have one key, so this index is made only when a second comes. */
  private @Nullable Map<Key, Running> byKey;

  private final Running unlisted = new Running(Key.NONE);
  private int summaries;
  private int weight;

  /** Null unless this is a ranking that keeps only its foremost keys. */
  private @Nullable Shortlist shortlist;

  public Combiner(Combination combination) {
    this(combination, Listing.ALL);
  }

  /** A {@link Distribution} counts servers' values in the bins of this listing. */
  public Combiner(Combination combination, Listing ofBins) {
    this.combination = combination;
    this.bins = new BinKeys(ofBins);
  }

  /**
   * Returns a combiner of servers' values that need serve only one listing. If it is a ranking, it
   * keeps the foremost keys, the listing's wanted keys and those of some cells, and bounds the
   * others together as they come.
   */
  public static Combiner serving(Combination combination, Listing listing, List<KeyedValue> cells) {
    Combiner combiner = new Combiner(combination, listing);
    if (combination.keepsServersApart()) {
      combiner.shortlist = new Shortlist(combination, listing, cells);
    }
    return combiner;
  }

  /** Adds all of one server's values. */
  public void add(String server, List<KeyedValue> values) {
    List<KeyedValue> kept =
        shortlist == null
            ? values
            : shortlist.admit(
                server, values, rest -> unlisted.cover(rest.lo(), rest.hi(), rest.possibly()));
    for (int index = 0; index < kept.size(); index++) {
      KeyedValue part = combination.partOf(server, kept.get(index), bins);
      runningOf(part.key()).add(part);
    }
    if (shortlist != null && shortlist.isOverfull(inOrder.size())) {
      keepOnly(shortlist.choose(everything()));
    }
  }

  /** Returns about how much memory it holds, in cells with short keys. */
  public int cells() {
    return inOrder.size() + weight / WEIGHT_OF_A_CELL;
  }

  /** Adds the summary of some other servers. */
  public void add(KeyedSummary summary) {
    summaries++;
    for (KeyedValue value : summary.listed()) {
      Running running = runningOf(value.key());
      running.add(value);
      running.lastListedBy = summaries;
    }
    KeyedValue rest = summary.unlisted();
    if (rest == null) {
      return;
    }
    if (combination.keepsServersApart()) {
      unlisted.cover(rest.lo(), rest.hi(), rest.possibly());
      return;
    }
    for (Running running : inOrder) {
      if (running.lastListedBy != summaries) {
        running.add(rest);
      }
    }
    unlisted.add(rest);
  }

  /** About how many bytes a summary would take, with its keys spelt out. */
  public int weight(Listing listing) {
    long listed = Math.min(inOrder.size(), (long) listing.leaders() + listing.wanted().size());
    return inOrder.isEmpty() ? 0 : (int) (weight * listed / inOrder.size());
  }

  public KeyedSummary summary(Listing listing) {
    return summary(listing, KeyedSummary.MAX_WEIGHT);
  }

  /** Returns every key, which may be more than a summary on the wire can hold. */
  public KeyedSummary uncut() {
    return new KeyedSummary(everything(), unlisted.possibly == 0 ? null : unlisted.value());
  }

  /**
   * Joins a distribution's neighbouring bins until they have no more than this {@link #weight}. A
   * bin that was left out instead would leave every quantile open.
   */
  public void fitBins(int mostWeight) {
    while (combination == Combination.DISTRIBUTION
        && weight > Math.min(mostWeight, KeyedSummary.MAX_WEIGHT)
        && inOrder.size() > 1
        && unlisted.possibly == 0) {
      List<KeyedValue> counts = BinKeys.joinInPairs(everything());
      inOrder.clear();
      byKey = null;
      weight = 0;
      counts.forEach(count -> runningOf(count.key()).add(count));
    }
  }

  /** It lists fewer keys than asked if they have more than this {@link #weight}. */
  public KeyedSummary summary(Listing listing, int mostWeight) {
    fitBins(mostWeight);
    int weightLeft = Math.min(mostWeight, KeyedSummary.MAX_WEIGHT);
    boolean leavesOut =
        inOrder.size() > listing.leaders()
            || weight > weightLeft
            || unlisted.possibly > 0
            || !listing.window().equals(Range.ALL);
    if (!leavesOut) {
      return uncut();
    }

    listing.wanted().forEach(this::want);
    Running rest = new Running(Key.NONE);
    rest.cover(unlisted);
    boolean namesServers = combination.keepsServersApart() && listing.leaders() >= Listing.LONG;
    List<Running> candidates =
        namesServers ? new ArrayList<>(inOrder) : keepCandidates(listing, rest);
    Set<Key> steady =
        namesServers && listing.leaders() >= Listing.STEADY ? firstKeysOf(candidates) : Set.of();
    candidates.sort((one, other) -> Double.compare(one.place(), other.place()));
    List<KeyedValue> listed = new ArrayList<>(candidates.size());
    int leadersLeft = listing.leaders();
    Set<String> servers = new HashSet<>();
    for (Running running : candidates) {
      boolean isServersFirst =
          namesServers
              && !running.key.values().isEmpty()
              && servers.size() < listing.leaders()
              && servers.add(running.key.values().get(0));
      boolean isInWindow =
          combination == Combination.DISTRIBUTION || listing.reaches(running.lo, running.hi);
      boolean chosen =
          running.isWanted
              || (isInWindow && (leadersLeft-- > 0 || isServersFirst))
              || steady.contains(running.key);
      if (chosen && KeyedSummary.weightOf(running.key) <= weightLeft) {
        weightLeft -= KeyedSummary.weightOf(running.key);
        listed.add(running.value());
      } else {
        rest.cover(running);
      }
    }
    return new KeyedSummary(
        coarsened(listed, listing.valueBits()), rest.possibly == 0 ? null : rest.value());
  }

  private static Set<Key> firstKeysOf(List<Running> series) {
    return series.stream()
        .filter(running -> running.possibly > 0)
        .map(running -> running.key)
        .sorted()
        .limit(Listing.LONG)
        .collect(Collectors.toSet());
  }

  /**
   * Rounds values outwards, and gives them like numbers of holders, which halves their size on the
   * wire.
   */
  private static List<KeyedValue> coarsened(List<KeyedValue> values, int bits) {
    if (bits == FloatGrid.BITS_OF_A_DOUBLE) {
      return values;
    }
    FloatGrid grid = new FloatGrid(bits);
    int most = values.stream().mapToInt(KeyedValue::possibly).max().orElse(0);
    List<KeyedValue> coarse = new ArrayList<>(values.size());
    for (KeyedValue value : values) {
      double lo = grid.valueAt(grid.floor(value.lo()));
      double hi = grid.valueAt(grid.ceiling(value.hi()));
      coarse.add(
          value.possibly() == 0
              ? value
              : new KeyedValue(value.key(), lo, hi, Math.min(1, value.surely()), most));
    }
    return coarse;
  }

  /**
   * Where servers are kept apart, a new key would be listed as absent although the rest may have
   * it.
   */
  private void want(Key key) {
    if (!combination.keepsServersApart() || find(key) != null) {
      runningOf(key).isWanted = true;
    }
  }

  /** Each key of a ranking is one server's, so nothing more can be added to those that go. */
  private void keepOnly(Set<Key> kept) {
    for (Running running : inOrder) {
      if (!kept.contains(running.key)) {
        unlisted.cover(running);
        weight -= KeyedSummary.weightOf(running.key);
      }
    }
    inOrder.removeIf(running -> !kept.contains(running.key));
    if (byKey != null) {
      byKey.keySet().retainAll(kept);
    }
  }

  private List<KeyedValue> everything() {
    KeyedValue[] values = new KeyedValue[inOrder.size()];
    Arrays.setAll(values, index -> inOrder.get(index).value());
    return List.of(values);
  }

  /** Returns the keys that may be listed, which are few to sort. The rest covers the others. */
  private List<Running> keepCandidates(Listing listing, Running rest) {
    long most = (long) listing.leaders() + listing.wanted().size();
    if (inOrder.size() <= most) {
      return new ArrayList<>(inOrder);
    }
    double[] places = new double[inOrder.size()];
    Arrays.setAll(places, index -> inOrder.get(index).place());
    Arrays.sort(places);
    List<Running> candidates = new ArrayList<>();
    for (Running running : inOrder) {
      if (running.isWanted || running.place() <= places[(int) most]) {
        candidates.add(running);
      } else {
        rest.cover(running);
      }
    }
    return candidates;
  }

  /** A key that is new here was unlisted in every summary so far. */
  private Running runningOf(Key key) {
    Running running = find(key);
    if (running == null) {
      running = new Running(key);
      if (!combination.keepsServersApart()) {
        running.cover(unlisted);
      }
      if (byKey != null) {
        byKey.put(key, running);
      }
      inOrder.add(running);
      weight += KeyedSummary.weightOf(key);
    }
    return running;
  }

  private @Nullable Running find(Key key) {
    if (byKey == null) {
      Running only = inOrder.isEmpty() ? null : inOrder.get(0);
      if (only == null || only.key.equals(key)) {
        return only;
      }
      byKey = new HashMap<>(Map.of(only.key, only));
    }
    return byKey.get(key);
  }
}
