package io.leeway.protocol.wire;

import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. The input may be hostile. No length may exceed the bytes
 * that remain, so a message cannot make its reader allocate much more than its own size.
 */
public final class WireReader {
  /** The JDK decodes a byte that is not UTF-8 to this character. */
  private static final int REPLACEMENT = 0xFFFD;

  private static final byte[] NO_TEXT = {};

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle FLOATS =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.BIG_ENDIAN);

  /* A buffer's own checks would take as long as the decoding, so its array is read directly. */
  private final byte[] bytes;
  private final int origin;
  private final int limit;
  private int next;

  private int elementsLeft;
  private final List<Object> sharedItems = new ArrayList<>();
  private byte[] lastFrontCoded = NO_TEXT;
  private int lastLength;
  private @Nullable Object helper;

  private WireReader(ByteBuffer given, int maxElements) {
    ByteBuffer buffer =
        given.hasArray() ? given : ByteBuffer.allocate(given.remaining()).put(given).flip();
    this.bytes = buffer.array();
    this.origin = buffer.arrayOffset();
    this.limit = origin + buffer.limit();
    this.next = origin + buffer.position();
    this.elementsLeft = maxElements;
  }

  /**
   * Reads one whole message.
   *
   * @throws MalformedMessageException if it is cut short, has bytes left over, or holds a value
   *     that its type refuses
   */
  public static <T> T decode(ByteBuffer bytes, Function<WireReader, T> read) {
    return decode(bytes, Integer.MAX_VALUE, read);
  }

  /**
   * The same, for a large message from a sender that is not trusted. An element can take one byte
   * on the wire and fifty in memory.
   *
   * @param maxElements in all its lists and maps together
   */
  public static <T> T decode(ByteBuffer bytes, int maxElements, Function<WireReader, T> read) {
    try {
      WireReader in = new WireReader(bytes, maxElements);
      T message = read.apply(in);
      require(!in.hasRemaining(), "bytes are left over");
      bytes.position(bytes.limit());
      return message;
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a reader of bytes that this process wrote, for a caller that reads them bit by bit. */
  public static WireReader ofTrusted(byte[] bytes) {
    return new WireReader(ByteBuffer.wrap(bytes), Integer.MAX_VALUE);
  }

  public static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedMessageException(problem);
    }
  }

  /** Reads the version of the following bytes, and refuses one that is outside a range. */
  public int requireVersion(int oldest, int newest) {
    int version = octet();
    if (version < oldest || version > newest) {
      throw new MalformedMessageException(
          "it is in protocol version %d, and this build of Leeway speaks version %d; upgrade %s"
              .formatted(
                  version,
                  newest,
                  version < oldest ? "the process that wrote it" : "this process"));
    }
    return version;
  }

  public int octet() {
    return bytes[take(1)] & 0xFF;
  }

  /** Reads three octets as one number, the lowest first, or only the first if that is zero. */
  public int threeOctetsOrZero() {
    int octets = limit - next < Long.BYTES ? lastOctets() : (int) (long) WORDS.get(bytes, next);
    boolean isZero = (octets & 0xFF) == 0;
    take(isZero ? 1 : 3);
    return isZero ? 0 : octets & 0xFFFFFF;
  }

  private int lastOctets() {
    int octets = 0;
    for (int at = Math.min(limit, next + 3) - 1; at >= next; at--) {
      octets = octets << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return octets;
  }

  public boolean flag() {
    return octet() != 0;
  }

  public <E extends Enum<E>> E choice(E[] choices) {
    int ordinal = octet();
    require(ordinal < choices.length, "an unknown choice");
    return choices[ordinal];
  }

  /** Reads an index into a table that came earlier in the message. */
  public <T> T oneOf(List<T> table) {
    int index = index();
    require(index < table.size(), "an index is beyond its table");
    return table.get(index);
  }

  public long unsigned() {
    long value = raw();
    require(value >= 0, "a number is too large");
    return value;
  }

  /** An unsigned number that fits an int. */
  public int index() {
    long value = unsigned();
    require(value <= Integer.MAX_VALUE, "an index is too large");
    return (int) value;
  }

  public long signed() {
    long zigzag = raw();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public long fixed64() {
    return Long.reverseBytes((long) WORDS.get(bytes, take(Long.BYTES)));
  }

  public double float64() {
    return Double.longBitsToDouble(fixed64());
  }

  public float float32() {
    return (float) FLOATS.get(bytes, take(Float.BYTES));
  }

  /** The length of something whose every element takes at least a byte. */
  public int length() {
    int length = lengthInBytes();
    countElements(length);
    return length;
  }

  /** Counts elements that take no bytes of their own towards the message's limit. */
  public void countElements(int count) {
    elementsLeft -= count;
    require(elementsLeft >= 0, "a message has too many elements");
  }

  /** Reads what {@link WireWriter#shared} wrote. */
  public <T> T shared(Class<T> kind, Function<WireReader, T> read) {
    int number = index();
    if (number == 0) {
      T item = read.apply(this);
      sharedItems.add(item);
      return item;
    }
    require(
        number <= sharedItems.size() && kind.isInstance(sharedItems.get(number - 1)),
        "a reference to nothing of its kind");
    return kind.cast(sharedItems.get(number - 1));
  }

  /**
   * Returns an object that serves for the rest of the message, unless another kind is asked for.
   */
  public <T> T helper(Class<T> kind, Supplier<T> create) {
    if (!kind.isInstance(helper)) {
      helper = create.get();
    }
    return kind.cast(helper);
  }

  public byte[] bytes() {
    return bytes(0);
  }

  /** Reads bytes, and adds so many zeros to them. */
  byte[] bytes(int zeros) {
    int length = lengthInBytes();
    byte[] read = new byte[length + zeros];
    System.arraycopy(bytes, take(length), read, 0, length);
    return read;
  }

  /** Returns the offset of the next byte. */
  public int position() {
    return next - origin;
  }

  /** Goes on reading from an offset that {@link #position} has given. */
  public void moveTo(int position) {
    next = origin + position;
  }

  /** Skips the next bytes if they are those between two earlier offsets, and returns whether so. */
  public boolean skipRepetition(int from, int until) {
    int after = next + until - from;
    boolean repeats =
        after <= limit && Arrays.equals(bytes, origin + from, origin + until, bytes, next, after);
    next = repeats ? after : next;
    return repeats;
  }

  public boolean hasRemaining() {
    return next < limit;
  }

  public void skipRest() {
    next = limit;
  }

  /** Refuses bytes that are not UTF-8, since different ones would decode to the same text. */
  public String text() {
    byte[] encoded = bytes();
    return textOf(encoded, encoded.length);
  }

  /** Reads what {@link WireWriter#frontCoded} wrote. */
  public String frontCoded() {
    int prefix = index();
    require(prefix <= Math.min(WireWriter.LONGEST_PREFIX, lastLength), "a prefix is too long");
    lastLength = prefix + lengthInBytes();
    if (lastLength > lastFrontCoded.length) {
      lastFrontCoded = Arrays.copyOf(lastFrontCoded, lastLength);
    }
    System.arraycopy(bytes, take(lastLength - prefix), lastFrontCoded, prefix, lastLength - prefix);
    return textOf(lastFrontCoded, lastLength);
  }

  private static String textOf(byte[] encoded, int length) {
    String text = new String(encoded, 0, length, StandardCharsets.UTF_8);
    require(
        text.indexOf(REPLACEMENT) < 0
            || Arrays.equals(Arrays.copyOf(encoded, length), text.getBytes(StandardCharsets.UTF_8)),
        "a text is not UTF-8");
    return text;
  }

  public BitSet bits() {
    return BitSet.valueOf(bytes());
  }

  public TimeInterval bracket() {
    long earliestUs = signed();
    long latestUs = earliestUs + unsigned();
    require(earliestUs <= latestUs, "a time overflows");
    return new TimeInterval(earliestUs, latestUs);
  }

  public Range range() {
    Range range = new Range(float64(), float64());
    require(range.lo() <= range.hi(), "a range is inverted");
    return range;
  }

  public SortedMap<String, String> labels() {
    SortedMap<String, String> labels = new TreeMap<>();
    for (int left = length(); left > 0; left--) {
      labels.put(text(), text());
    }
    return labels;
  }

  public <T> List<T> list(Function<WireReader, T> read) {
    return list(Integer.MAX_VALUE, read);
  }

  /** Refuses a list of more than so many items before it reads any, since each takes time. */
  public <T> List<T> list(int most, Function<WireReader, T> read) {
    int length = length();
    require(length <= most, "a list is too long");
    List<T> items = new ArrayList<>(length);
    for (int i = 0; i < length; i++) {
      items.add(read.apply(this));
    }
    return items;
  }

  public List<String> texts() {
    return list(WireReader::text);
  }

  public <T> @Nullable T optional(Function<WireReader, T> read) {
    return flag() ? read.apply(this) : null;
  }

  /** Passes over so many bytes, and returns where they are in the array. */
  private int take(int count) {
    require(count <= limit - next, "the message is cut short");
    next += count;
    return next - count;
  }

  private int lengthInBytes() {
    int length = index();
    require(length <= limit - next, "a length exceeds the message");
    return length;
  }

  /**
   * Reads a number of up to eight bytes without a branch on its length, which is hard to predict.
   */
  private long raw() {
    long word = limit - next < Long.BYTES ? -1 : (long) WORDS.get(bytes, next);
    long lastBytes = ~word & 0x8080808080808080L;
    if (lastBytes == 0) {
      return rawByteByByte();
    }
    next += (Long.numberOfTrailingZeros(lastBytes) + 1) >>> 3;
    long value = word & (lastBytes ^ (lastBytes - 1));
    value = (value & 0x007F007F007F007FL) | (value & 0x7F007F007F007F00L) >>> 1;
    value = (value & 0x00003FFF00003FFFL) | (value & 0x3FFF00003FFF0000L) >>> 2;
    return (value & 0x000000000FFFFFFFL) | (value & 0x0FFFFFFF00000000L) >>> 4;
  }

  private long rawByteByByte() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int octet = octet();
      value |= (long) (octet & 0x7F) << shift;
      if (octet < 0x80) {
        return value;
      }
    }
    throw new MalformedMessageException("a number does not end");
  }
}
