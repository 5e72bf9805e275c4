package io.leeway.protocol.expression;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a sum of classic histograms lacks at the edges that only some of them have. A bucket
 * that a histogram lacks holds at most what its next bucket above does. It holds at least nothing,
 * which is what Prometheus adds. So an idle histogram leaves no doubt, whatever its edges.
 */
public final class LackingBuckets {
  private static final Range NOTHING = Range.exactly(0);

  private final double[] edges;
  private final boolean areAbove;
  private final Range[] lacking;

  /** The counts of the histogram that is being added, by the places of their edges. */
  private final @Nullable Range[] counts;

  /**
   * Begins a sum.
   *
   * @param edges all that the histograms have, in any order
   * @param areAbove whether each finite edge has the count {@linkplain Call.Function#ABOVE above}
   *     it, and not the count up to it
   */
  public LackingBuckets(double[] edges, boolean areAbove) {
    this.edges = Arrays.stream(edges).filter(edge -> !Double.isNaN(edge)).sorted().toArray();
    this.areAbove = areAbove;
    this.counts = new Range[this.edges.length];
    this.lacking = new Range[this.edges.length];
    boolean areDistinct = Arrays.stream(this.edges).distinct().count() == this.edges.length;
    Arrays.fill(lacking, areDistinct ? NOTHING : Range.ALL);
  }

  /** Adds a bucket that the present histogram certainly has. */
  public void add(double edge, Range count) {
    int place = Arrays.binarySearch(edges, edge);
    if (place >= 0 && counts[place] != null) {
      // Two histograms have equal labels, and nothing tells which of them lacks a bucket.
      Arrays.fill(lacking, Range.ALL);
    } else if (place >= 0) {
      counts[place] = count;
    }
  }

  /** Ends the present histogram, and begins the next. */
  public void endHistogram() {
    Range total = null;
    Range bound = Range.ALL;
    for (int place = edges.length - 1; place >= 0; place--) {
      Range count = counts[place];
      counts[place] = null;
      if (count == null) {
        lacking[place] = bound.equals(NOTHING) ? lacking[place] : lacking[place].plus(bound);
      } else if (!(Double.isFinite(count.lo()) && Double.isFinite(count.hi()))) {
        bound = Range.ALL;
      } else if (!areAbove || edges[place] == Double.POSITIVE_INFINITY) {
        total = count;
        bound = count.hull(NOTHING);
      } else {
        bound = total == null ? Range.ALL : count.hull(total);
      }
    }
  }

  /** Returns what the sum lacks at an edge. It is open if some histogram has no bucket above. */
  public Range at(double edge) {
    int place = Arrays.binarySearch(edges, edge);
    return place < 0 ? Range.ALL : lacking[place];
  }
}
