package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary's keys, kept as they were sent. Decoded they take ten times more, so each is decoded
 * only to find its number in a table that all of a zone's dictionaries share.
 */
final class SpeltKeys {
  private byte[] bytes = {};

  /** Where each key begins, and then where the last one ends. */
  private int[] starts = {0};

  /** A table is not kept alive by the dictionary of an agent that has fallen silent. */
  private WeakReference<KeyTable> numberedIn = new WeakReference<>(null);

  /* By name: the key's number in that table or -1, and the last test that it passed. */
  private int[] numbers = {};
  private @Nullable Object[] passed = {};

  private int longest;
  private int footprint;

  int size() {
    return numbers.length;
  }

  int preload() {
    return numbers.length + passed.length + (numberedIn.refersTo(null) ? 0 : 1);
  }

  int footprint() {
    return footprint;
  }

  void addAll(List<Key> keys) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(bytes);
    int next = starts.length;
    starts = Arrays.copyOf(starts, next + keys.size());
    for (Key key : keys) {
      longest = Math.max(longest, key.length());
      WireWriter out = new WireWriter();
      key.write(out);
      all.writeBytes(out.toBytes());
      starts[next++] = all.size();
    }
    bytes = all.toByteArray();
    numbers = Arrays.copyOf(numbers, starts.length - 1);
    Arrays.fill(numbers, passed.length, size(), -1);
    passed = Arrays.copyOf(passed, size());
    footprint = bytes.length + Integer.BYTES * (starts.length + numbers.length + passed.length);
  }

  /** Turns to a table, whose numbers it then remembers. */
  void numberIn(KeyTable table) {
    if (!numberedIn.refersTo(table)) {
      numberedIn = new WeakReference<>(table);
      Arrays.fill(numbers, -1);
      Arrays.fill(passed, null);
    }
  }

  /** Returns the number in a table of the key that has a name here, or -1 if none has. */
  int numberOf(int name, KeyTable table) {
    if (name >= numbers.length) {
      return -1;
    }
    return numberedIn.refersTo(table) ? remembered(name, table) : table.numberOf(decode(name));
  }

  /** Does the same for a name that it has, and the table that it last turned to. */
  int remembered(int name, KeyTable table) {
    if (numbers[name] < 0) {
      numbers[name] = table.numberOf(decode(name));
    }
    return numbers[name];
  }

  /**
   * Gives the cells from one on their keys' numbers in place of their names, for as long as the
   * keys have passed a test, and no other since. It returns the first cell that it has left.
   */
  int numberPassed(Rows rows, int first, Object test) {
    int cell = first;
    for (int end = rows.nextCell(); cell < end && passed[rows.key(cell)] == test; cell++) {
      rows.setKey(cell, numbers[rows.key(cell)]);
    }
    return cell;
  }

  /**
   * Returns the number of a name's key if the last test that it passed is this one, and else -1.
   */
  int numberIfPassed(int name, Object test) {
    return passed[name] == test ? numbers[name] : -1;
  }

  /**
   * Gives cells of {@link PlainRows} the numbers of a run of such names, if all of them are such.
   */
  boolean numberIfPassed(int first, int length, Object test, int[] cells, int start) {
    int[] known = numbers;
    @Nullable Object[] tests = passed;
    if (length > known.length - first) {
      return false;
    }
    for (int name = first, at = start; name < first + length; name++) {
      if (tests[name] != test) {
        return false;
      }
      cells[at] = known[name];
      at += PlainRows.INTS_PER_CELL;
    }
    return true;
  }

  /** Returns a number that no key's {@linkplain Key#length length} is above. */
  int longest() {
    return longest;
  }

  void notePassed(int name, Object test) {
    passed[name] = test;
  }

  private Key decode(int number) {
    int length = starts[number + 1] - starts[number];
    return WireReader.decode(ByteBuffer.wrap(bytes, starts[number], length), Key::read);
  }
}
