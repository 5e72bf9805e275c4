package io.leeway.daemon.input;

import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Cuts bytes, as they arrive, into lines, in fixed memory. An overlong line loses its end. */
final class LineSplitter {
  /** Twice the longest request line that nginx takes by default. */
  private static final int MAX_LINE_BYTES = 16 << 10;

  private final byte[] line = new byte[MAX_LINE_BYTES];
  private int length;

  void feed(byte[] bytes, int count, Consumer<String> lines) {
    int start = 0;
    for (int i = 0; i < count; i++) {
      if (bytes[i] == '\n') {
        keep(bytes, start, i);
        finish(lines);
        start = i + 1;
      }
    }
    keep(bytes, start, count);
  }

  /** Passes on what has come since the last newline, if anything. */
  void finish(Consumer<String> lines) {
    int finished = length;
    length = 0;
    if (finished > 0) {
      lines.accept(new String(line, 0, finished, StandardCharsets.UTF_8));
    }
  }

  private void keep(byte[] bytes, int from, int to) {
    int count = Math.min(to - from, MAX_LINE_BYTES - length);
    System.arraycopy(bytes, from, line, length, count);
    length += count;
  }
}
