package io.leeway.model.formula;

import static java.util.Objects.requireNonNullElse;

import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * The order of one vector's groups in a ranking. Groups are known by their places in the vector.
 */
public final class Standings {
  private final Ranking ranking;
  private final Vector groups;

  /* By place, with the sign that makes higher mean ahead. An undefined value may be anywhere. */
  private final double[] lows;
  private final double[] highs;
  private final Truth[] presences;

  public Standings(Ranking ranking, Vector groups) {
    this.ranking = ranking;
    this.groups = groups;
    this.lows = new double[groups.size() + 1];
    this.highs = new double[lows.length];
    this.presences = new Truth[lows.length];
    for (int place = 0; place < lows.length; place++) {
      Sample sample = groups.at(place);
      Range range = sample == null ? Range.ALL : requireNonNullElse(sample.range(), Range.ALL);
      lows[place] = ranking.direction() > 0 ? range.lo() : -range.hi();
      highs[place] = ranking.direction() > 0 ? range.hi() : -range.lo();
      presences[place] = Sample.presenceOf(sample);
    }
  }

  /** Returns up to k groups that are certainly present and have a value, the foremost first. */
  public int[] leaders() {
    int[] places = new int[groups.size()];
    int count = 0;
    DoubleHeapPriorityQueue foremost = new DoubleHeapPriorityQueue();
    for (int place = 0; place < groups.size(); place++) {
      if (presences[place] == Truth.TRUE
          && (foremost.size() < ranking.k() || lows[place] >= foremost.firstDouble())
          && groups.sample(place).range() != null) {
        places[count++] = place;
        foremost.enqueue(lows[place]);
        if (foremost.size() > ranking.k()) {
          foremost.dequeueDouble();
        }
      }
    }
    IntArrays.quickSort(places, 0, count, this::compare);
    return Arrays.copyOf(places, Math.min(count, ranking.k()));
  }

  /**
   * Returns a range that holds the k-th value, or the last if there are fewer. No leader is behind
   * it, and no other group is ahead of it. There must be some leader.
   */
  public Range cutOff(int[] leaders) {
    double lo = Double.POSITIVE_INFINITY;
    double hi = Double.POSITIVE_INFINITY;
    boolean full = leaders.length == ranking.k();
    boolean[] leads = new boolean[lows.length];
    for (int leader : leaders) {
      leads[leader] = leader < groups.size();
      full &= presences[leader] == Truth.TRUE;
      lo = Math.min(lo, lows[leader]);
      hi = Math.min(hi, highs[leader]);
    }
    for (int other = 0; other < lows.length; other++) {
      if (!leads[other] && presences[other] != Truth.FALSE) {
        hi = Math.max(hi, highs[other]);
        lo = full ? lo : Math.min(lo, lows[other]);
      }
    }
    return ranking.direction() > 0 ? new Range(lo, hi) : new Range(lo, hi).negated();
  }

  /** Returns whether more than so many groups may be present. */
  public boolean mayHaveMoreThan(int count) {
    return Arrays.stream(presences).filter(presence -> presence != Truth.FALSE).count() > count;
  }

  /**
   * Returns the listed groups that are not behind every leader. No others change a leader's ranks.
   */
  public int[] contenders(int[] leaders) {
    double least = Double.POSITIVE_INFINITY;
    for (int leader : leaders) {
      least = Math.min(least, lows[leader]);
    }
    IntList contenders = new IntArrayList();
    for (int place = 0; place < groups.size(); place++) {
      if (highs[place] >= least) {
        contenders.add(place);
      }
    }
    return contenders.toIntArray();
  }

  /** Returns one more than the number of groups that are certainly ahead. */
  public int bestRank(int[] contenders, int leader) {
    int rank = 1;
    for (int other : contenders) {
      rank += lows[other] > highs[leader] && presences[other] == Truth.TRUE ? 1 : 0;
    }
    return rank;
  }

  /** Returns one more than the number of groups that may be ahead, or {@link Ranking#UNBOUNDED}. */
  public int worstRank(int[] contenders, int leader) {
    if (mayBeAhead(groups.size(), leader)) {
      return Ranking.UNBOUNDED;
    }
    int rank = 1;
    for (int other : contenders) {
      rank += other != leader && mayBeAhead(other, leader) ? 1 : 0;
    }
    return rank;
  }

  private boolean mayBeAhead(int other, int leader) {
    return highs[other] > lows[leader] && presences[other] != Truth.FALSE;
  }

  private int compare(int one, int other) {
    int order = Double.compare(lows[other], lows[one]);
    return order != 0 ? order : groups.labels(one).compareTo(groups.labels(other));
  }
}
