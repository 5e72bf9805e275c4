package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the numbers of keys by the bytes that spell them. A zone's agents mostly have the same
 * keys, so when a new session numbers all their dictionaries, each key is decoded about once. It
 * remembers one key for each of a few hashes, and only for the last table that it was asked about.
 */
public final class Spellings {
  /** Longer keys are seldom shared, and would take too much room. */
  private static final int MOST_BYTES = 64;

  private final byte[] spellings;
  private final byte[] lengths;
  private final int[] numbers;
  private @Nullable KeyTable table;

  /** Remembers up to so many keys, which must be a power of two. */
  public Spellings(int room) {
    spellings = new byte[MOST_BYTES * room];
    lengths = new byte[room];
    numbers = new int[room];
  }

  /** Returns the number of the key that some bytes spell, and adds it to the table if it is new. */
  int numberOf(byte[] bytes, int start, int end, KeyTable keys) {
    int length = end - start;
    if (length > MOST_BYTES) {
      return keys.numberOf(decode(bytes, start, end));
    } else if (table != keys) {
      table = keys;
      Arrays.fill(lengths, (byte) 0);
    }
    int hash = 0;
    for (int at = start; at < end; at++) {
      hash = 31 * hash + bytes[at];
    }
    int place = (hash ^ hash >>> Short.SIZE) & (numbers.length - 1);
    int own = MOST_BYTES * place;
    if (!Arrays.equals(spellings, own, own + lengths[place], bytes, start, end)) {
      numbers[place] = keys.numberOf(decode(bytes, start, end));
      lengths[place] = (byte) length;
      System.arraycopy(bytes, start, spellings, own, length);
    }
    return numbers[place];
  }

  static Key decode(byte[] bytes, int start, int end) {
    return WireReader.decode(ByteBuffer.wrap(bytes, start, end - start), Key::read);
  }
}
