package io.leeway.workload.judge;

import java.util.Arrays;
import java.util.BitSet;

/** Some servers for sure, and from {@code fewest} to {@code most} of some others. */
final class Choice {
  private static final int[] NOBODY = {};

  final int[] sure;
  final int[] possible;
  final int fewest;
  final int most;

  private Choice(int[] sure, int[] possible, int fewest, int most) {
    this.sure = sure;
    this.possible = possible;
    this.fewest = fewest;
    this.most = most;
  }

  static Choice exactly(int[] sources) {
    return new Choice(sources, NOBODY, 0, 0);
  }

  static Choice withAnyOf(int[] sure, int[] possible) {
    return new Choice(sure, possible, 0, possible.length);
  }

  static Choice ofSize(int size, int[] sure, int[] possible) {
    int taken = size - sure.length;
    if (taken == 0 || taken == possible.length) {
      return exactly(taken == 0 ? sure : join(sure, possible));
    }
    return new Choice(sure, possible, taken, taken);
  }

  static int[] join(int[] first, int[] second) {
    int[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  /** Returns a choice that may have any of these servers besides. */
  Choice orMore(int[] others) {
    return others.length == 0
        ? this
        : new Choice(sure, join(possible, others), fewest, most + others.length);
  }

  boolean isEmpty() {
    return sure.length + most == 0;
  }

  boolean isExact() {
    return most == 0;
  }

  /** Leaves these servers out of those that are sure. */
  Choice without(BitSet sources) {
    return new Choice(
        Arrays.stream(sure).filter(source -> !sources.get(source)).toArray(),
        possible,
        fewest,
        most);
  }
}
