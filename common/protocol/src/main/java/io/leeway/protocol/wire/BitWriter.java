package io.leeway.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes numbers that are often smaller than a byte. Bits fill each byte from its lowest.
 *
 * <p>Each number is written in a <i>context</i>, which stands for what kind of number it is. The
 * writer and its {@link BitReader} both follow how long each context's numbers have lately been,
 * and use the exponential Golomb code that suits that length.
 *
 * <pre>
 * a usual number n, in the code of order k = as many zeros as n + 2^k has bits beyond k + 1 | 1 | its other bits
 * a far longer number = eight zeros | its length, in six bits | the number
 * </pre>
 */
public final class BitWriter {
  /** No usual number begins with so many zeros. */
  static final int ESCAPE = 8;

  static final int BITS_OF_A_LENGTH = 6;

  /** So many bits can be moved at once from any place in a byte. */
  static final int MOST_AT_ONCE = Long.SIZE - Byte.SIZE;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final NumberLengths lengths;
  private byte[] bytes = new byte[64];
  private int wholeBytes;

  /** These are the bits of the byte that is not yet whole, and their count. */
  private long pending;

  private int pendingBits;

  /** Takes the length that each context's first number is expected to have. */
  public BitWriter(byte[] firstLengths) {
    this.lengths = new NumberLengths(firstLengths);
  }

  /** Starts a new message in the same memory. */
  public void clear() {
    lengths.reset();
    wholeBytes = 0;
    pending = 0;
    pendingBits = 0;
  }

  /** Writes a flag, and returns it. */
  public boolean flag(boolean value) {
    put(value ? 1 : 0, 1);
    return value;
  }

  /** Writes the lowest bits of a value. */
  public void fixed(long value, int bits) {
    if (bits > MOST_AT_ONCE) {
      put(value & 0xFFFF_FFFFL, Integer.SIZE);
      fixed(value >>> Integer.SIZE, bits - Integer.SIZE);
    } else {
      put(value & ~(-1L << bits), bits);
    }
  }

  /** Writes a number that is not negative. */
  public void unsigned(int context, long value) {
    int order = lengths.order(context);
    int length = lengths.note(context, value);
    long shifted = value + (1L << order);
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(shifted);
    int zeros = width - order;
    if (zeros >= ESCAPE || shifted < 0) {
      put((long) length << ESCAPE, ESCAPE + BITS_OF_A_LENGTH);
      fixed(value, length);
    } else if (zeros + 1 + width <= MOST_AT_ONCE) {
      put(((shifted ^ 1L << width) << 1 | 1) << zeros, zeros + 1 + width);
    } else {
      put(1L << zeros, zeros + 1);
      fixed(shifted, width);
    }
  }

  /** Writes a number that is smaller than 2^62, whatever its sign. */
  public void signed(int context, long value) {
    unsigned(context, (value << 1) ^ (value >> 63));
  }

  /** Adds zeros until at least so many bytes have been written. */
  public void padTo(int size) {
    while (size() < size) {
      put(0, Byte.SIZE);
    }
  }

  /** Returns how many bytes have been begun. */
  public int size() {
    return wholeBytes + (pendingBits > 0 ? 1 : 0);
  }

  /** Writes the bits as bytes, after their count. */
  public void writeTo(WireWriter out) {
    out.bytes(bytes, size());
  }

  private void put(long value, int bits) {
    if (wholeBytes + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long word = pending | value << pendingBits;
    int filled = pendingBits + bits;
    WORDS.set(bytes, wholeBytes, word);
    wholeBytes += filled >>> 3;
    pending = word >>> (filled & ~7);
    pendingBits = filled & 7;
  }
}
