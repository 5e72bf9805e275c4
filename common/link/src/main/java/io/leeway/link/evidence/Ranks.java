package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How a group's readings of a metric lie about a window, which is all that a quantile needs. The
 * members that are not accounted for here are wholly above the window.
 *
 * @param below how many are wholly below it
 * @param within how many are wholly inside it, and not listed
 * @param listed the other readings that reach into it, in no order
 */
public record Ranks(int metric, Interval window, int below, int within, List<Interval> listed) {
  /** The most that one report of a group may have. */
  public static final int MAX_PER_GROUP = 16;

  /** What is said of the readings inside a window. */
  public enum Detail {
    COUNT,
    READINGS
  }

  public static Ranks of(int metric, Interval window, Detail detail, List<Interval> readings) {
    int below = 0;
    int within = 0;
    List<Interval> listed = new ArrayList<>();
    for (Interval reading : readings) {
      if (reading.hi() < window.lo()) {
        below++;
      } else if (detail == Detail.COUNT && window.contains(reading)) {
        within++;
      } else if (window.overlaps(reading)) {
        listed.add(reading);
      }
    }
    return new Ranks(metric, window, below, within, listed);
  }

  /**
   * Where the smallest value is, the second smallest, and so on.
   *
   * @param members where each value is known to be by other evidence
   */
  public List<Interval> sharpen(List<Interval> members) {
    int above = members.size() - below - within - listed.size();
    WireReader.require(above >= 0, "more members are ranked than have values");
    List<Interval> claimed = new ArrayList<>(listed);
    claimed.addAll(Collections.nCopies(within, window));
    claimed.addAll(Collections.nCopies(below, new Interval(-Ticks.LIMIT, window.lo())));
    claimed.addAll(Collections.nCopies(above, new Interval(window.hi(), Ticks.LIMIT)));
    return intersectByRank(claimed, members);
  }

  /** What two accounts of the same values, each in any order, together say of each rank. */
  static List<Interval> intersectByRank(List<Interval> first, List<Interval> second) {
    long[] lows = sorted(first, Interval::lo);
    long[] highs = sorted(first, Interval::hi);
    long[] otherLows = sorted(second, Interval::lo);
    long[] otherHighs = sorted(second, Interval::hi);
    List<Interval> byRank = new ArrayList<>(lows.length);
    for (int rank = 0; rank < lows.length; rank++) {
      // The k-th value lies between the k-th lower end and the k-th upper end.
      byRank.add(
          Claims.intersect(
              new Interval(lows[rank], highs[rank]),
              new Interval(otherLows[rank], otherHighs[rank])));
    }
    return byRank;
  }

  private static long[] sorted(List<Interval> values, ToLongFunction<Interval> end) {
    long[] ends = new long[values.size()];
    Arrays.setAll(ends, index -> end.applyAsLong(values.get(index)));
    Arrays.sort(ends);
    return ends;
  }

  void write(WireWriter out) {
    window.write(out.unsigned(metric));
    out.unsigned(below).unsigned(within).list(listed, Interval::write);
  }

  static Ranks read(WireReader in) {
    return new Ranks(
        in.index(), Interval.read(in), in.index(), in.index(), in.list(Interval::read));
  }
}
