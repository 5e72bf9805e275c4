package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyMemo;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which keys a summary is to list. The others are bounded together, so any choice is sound.
 *
 * @param leaders how many of the highest to list, or of the lowest for a min
 * @param wanted these are listed besides, even if no server has them. For a term of histograms,
 *     they are the windows of some of those instead. For a distribution, they are the edges of gaps
 *     in its window, each of which is one bin
 * @param window any other key is listed only if its value reaches into this range. A {@link
 *     Distribution} tells apart only the values that do
 * @param limits a distribution's first and last bins end here, unless a value is further out
 * @param bits the precision of a distribution's bins inside the window
 * @param valueBits the precision of the listed values. If it is less than a double's, the summary
 *     also leaves open how many servers have each key
 */
public record Listing(
    int leaders, Set<Key> wanted, Range window, Range limits, int bits, int valueBits) {
  /**
   * A listing of servers' series that has this many leaders also has the foremost series of as many
   * servers, so that one server with many series cannot hide all the others.
   */
  public static final int LONG = 100;

  /**
   * A listing of servers' series that has this many leaders also has the first {@link #LONG} series
   * in the order of their keys. Those stay listed from beat to beat, however the values move.
   */
  public static final int STEADY = LONG + 1;

  /** Lists as many keys as a summary can hold. */
  public static final Listing ALL = of(Integer.MAX_VALUE);

  /**
   * As a probe, this asks only for the cells that the subject's rule names. The others stay inside
   * their filters.
   */
  public static final Listing NAMED = of(0);

  public Listing {
    if (Math.max(bits, valueBits) > FloatGrid.BITS_OF_A_DOUBLE) {
      throw new IllegalArgumentException("no double has so many bits");
    }
  }

  public static Listing of(int leaders) {
    return of(leaders, Set.of(), Range.ALL);
  }

  public static Listing of(int leaders, Set<Key> wanted, Range window) {
    return new Listing(
        leaders, wanted, window, Range.ALL, Distribution.USUAL_BITS, FloatGrid.BITS_OF_A_DOUBLE);
  }

  /** Returns a listing of a distribution. */
  public static Listing ofBins(Range window, Range limits, int bits) {
    return new Listing(
        Integer.MAX_VALUE, Set.of(), window, limits, bits, FloatGrid.BITS_OF_A_DOUBLE);
  }

  /**
   * Returns a listing of a distribution that serves all of these, with a gap wherever none has its
   * window.
   */
  public static Listing ofBinsInAny(List<Listing> some) {
    List<Listing> rising =
        some.stream().sorted(Comparator.comparingDouble(one -> one.window.lo())).toList();
    SortedSet<Key> gaps = new TreeSet<>();
    Listing all = rising.get(0);
    for (Listing next : rising) {
      if (all.window.hi() < next.window.lo()) {
        gaps.add(Key.NONE.withEdges(all.window.hi(), next.window.lo()));
      }
      all = all.and(next);
    }
    return new Listing(all.leaders, gaps, all.window, all.limits, all.bits, all.valueBits);
  }

  /** Returns the same listing with values of another precision. */
  public Listing withValueBits(int precision) {
    return new Listing(leaders, wanted, window, limits, bits, precision);
  }

  /** Returns a listing that serves both. */
  public Listing and(Listing other) {
    if (equals(other)) {
      return this;
    }
    SortedSet<Key> both = new TreeSet<>(wanted);
    both.addAll(other.wanted);
    return new Listing(
        Math.max(leaders, other.leaders),
        Collections.unmodifiableSet(both),
        windowWith(other),
        limits.hull(other.limits),
        Math.max(bits, other.bits),
        Math.max(valueBits, other.valueBits));
  }

  /** A listing without leaders needs no key for being in its window. */
  private Range windowWith(Listing other) {
    if (leaders == 0 || other.leaders == 0) {
      return leaders == 0 ? other.window : window;
    }
    return window.hull(other.window);
  }

  /** Returns the numbers of the keys that it wants in a table, which gains any that are new. */
  public int[] numberWanted(KeyTable table, KeyMemo memo) {
    int[] numbers = new int[wanted.size()];
    int count = 0;
    for (Key key : wanted) {
      numbers[count++] = memo.numberOf(table, key);
    }
    return numbers;
  }

  boolean reaches(double lo, double hi) {
    return lo <= window.hi() && window.lo() <= hi;
  }

  public void write(WireWriter out) {
    out.unsigned(leaders).list(wanted, Key::writeShared).range(window).range(limits);
    out.unsigned(bits).unsigned(valueBits);
  }

  public static Listing read(WireReader in) {
    return new Listing(
        in.index(),
        new TreeSet<>(in.list(Key::readShared)),
        in.range(),
        in.range(),
        in.index(),
        in.index());
  }
}
