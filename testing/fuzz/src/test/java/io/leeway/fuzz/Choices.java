package io.leeway.fuzz;

import java.util.List;

/** A fuzzer's input, read as a series of decisions. Past its end, each is the first on offer. */
final class Choices {
  private final byte[] bytes;
  private int position;

  Choices(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The limit is at most 256, or the higher choices are never made. */
  int below(int limit) {
    return position < bytes.length ? (bytes[position++] & 0xFF) % limit : 0;
  }

  <T> T oneOf(List<T> options) {
    return options.get(below(options.size()));
  }
}
