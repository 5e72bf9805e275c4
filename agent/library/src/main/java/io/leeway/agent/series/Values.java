package io.leeway.agent.series;

/** Arrays of values, in which a series may be absent. */
final class Values {
  static final double[] NONE = {};

  private static final long ABSENT_BITS = 0x7ff8_0000_0000_0002L;

  /** A NaN that no arithmetic on other numbers yields, like Prometheus's staleness marker. */
  static final double ABSENT = Double.longBitsToDouble(ABSENT_BITS);

  private Values() {}

  static boolean isPresent(double value) {
    return Double.doubleToRawLongBits(value) != ABSENT_BITS;
  }

  /** Makes sure that a number from outside cannot be taken for {@link #ABSENT}. */
  static double present(double value) {
    return Double.isNaN(value) ? Double.NaN : value;
  }

  /** The lesser, or the one that is a number, as Prometheus has it. */
  static double min(double first, double second) {
    return second < first || Double.isNaN(first) ? second : first;
  }

  static double max(double first, double second) {
    return second > first || Double.isNaN(first) ? second : first;
  }

  /**
   * Lays out rows for a new list of series.
   *
   * @param origins for each new series its old index, or -1 if its cells start at zero
   * @param fields the cells that each series has in a row
   */
  static double[] rearranged(double[] row, int[] origins, int fields) {
    double[] next = new double[origins.length * fields];
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] >= 0) {
        System.arraycopy(row, origins[i] * fields, next, i * fields, fields);
      }
    }
    return next;
  }
}
