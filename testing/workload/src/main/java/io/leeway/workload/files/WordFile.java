package io.leeway.workload.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;

/**
 * A memory-mapped file of little-endian 32-bit words. It is mapped in pieces, because Java maps at
 * most 2 GB at once. Threads may share it as long as they write different words.
 */
public final class WordFile {
  private static final int PIECE_BITS = 28;
  private static final long PIECE_WORDS = 1L << PIECE_BITS;

  private final IntBuffer[] pieces;

  private WordFile(FileChannel channel, MapMode mode, long words) throws IOException {
    pieces = new IntBuffer[(int) ((words + PIECE_WORDS - 1) / PIECE_WORDS)];
    for (int i = 0; i < pieces.length; i++) {
      long first = i * PIECE_WORDS;
      long length = Math.min(PIECE_WORDS, words - first);
      pieces[i] =
          channel
              .map(mode, first * Integer.BYTES, length * Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asIntBuffer();
    }
  }

  /** Opens for reading a file that must hold exactly this many words. */
  public static WordFile open(Path path, long words) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      if (channel.size() != words * Integer.BYTES) {
        throw new IOException(
            "%s has %d bytes where the workload calls for %d"
                .formatted(path, channel.size(), words * Integer.BYTES));
      }
      return new WordFile(channel, MapMode.READ_ONLY, words);
    }
  }

  /** Replaces the file with one of this many zeros. */
  public static WordFile create(Path path, long words) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      return new WordFile(channel, MapMode.READ_WRITE, words);
    }
  }

  public int get(long index) {
    return pieces[(int) (index >>> PIECE_BITS)].get((int) (index & (PIECE_WORDS - 1)));
  }

  public void set(long index, int word) {
    pieces[(int) (index >>> PIECE_BITS)].put((int) (index & (PIECE_WORDS - 1)), word);
  }
}
