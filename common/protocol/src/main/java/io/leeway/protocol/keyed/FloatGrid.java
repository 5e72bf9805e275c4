package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import java.util.stream.IntStream;

/** The doubles that have at most so many bits after the binary point, numbered in rising order. */
public record FloatGrid(int bits) {
  public static final int BITS_OF_A_DOUBLE = 52;
  private static final long INFINITY = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private static final FloatGrid[] ALL =
      IntStream.rangeClosed(0, BITS_OF_A_DOUBLE).mapToObj(FloatGrid::new).toArray(FloatGrid[]::new);

  /** Returns a grid without allocating one. */
  public static FloatGrid of(int bits) {
    return ALL[bits];
  }

  /** The fewest bits with which the value is a point of the grid. */
  static int bitsOf(double value) {
    long fraction = Double.doubleToLongBits(value) | 1L << BITS_OF_A_DOUBLE;
    return BITS_OF_A_DOUBLE - Long.numberOfTrailingZeros(fraction);
  }

  /** The number of the greatest point that is not above the value. */
  public long floor(double value) {
    long magnitude = Double.doubleToLongBits(Math.abs(value));
    return (value < 0 ? -magnitude : magnitude) >> (BITS_OF_A_DOUBLE - bits);
  }

  public long ceiling(double value) {
    return -floor(-value);
  }

  public double valueAt(long point) {
    long last = INFINITY >> (BITS_OF_A_DOUBLE - bits);
    WireReader.require(-last <= point && point <= last, "a value is beyond infinity");
    return point < 0 ? -magnitudeAt(-point) : magnitudeAt(point);
  }

  /** Returns the value at a point that is known to be from zero to infinity. */
  double magnitudeAt(long point) {
    return Double.longBitsToDouble(point << (BITS_OF_A_DOUBLE - bits));
  }
}
