package io.leeway.model.reduction;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some numbers in rising order, each kept once with how often it occurs. Never empty. */
public final class SortedCounts {
  private final long[] values;
  private final int[] counts;
  private final int size;

  private SortedCounts(long[] values, int[] counts) {
    this.values = values;
    this.counts = counts;
    this.size = Arrays.stream(counts).sum();
  }

  /** Takes over the arrays, and leaves out what occurs no times. The rest must be in order. */
  static SortedCounts of(long[] values, int[] counts) {
    int kept = 0;
    for (int run = 0; run < values.length; run++) {
      if (counts[run] > 0) {
        values[kept] = values[run];
        counts[kept++] = counts[run];
      }
    }
    return new SortedCounts(Arrays.copyOf(values, kept), Arrays.copyOf(counts, kept));
  }

  /** Counting each as often as it occurs. */
  int size() {
    return size;
  }

  /** The smallest has rank 1. */
  long at(int rank) {
    int run = 0;
    for (int passed = counts[0]; passed < rank; passed += counts[run]) {
      run++;
    }
    return values[run];
  }

  SortedCounts plus(SortedCounts other) {
    long[] merged = new long[values.length + other.values.length];
    int[] mergedCounts = new int[merged.length];
    int mine = 0;
    int theirs = 0;
    for (int run = 0; run < merged.length; run++) {
      boolean takeMine =
          theirs == other.values.length
              || (mine < values.length && values[mine] <= other.values[theirs]);
      merged[run] = takeMine ? values[mine] : other.values[theirs];
      mergedCounts[run] = takeMine ? counts[mine++] : other.counts[theirs++];
    }
    return new SortedCounts(merged, mergedCounts);
  }

  /** The first value, and then each as its gap from the last, with its count. */
  void write(WireWriter out) {
    out.signed(values[0]).unsigned(values.length);
    for (int run = 0; run < values.length; run++) {
      out.unsigned(values[run] - values[Math.max(0, run - 1)]).unsigned(counts[run]);
    }
  }

  static SortedCounts read(WireReader in) {
    long value = in.signed();
    long[] values = new long[in.length()];
    int[] counts = new int[values.length];
    long size = 0;
    for (int run = 0; run < values.length; run++) {
      values[run] = value + in.unsigned();
      WireReader.require(values[run] >= value, "a value overflows");
      value = values[run];
      counts[run] = in.index();
      size += counts[run];
    }
    WireReader.require(0 < size && size <= Integer.MAX_VALUE, "an impossible count");
    return of(values, counts);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SortedCounts that
        && Arrays.equals(values, that.values)
        && Arrays.equals(counts, that.counts);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(values) + Arrays.hashCode(counts);
  }

  @Override
  public String toString() {
    return Arrays.toString(values) + " times " + Arrays.toString(counts);
  }
}
