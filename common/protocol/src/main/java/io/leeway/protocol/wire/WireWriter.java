package io.leeway.protocol.wire;

import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the primitives of Leeway's binary formats. Integers are LEB128, zigzagged if signed;
 * floating point is big-endian IEEE 754; text, bytes and lists start with their length.
 */
public final class WireWriter {
  /**
   * A front-coded text takes at most so many bytes from the one before, so a short message stays
   * small in memory.
   */
  static final int LONGEST_PREFIX = 24;

  private static final int SPARE_BYTES = 128;
  private static final int LONGEST_NUMBER = 10;
  private static final byte[] NO_TEXT = {};
  private static final VarHandle LITTLE_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int PIECE_BYTES = 256 << 10;

  /** Takes what has been written before {@link #bytes}, if the message is written in pieces. */
  private @Nullable Consumer<byte[]> pieces;

  private byte[] bytes;
  private int size;
  private @Nullable Map<Object, Integer> sharedNumbers;
  private byte[] lastFrontCoded = NO_TEXT;

  public WireWriter() {
    this(0);
  }

  /** Starts with room for a little more than so many bytes. */
  public WireWriter(int expectedBytes) {
    bytes = new byte[expectedBytes + SPARE_BYTES];
  }

  /**
   * Encodes a message that may take much of the heap. One array that doubles would need three times
   * the message's size, and more to be cut to length.
   */
  public static List<byte[]> inPieces(Consumer<WireWriter> message) {
    List<byte[]> all = new ArrayList<>();
    inPieces(message, all::add);
    return all;
  }

  /** Does the same, and hands over each piece as soon as it is full. */
  public static void inPieces(Consumer<WireWriter> message, Consumer<byte[]> sink) {
    WireWriter out = new WireWriter();
    out.pieces = sink;
    message.accept(out);
    sink.accept(out.toBytes());
  }

  /** Writes pieces as {@link #bytes(byte[])} would write them joined, and empties their list. */
  public WireWriter bytesOf(List<byte[]> some) {
    unsigned(some.stream().mapToLong(piece -> piece.length).sum());
    some.replaceAll(
        piece -> {
          makeRoom(piece.length);
          System.arraycopy(piece, 0, bytes, size, piece.length);
          size += piece.length;
          return NO_TEXT;
        });
    return this;
  }

  public WireWriter octet(int value) {
    makeRoom(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public WireWriter flag(boolean value) {
    return octet(value ? 1 : 0);
  }

  public WireWriter choice(Enum<?> value) {
    return octet(value.ordinal());
  }

  public WireWriter unsigned(long value) {
    makeRoom(LONGEST_NUMBER);
    if (value >>> 7 * Long.BYTES != 0) {
      return unsignedByteByByte(value);
    }
    // Numbers' lengths are as good as random, so this spreads their bits without a branch.
    long spread = (value & 0xFFF_FFFFL) | (value & 0xFF_FFFF_F000_0000L) << 4;
    spread = (spread & 0x0000_3FFF_0000_3FFFL) | (spread & 0x0FFF_C000_0FFF_C000L) << 2;
    spread = (spread & 0x007F_007F_007F_007FL) | (spread & 0x3F80_3F80_3F80_3F80L) << 1;
    int continued = (Long.SIZE - 1 - Long.numberOfLeadingZeros(spread | 1)) >>> 3;
    LITTLE_ENDIAN.set(bytes, size, spread | (0x8080_8080_8080_8080L & ~(-1L << 8 * continued)));
    size += continued + 1;
    return this;
  }

  private WireWriter unsignedByteByByte(long value) {
    byte[] into = bytes;
    int at = size;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      into[at++] = (byte) (rest | 0x80);
    }
    into[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  public WireWriter signed(long value) {
    return unsigned((value << 1) ^ (value >> 63));
  }

  public WireWriter fixed64(long value) {
    return fixed(value, Long.BYTES);
  }

  public WireWriter float64(double value) {
    return fixed64(Double.doubleToLongBits(value));
  }

  public WireWriter float32(float value) {
    return fixed(Float.floatToIntBits(value), Float.BYTES);
  }

  public WireWriter bytes(byte[] value) {
    return bytes(value, value.length);
  }

  /** Writes the first bytes of an array. */
  WireWriter bytes(byte[] value, int length) {
    unsigned(length);
    makeRoom(length);
    System.arraycopy(value, 0, bytes, size, length);
    size += length;
    return this;
  }

  /** Whether the text has no unpaired surrogate, which {@link #text} would write as "?". */
  public static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        return false;
      }
    }
    return true;
  }

  public WireWriter text(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns how many bytes {@link #unsigned} takes. */
  public static int sizeOfUnsigned(long value) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7 + 1;
  }

  /**
   * Writes how many bytes a text begins with in common with the last one so written, and then the
   * rest of it.
   */
  public WireWriter frontCoded(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    int mismatch = Arrays.mismatch(lastFrontCoded, encoded);
    int prefix = Math.min(LONGEST_PREFIX, mismatch < 0 ? encoded.length : mismatch);
    lastFrontCoded = encoded;
    return unsigned(prefix).bytes(Arrays.copyOfRange(encoded, prefix, encoded.length));
  }

  public WireWriter bits(BitSet value) {
    return bytes(value.toByteArray());
  }

  public WireWriter bracket(TimeInterval value) {
    return signed(value.earliestUs()).unsigned(value.widthUs());
  }

  public WireWriter range(Range value) {
    return float64(value.lo()).float64(value.hi());
  }

  public WireWriter labels(SortedMap<String, String> labels) {
    unsigned(labels.size());
    labels.forEach((name, value) -> text(name).text(value));
    return this;
  }

  public <T> WireWriter list(Collection<T> items, BiConsumer<T, WireWriter> write) {
    unsigned(items.size());
    for (T item : items) {
      write.accept(item, this);
    }
    return this;
  }

  public WireWriter texts(Collection<String> items) {
    return list(items, (item, out) -> out.text(item));
  }

  public <T> WireWriter optional(@Nullable T item, BiConsumer<T, WireWriter> write) {
    flag(item != null);
    if (item != null) {
      write.accept(item, this);
    }
    return this;
  }

  /** Writes 0 and the item the first time, and after that only its number in this message. */
  public <T> WireWriter shared(T item, BiConsumer<T, WireWriter> write) {
    if (sharedNumbers == null) {
      sharedNumbers = new HashMap<>();
    }
    Map<Object, Integer> numbers = sharedNumbers;
    int number = numbers.getOrDefault(item, 0);
    unsigned(number);
    if (number == 0) {
      write.accept(item, this);
      numbers.put(item, numbers.size() + 1);
    }
    return this;
  }

  /**
   * Adds all that another has written, which must have {@link #shared} and {@linkplain #frontCoded
   * front-coded} nothing.
   */
  public WireWriter append(WireWriter other) {
    makeRoom(other.size);
    System.arraycopy(other.bytes, 0, bytes, size, other.size);
    size += other.size;
    return this;
  }

  /** Starts a new message in the same memory. */
  public WireWriter clear() {
    size = 0;
    sharedNumbers = null;
    lastFrontCoded = NO_TEXT;
    return this;
  }

  /** Returns how many bytes have been written. */
  public int size() {
    return size;
  }

  /** Returns the byte that was written last. It means nothing if none has been. */
  public int lastOctet() {
    return bytes[Math.max(0, size - 1)] & 0xFF;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void makeRoom(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  private void grow(int more) {
    if (pieces != null && size >= PIECE_BYTES) {
      pieces.accept(toBytes());
      size = 0;
    }
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more + SPARE_BYTES));
    }
  }

  private WireWriter fixed(long value, int length) {
    for (int shift = 8 * (length - 1); shift >= 0; shift -= 8) {
      octet((int) (value >>> shift));
    }
    return this;
  }
}
