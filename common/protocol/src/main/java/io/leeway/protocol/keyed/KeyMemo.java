package io.leeway.protocol.keyed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the numbers that some key objects have in one table. Many rules and listings name the
 * same few objects, and the table may hold other objects that are equal, with which it would
 * compare them label by label each time.
 */
public final class KeyMemo {
  private static final int PLACES = 1 << 10;

  private @Nullable KeyTable table;
  private @Nullable Key[] keys = {};
  private int[] numbers = {};

  /** Returns what the table's own {@link KeyTable#numberOf(Key)} would. */
  @SuppressWarnings("ReferenceEquality") // An equal key is only looked up.
  public int numberOf(KeyTable in, Key key) {
    if (in != table) {
      turnTo(in);
    }
    int place = key.scatter() & (PLACES - 1);
    if (keys[place] != key) {
      numbers[place] = in.numberOf(key);
      keys[place] = key;
    }
    return numbers[place];
  }

  /** A table only grows, so a number is stale only in another table. */
  private void turnTo(KeyTable next) {
    table = next;
    if (keys.length == 0) {
      keys = new Key[PLACES];
      numbers = new int[PLACES];
    }
    Arrays.fill(keys, null);
  }
}
