package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an agent's expressions were at one instant, with a row of values for each. */
public final class Readings {
  private final Rows values = new Rows(new KeyTable());
  private final WireWriter scratch = new WireWriter();
  private long[] ids = {};
  private int[] tokens = {};
  private @Nullable Unknown[] reasons = {};
  private int size;

  /** Returns why one expression may not have these keys on one server, or null if it may. */
  public static @Nullable Unknown problemWith(List<Key> keys) {
    int length = 0;
    for (Key key : keys) {
      if (!key.isReportable()) {
        return Unknown.KEY_TOO_LARGE;
      }
      length += key.length();
    }
    boolean fits = keys.size() <= ExpressionReading.MAX_KEYS && length <= EncodedReadings.MAX_BYTES;
    return fits ? null : Unknown.TOO_MANY_KEYS;
  }

  /** Empties them, to be filled with the numbers of this table. */
  public void clear(KeyTable keys) {
    values.clear(keys);
    size = 0;
  }

  /** Returns the rows, to which an expression's cells are added before it is closed. */
  public Rows values() {
    return values;
  }

  /**
   * Gives an expression the cells that have been added, or drops them if it is unknown.
   *
   * @param token the number of the token that it is charged to
   */
  public void close(long id, int token, @Nullable Unknown reason) {
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, 2 * size + 1);
      tokens = Arrays.copyOf(tokens, ids.length);
      reasons = Arrays.copyOf(reasons, ids.length);
    }
    if (reason != null) {
      values.discard();
    }
    ids[size] = id;
    tokens[size] = token;
    reasons[size] = reason;
    values.close(size++);
  }

  int size() {
    return size;
  }

  long[] ids() {
    return Arrays.copyOf(ids, size);
  }

  boolean hasIds(long[] others) {
    return Arrays.equals(ids, 0, size, others, 0, others.length);
  }

  int token(int row) {
    return tokens[row];
  }

  /** Returns why a row has no values, or null if it is known. */
  public @Nullable Unknown reason(int row) {
    return reasons[row];
  }

  /** Returns an empty buffer in which to encode them. */
  WireWriter scratch() {
    scratch.clear();
    return scratch;
  }
}
