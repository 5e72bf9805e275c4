package io.leeway.protocol.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A part of a message that is decoded later, or by another process. Immutable. */
public final class Bytes {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private final byte[] bytes;

  private Bytes(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes over the array. */
  public static Bytes of(byte[] bytes) {
    return bytes.length == 0 ? EMPTY : new Bytes(bytes);
  }

  /** Returns the bytes of some parts, one after another. */
  public static ByteBuffer join(List<Bytes> parts) {
    int length = 0;
    for (Bytes part : parts) {
      length += part.length();
    }
    ByteBuffer joined = ByteBuffer.allocate(length);
    parts.forEach(part -> joined.put(part.bytes));
    return joined.flip();
  }

  public int length() {
    return bytes.length;
  }

  public byte[] toArray() {
    return bytes.clone();
  }

  /** As {@link WireReader#decode}. */
  public <T> T decode(Function<WireReader, T> read) {
    return WireReader.decode(ByteBuffer.wrap(bytes), read);
  }

  /** The same, with a limit on the elements of all its lists. */
  public <T> T decode(int maxElements, Function<WireReader, T> read) {
    return WireReader.decode(ByteBuffer.wrap(bytes), maxElements, read);
  }

  /** Decodes the bytes from an offset on. */
  public <T> T decodeFrom(int offset, Function<WireReader, T> read) {
    return WireReader.decode(ByteBuffer.wrap(bytes, offset, bytes.length - offset), read);
  }

  public boolean startsWith(byte[] prefix) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length);
  }

  public void write(WireWriter out) {
    out.bytes(bytes);
  }

  public static Bytes read(WireReader in) {
    return of(in.bytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return bytes.length + " bytes";
  }
}
