package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    KeyedValue value() {
      return new KeyedValue(key, lo, hi, surely, possibly);
    }
  }

  private final Combination combination;
  private final Map<Key, Running> byKey = new HashMap<>();
  private final List<Running> inOrder = new ArrayList<>();
  private final Running unlisted = new Running(Key.NONE);
  private int summaries;
  private int weight;

  public Combiner(Combination combination) {
    this.combination = combination;
  }

  /** Adds all of one server's values. */
  public void add(String server, List<KeyedValue> values) {
    for (KeyedValue value : values) {
      KeyedValue part = combination.partOf(server, value);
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
      set(unlisted, hull(unlistedSoFar(), rest));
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

  /** Lists fewer keys than asked if they would have more than this {@link #weight}. */
  public KeyedSummary summary(Listing listing, int mostWeight) {
    int leadersLeft = listing.leaders();
    int weightLeft = Math.min(mostWeight, KeyedSummary.MAX_WEIGHT);
    boolean leavesOut =
        inOrder.size() > leadersLeft || weight > weightLeft || unlisted.possibly > 0;
    if (leavesOut) {
      listing.wanted().forEach(this::runningOf);
    }
    // Rounded values are written as steps, which are short if they are in order.
    if (leavesOut || listing.bits() < Listing.EXACT) {
      inOrder.sort(Comparator.comparingDouble(one -> combination.prefersLow() ? one.lo : -one.hi));
    }
    List<KeyedValue> listed = new ArrayList<>();
    KeyedValue rest = unlistedSoFar();
    // A listing's own set is sorted, and slow to search.
    Set<Key> wanted = leavesOut ? new HashSet<>(listing.wanted()) : Set.of();
    for (Running running : inOrder) {
      boolean chosen = wanted.contains(running.key) || leadersLeft-- > 0;
      if (chosen && KeyedSummary.weightOf(running.key) <= weightLeft) {
        weightLeft -= KeyedSummary.weightOf(running.key);
        listed.add(running.value());
      } else if (running.possibly > 0) {
        rest = hull(rest, running.value());
      }
    }
    KeyedSummary summary = new KeyedSummary(listed, rest);
    return listing.bits() < Listing.EXACT ? summary.rounded(listing.bits()) : summary;
  }

  /** A key that is new here was unlisted in every summary so far. */
  private Running runningOf(Key key) {
    Running running = byKey.get(key);
    if (running == null) {
      running = new Running(key);
      if (unlisted.possibly > 0 && !combination.keepsServersApart()) {
        set(running, unlisted.value());
      }
      byKey.put(key, running);
      inOrder.add(running);
      weight += KeyedSummary.weightOf(key);
    }
    return running;
  }

  private @Nullable KeyedValue unlistedSoFar() {
    return unlisted.possibly == 0 ? null : unlisted.value();
  }

  private static void set(Running running, KeyedValue value) {
    running.lo = value.lo();
    running.hi = value.hi();
    running.possibly = value.possibly();
  }

  /** What holds for the keys of both, none of which is then certain. */
  private static KeyedValue hull(@Nullable KeyedValue rest, KeyedValue more) {
    KeyedValue first = rest == null ? more : rest;
    return new KeyedValue(
        Key.NONE,
        Math.min(first.lo(), more.lo()),
        Math.max(first.hi(), more.hi()),
        0,
        Math.max(first.possibly(), more.possibly()));
  }
}
