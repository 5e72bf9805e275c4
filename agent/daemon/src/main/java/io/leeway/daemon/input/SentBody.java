package io.leeway.daemon.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * A reply's body as it was sent, which can tell whether all of it was read. The JDK's gzip reader
 * looks for a further member only if bytes are available, and takes a failure there for the end.
 */
final class SentBody extends FilterInputStream {
  private long bytes;
  private boolean hasEnded;
  private @Nullable IOException failure;

  SentBody(InputStream sent) {
    super(sent);
  }

  @Override
  public int available() {
    return hasEnded ? 0 : 1;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int count = in.read(into, offset, length);
      hasEnded = count < 0;
      bytes += Math.max(0, count);
      return count;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  /** Throws unless it has been read to its end, and had at least so many bytes. */
  void requireEnd(long statedBytes) throws IOException {
    if (failure != null) {
      throw failure;
    } else if (!hasEnded) {
      throw new IOException("a part of it is not gzipped");
    } else if (bytes < statedBytes) {
      throw new IOException("it was cut short");
    }
  }
}
