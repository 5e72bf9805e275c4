package io.leeway.server.http.request;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Enumeration;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A body that grows with the catalog, kept compressed until it is read. Its JSON repeats what the
 * catalog keeps once, such as labels, and so could be far larger than the heap has room for.
 */
public final class PackedBody extends OutputStream {
  private static final int PIECE_BYTES = 64 << 10;

  private final Deque<byte[]> pieces = new ArrayDeque<>();
  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
  private final DeflaterOutputStream packer =
      new DeflaterOutputStream(new Shelving(), deflater, PIECE_BYTES);
  private long plainBytes;
  private long packedBytes;

  /** Returns a value's JSON. */
  public static PackedBody of(Object value) throws IOException {
    PackedBody body = new PackedBody();
    Json.write(value, body);
    return body;
  }

  @Override
  public void write(int octet) {
    write(new byte[] {(byte) octet}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    try {
      packer.write(bytes, from, length);
    } catch (IOException e) {
      throw new UncheckedIOException("memory cannot fail to be written", e);
    }
    plainBytes += length;
  }

  /** Returns a checksum of what has been written. Call it before {@link #open}. */
  public int checksum() {
    return deflater.getAdler();
  }

  long plainBytes() {
    return plainBytes;
  }

  long packedBytes() {
    return packedBytes;
  }

  /** Ends the writing. The body can be read only once, since its memory is freed meanwhile. */
  public InputStream open() throws IOException {
    packer.finish();
    deflater.end();
    return new InflaterInputStream(
        new SequenceInputStream(
            new Enumeration<InputStream>() {
              @Override
              public boolean hasMoreElements() {
                return !pieces.isEmpty();
              }

              @Override
              public InputStream nextElement() {
                return new ByteArrayInputStream(pieces.remove());
              }
            }));
  }

  private final class Shelving extends OutputStream {
    @Override
    public void write(int octet) {
      write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      pieces.add(Arrays.copyOfRange(bytes, from, from + length));
      packedBytes += length;
    }
  }
}
