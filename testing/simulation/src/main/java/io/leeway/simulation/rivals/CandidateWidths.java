package io.leeway.simulation.rivals;

import java.util.BitSet;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Every reach worth giving one filter, narrowest first, with the beats at which its value would
 * then escape. The list is complete, not a grid: widening a filter changes nothing until it reaches
 * the smallest move that escaped, so that move is the next entry.
 *
 * @param escapes for each entry {@code words} longs, with a bit for each beat
 */
record CandidateWidths(double[] reaches, long[] escapes, int words) {

  /**
   * @param values at each beat. The filter starts on the first, and recentres on any that escapes
   */
  static CandidateWidths of(double[] values, double mostReach) {
    int words = (values.length + Long.SIZE - 1) / Long.SIZE;
    DoubleStream.Builder reaches = DoubleStream.builder();
    LongStream.Builder escapes = LongStream.builder();
    double reach = 0;
    while (reach <= mostReach && Double.isFinite(reach)) {
      BitSet escaped = new BitSet();
      reaches.add(reach);
      reach = follow(values, reach, escaped);
      long[] bits = escaped.toLongArray();
      for (int word = 0; word < words; word++) {
        escapes.add(word < bits.length ? bits[word] : 0);
      }
    }
    return new CandidateWidths(reaches.build().toArray(), escapes.build().toArray(), words);
  }

  /** Marks the beats that escape, and returns the smallest move that did. */
  private static double follow(double[] values, double reach, BitSet escaped) {
    double centre = values[0];
    double smallest = Double.POSITIVE_INFINITY;
    for (int beat = 1; beat < values.length; beat++) {
      double moved = Math.abs(values[beat] - centre);
      if (moved > reach) {
        escaped.set(beat);
        centre = values[beat];
        smallest = Math.min(smallest, moved);
      }
    }
    return smallest;
  }

  /** Writes to {@code after} the beats of {@code before} and of this entry, and counts them. */
  int addEscapes(int entry, long[] before, long[] after) {
    int count = 0;
    for (int word = 0; word < words; word++) {
      after[word] = before[word] | escapes[entry * words + word];
      count += Long.bitCount(after[word]);
    }
    return count;
  }
}
