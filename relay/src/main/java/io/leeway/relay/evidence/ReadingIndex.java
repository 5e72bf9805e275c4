package io.leeway.relay.evidence;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a number by a source and a column. It is a plain table, unless that would be very large.
 */
final class ReadingIndex {
  static final int NONE = Integer.MIN_VALUE;

  private static final int LARGEST_TABLE = 1 << 20;

  private int[] table = {};
  private @Nullable Long2IntMap sparse;
  private int sources;

  void clear(int newSources, int columns) {
    sources = newSources;
    sparse = (long) sources * columns > LARGEST_TABLE ? new Long2IntOpenHashMap() : null;
    if (sparse == null) {
      table = IntArrays.grow(table, sources * columns);
      Arrays.fill(table, 0, sources * columns, NONE);
    }
  }

  int get(int source, int column) {
    return sparse == null
        ? table[column * sources + source]
        : sparse.getOrDefault((long) column * sources + source, NONE);
  }

  void put(int source, int column, int number) {
    if (sparse == null) {
      table[column * sources + source] = number;
    } else {
      sparse.put((long) column * sources + source, number);
    }
  }
}
