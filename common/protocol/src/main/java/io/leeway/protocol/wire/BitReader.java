package io.leeway.protocol.wire;

import static io.leeway.protocol.wire.BitWriter.BITS_OF_A_LENGTH;
import static io.leeway.protocol.wire.BitWriter.ESCAPE;
import static io.leeway.protocol.wire.BitWriter.MOST_AT_ONCE;
import static io.leeway.protocol.wire.WireReader.require;

/** Reads what {@link BitWriter} wrote. The input may be hostile. */
public final class BitReader {
  private final NumberLengths lengths;

  /** These end in a word of zeros, so that a word can be read at any place. */
  private final byte[] bytes;

  private final long limit;
  private long next;

  /** Takes what the writer was made with, and the message whose next field is the bits. */
  public BitReader(byte[] firstLengths, WireReader in) {
    this.lengths = new NumberLengths(firstLengths);
    this.bytes = in.bytes(Long.BYTES);
    this.limit = (long) Byte.SIZE * (bytes.length - Long.BYTES);
  }

  public boolean flag() {
    return take(1) != 0;
  }

  public long fixed(int bits) {
    return bits > MOST_AT_ONCE
        ? take(Integer.SIZE) | take(bits - Integer.SIZE) << Integer.SIZE
        : take(bits);
  }

  public long unsigned(int context) {
    int order = lengths.order(context);
    long word = peek();
    int zeros = Long.numberOfTrailingZeros(word);
    int width = order + zeros;
    long value;
    if (zeros >= ESCAPE) {
      value = fixed((int) (take(ESCAPE + BITS_OF_A_LENGTH) >>> ESCAPE));
    } else if (zeros + 1 + width <= MOST_AT_ONCE) {
      skip(zeros + 1 + width);
      value = (word >>> (zeros + 1) & ~(-1L << width) | 1L << width) - (1L << order);
    } else {
      require(width < Long.SIZE - 1, "a number is too large");
      skip(zeros + 1);
      value = (fixed(width) | 1L << width) - (1L << order);
    }
    lengths.note(context, value);
    return value;
  }

  public long signed(int context) {
    long zigzag = unsigned(context);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a number that is not negative, and fits an int. */
  public int index(int context) {
    return checkIndex(unsigned(context));
  }

  /** Reads a signed step from one index to another, and returns the other. */
  public int stepFrom(int context, int index) {
    return checkIndex(index + signed(context));
  }

  /** Reads a count of things that each take at least a bit. */
  public int length(int context) {
    int length = index(context);
    require(length <= limit - next, "a length exceeds the message");
    return length;
  }

  private static int checkIndex(long value) {
    require(value >= 0 && value <= Integer.MAX_VALUE, "an index is out of range");
    return (int) value;
  }

  private long take(int bits) {
    long value = peek() & ~(-1L << bits);
    skip(bits);
    return value;
  }

  private long peek() {
    return (long) BitWriter.WORDS.get(bytes, (int) (next >>> 3)) >>> (next & 7);
  }

  private void skip(int bits) {
    next += bits;
    require(next <= limit, "the message is cut short");
  }
}
