package io.leeway.protocol.keyed;

import io.leeway.protocol.number.Range;

/**
 * The value of one key at one instant, on one server or combined over several.
 *
 * @param lo with {@code hi}, where the value is if any of the servers has the key
 * @param surely how many of the servers certainly have it
 * @param possibly how many may have it, including those
 */
public record KeyedValue(Key key, double lo, double hi, int surely, int possibly) {
  /** Far more than there can be servers, and little enough to add. */
  public static final int MAX_HOLDERS = 1 << 29;

  /** An infinite value is kept as all that is beyond the largest double, so no sum is NaN. */
  public KeyedValue {
    check(lo, hi, surely, possibly);
    // Adding zero turns -0.0 into 0.0.
    lo = Math.min(lo, Double.MAX_VALUE) + 0.0;
    hi = Math.max(hi, -Double.MAX_VALUE) + 0.0;
  }

  static void check(double lo, double hi, int surely, int possibly) {
    if (!(lo <= hi) || surely < 0 || possibly < surely || possibly > MAX_HOLDERS) {
      throw new IllegalArgumentException("not a value: " + lo + " to " + hi);
    }
  }

  /** Of one server that certainly has the key. */
  public static KeyedValue of(Key key, double lo, double hi) {
    return new KeyedValue(key, lo, hi, 1, 1);
  }

  /** Of one server that may or may not have it. */
  public static KeyedValue perhaps(Key key, double lo, double hi) {
    return new KeyedValue(key, lo, hi, 0, 1);
  }

  /** Of a key that none of the servers has. */
  public static KeyedValue absent(Key key) {
    return new KeyedValue(key, 0, 0, 0, 0);
  }

  public Range range() {
    return new Range(lo, hi);
  }

  /**
   * Returns whether this is true of the servers whenever the other is, whatever the two keys are.
   */
  public boolean contains(KeyedValue other) {
    boolean allowsItsHolders = surely <= other.surely && other.possibly <= possibly;
    return allowsItsHolders && (other.possibly == 0 || (lo <= other.lo && other.hi <= hi));
  }

  public KeyedValue withKey(Key other) {
    return new KeyedValue(other, lo, hi, surely, possibly);
  }
}
