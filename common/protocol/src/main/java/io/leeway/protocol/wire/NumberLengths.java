package io.leeway.protocol.wire;

/** Follows how many bits the numbers of each context have lately had, within one message. */
final class NumberLengths {
  /** A mean is kept in sixteenths of a bit. */
  private static final int FRACTION = 4;

  /** Each number makes up a quarter of the new mean. */
  private static final int FORGETTING = 2;

  private final byte[] first;
  private final int[] means;

  NumberLengths(byte[] first) {
    this.first = first;
    this.means = new int[first.length];
    reset();
  }

  void reset() {
    for (int context = 0; context < means.length; context++) {
      means[context] = first[context] << FRACTION;
    }
  }

  /** Returns the order of the code for a context's next number, which is below 63. */
  int order(int context) {
    return Math.min(Long.SIZE - 2, means[context] >> FRACTION);
  }

  /** Takes in a number, and returns its length. */
  int note(int context, long value) {
    int length = Long.SIZE - Long.numberOfLeadingZeros(value);
    means[context] += ((length << FRACTION) - means[context]) >> FORGETTING;
    return length;
  }
}
