package io.leeway.daemon.input;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/**
 * Cuts bytes, as they arrive, into lines, in fixed memory. Bytes that are not UTF-8 become {@link
 * #DAMAGE}, and so does the end of an overlong line. No label or number with that in it is taken.
 */
final class LineSplitter {
  /** Reads the lines that it expects straight from their bytes, which saves making text of them. */
  interface Shortcut {
    Shortcut NONE = (bytes, start, count) -> start;

    /** Takes any number of whole lines, and returns where the next begins. */
    int takeLines(byte[] bytes, int start, int count);
  }

  /** Half of a surrogate pair, which no valid text has alone. */
  private static final String DAMAGE = String.valueOf(Character.MIN_LOW_SURROGATE);

  /** What the JDK puts for bytes that are not UTF-8, though valid text may have it too. */
  private static final char REPLACEMENT = '\uFFFD';

  /** A whole datagram fits in this. */
  private static final int MAX_LINE_BYTES = 64 << 10;

  private final byte[] line = new byte[MAX_LINE_BYTES];
  private int length;

  void feed(byte[] bytes, int count, Consumer<String> lines) {
    feed(bytes, count, lines, Shortcut.NONE);
  }

  void feed(byte[] bytes, int count, Consumer<String> lines, Shortcut shortcut) {
    int start = 0;
    int at = 0;
    while (at < count) {
      if (bytes[at++] == '\n') {
        keep(bytes, start, at - 1);
        finish(lines);
        at = shortcut.takeLines(bytes, at, count);
        start = at;
      }
    }
    keep(bytes, start, count);
  }

  /** Passes on what has come since the last newline, if anything. */
  void finish(Consumer<String> lines) {
    int finished = length;
    length = 0;
    if (finished > 0) {
      lines.accept(finished == MAX_LINE_BYTES ? decode(finished) + DAMAGE : decode(finished));
    }
  }

  private String decode(int count) {
    String text = new String(line, 0, count, StandardCharsets.UTF_8);
    if (text.indexOf(REPLACEMENT) < 0) {
      return text;
    }
    CharBuffer marked = CharBuffer.allocate(count);
    StandardCharsets.UTF_8
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .replaceWith(DAMAGE)
        .decode(ByteBuffer.wrap(line, 0, count), marked, true);
    return marked.flip().toString();
  }

  private void keep(byte[] bytes, int from, int to) {
    int count = Math.min(to - from, MAX_LINE_BYTES - length);
    System.arraycopy(bytes, from, line, length, count);
    length += count;
  }
}
