package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
      return combination.prefersLow() ? lo : -hi;
    }

    KeyedValue value() {
      return new KeyedValue(key, lo, hi, surely, possibly);
    }
  }

  private final Combination combination;
  private final FloatGrid cells;
  private final Map<Key, Running> byKey = new HashMap<>();
  private final List<Running> inOrder = new ArrayList<>();
  private final Running unlisted = new Running(Key.NONE);
  private int summaries;
  private int weight;

  public Combiner(Combination combination) {
    this(combination, Distribution.COARSEST_BITS);
  }

  /** A {@link Distribution} counts servers' values in cells of this precision. */
  public Combiner(Combination combination, int cellBits) {
    this.combination = combination;
    this.cells = new FloatGrid(cellBits);
  }

  /** Adds all of one server's values. */
  public void add(String server, List<KeyedValue> values) {
    for (KeyedValue value : values) {
      KeyedValue part = combination.partOf(server, value, cells);
      runningOf(part.key()).add(part);
    }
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

  /** Call it once. It lists fewer keys than asked if they have more than this {@link #weight}. */
  public KeyedSummary summary(Listing listing, int mostWeight) {
    int weightLeft = Math.min(mostWeight, KeyedSummary.MAX_WEIGHT);
    boolean leavesOut =
        inOrder.size() > listing.leaders() || weight > weightLeft || unlisted.possibly > 0;
    if (leavesOut) {
      listing.wanted().forEach(key -> runningOf(key).isWanted = true);
    }
    Running rest = new Running(Key.NONE);
    rest.cover(unlisted);
    boolean namesServers = combination.keepsServersApart() && listing.leaders() >= Listing.LONG;
    List<Running> candidates =
        namesServers ? new ArrayList<>(inOrder) : keepCandidates(listing, rest);
    // Rounded values are written as steps, which are short if they are in order.
    boolean rounds = listing.bits() < Listing.EXACT && combination != Combination.DISTRIBUTION;
    if (candidates.size() > listing.leaders() || weight > weightLeft || rounds) {
      candidates.sort((one, other) -> Double.compare(one.place(), other.place()));
    }
    List<KeyedValue> listed = new ArrayList<>(candidates.size());
    int leadersLeft = listing.leaders();
    Set<String> servers = new HashSet<>();
    for (Running running : candidates) {
      boolean isServersFirst =
          namesServers
              && !running.key.equals(Key.NONE)
              && servers.size() < listing.leaders()
              && servers.add(running.key.values().get(0));
      boolean chosen = running.isWanted || leadersLeft-- > 0 || isServersFirst;
      if (chosen && KeyedSummary.weightOf(running.key) <= weightLeft) {
        weightLeft -= KeyedSummary.weightOf(running.key);
        listed.add(running.value());
      } else {
        rest.cover(running);
      }
    }
    KeyedSummary summary = new KeyedSummary(listed, rest.possibly == 0 ? null : rest.value());
    return rounds ? summary.rounded(listing.bits()) : summary;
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
    Running running = byKey.get(key);
    if (running == null) {
      running = new Running(key);
      if (!combination.keepsServersApart()) {
        running.cover(unlisted);
      }
      byKey.put(key, running);
      inOrder.add(running);
      weight += KeyedSummary.weightOf(key);
    }
    return running;
  }
}
