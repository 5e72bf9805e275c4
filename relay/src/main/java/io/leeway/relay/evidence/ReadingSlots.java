package io.leeway.relay.evidence;

import java.util.BitSet;
import java.util.List;

/**
 * Numbers each pair of a column and a source that is asked for it. A column's numbers follow one
 * another, so its readings lie together in memory.
 */
final class ReadingSlots {
  /** The number of every pair that is not asked for. */
  static final int NONE = 0;

  private static final int BITS_OF_A_WORD = Integer.numberOfTrailingZeros(Long.SIZE);

  private final int wordsPerColumn;

  /* For each column and each 64 sources: which are asked, and the number of the first of them. */
  private final long[] asked;
  private final int[] firsts;

  ReadingSlots(List<BitSet> sourcesByColumn, int sources) {
    wordsPerColumn = sources / Long.SIZE + 1;
    asked = new long[wordsPerColumn * sourcesByColumn.size()];
    firsts = new int[asked.length + 1];
    for (int column = 0; column < sourcesByColumn.size(); column++) {
      long[] words = sourcesByColumn.get(column).toLongArray();
      System.arraycopy(words, 0, asked, column * wordsPerColumn, words.length);
    }
    int next = NONE + 1;
    for (int word = 0; word < asked.length; word++) {
      firsts[word] = next;
      next += Long.bitCount(asked[word]);
    }
    firsts[asked.length] = next;
  }

  /** Returns a number that is above every pair's. */
  int size() {
    return firsts[asked.length];
  }

  /** Returns where a column's numbers begin, which is where those of the one before it end. */
  int startOf(int column) {
    return firsts[column * wordsPerColumn];
  }

  int of(int source, int column) {
    int word = column * wordsPerColumn + (source >>> BITS_OF_A_WORD);
    long bit = 1L << source;
    return (asked[word] & bit) == 0 ? NONE : firsts[word] + Long.bitCount(asked[word] & (bit - 1));
  }
}
