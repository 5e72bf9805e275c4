package io.leeway.agent.instrument;

/** Counts for a run of consecutive buckets, which grows at either end. */
final class BucketCounts {
  /** What is done with each bucket that is not empty. */
  interface Visitor {
    void visit(int index, double count);
  }

  private double[] counts = {};
  private int first;

  void add(int index, double count) {
    if (counts.length == 0) {
      first = index;
    }
    if (index < first || index >= first + counts.length) {
      int from = Math.min(first, index);
      double[] grown = new double[Math.max(first + counts.length, index + 1) - from];
      System.arraycopy(counts, 0, grown, first - from, counts.length);
      counts = grown;
      first = from;
    }
    counts[index - first] += count;
  }

  int length() {
    return counts.length;
  }

  void forEach(Visitor visitor) {
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] > 0) {
        visitor.visit(first + i, counts[i]);
      }
    }
  }
}
