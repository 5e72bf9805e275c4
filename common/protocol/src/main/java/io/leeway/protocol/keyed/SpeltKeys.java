package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireWriter;
import java.lang.ref.WeakReference;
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

  private int size;
  private int longest;
  private int footprint;

  int size() {
    return size;
  }

  int preload() {
    return numbers.length + passed.length + (numberedIn.refersTo(null) ? 0 : 1);
  }

  int footprint() {
    return footprint;
  }

  /** Most reports that have new keys have only a few, so the arrays keep some room to spare. */
  void addAll(List<Key> keys) {
    if (size + keys.size() > numbers.length) {
      numbers = Arrays.copyOf(numbers, roomFor(size, keys.size()));
      passed = Arrays.copyOf(passed, numbers.length);
      starts = Arrays.copyOf(starts, numbers.length + 1);
    }
    int used = starts[size];
    WireWriter out = new WireWriter();
    for (Key key : keys) {
      longest = Math.max(longest, key.length());
      key.write(out);
      numbers[size++] = -1;
      starts[size] = used + out.size();
    }
    if (starts[size] > bytes.length) {
      bytes = Arrays.copyOf(bytes, roomFor(used, out.size()));
    }
    System.arraycopy(out.toBytes(), 0, bytes, used, out.size());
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
    if (name >= size) {
      return -1;
    }
    return numberedIn.refersTo(table)
        ? remembered(name, table, null)
        : table.numberOf(decode(name));
  }

  /** Does the same for a name that it has, and the table that it last turned to. */
  int remembered(int name, KeyTable table, @Nullable Spellings spellings) {
    if (numbers[name] < 0) {
      numbers[name] =
          spellings == null
              ? table.numberOf(decode(name))
              : spellings.numberOf(bytes, starts[name], starts[name + 1], table);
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
    if (length > size - first) {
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

  private static int roomFor(int used, int more) {
    return used + Math.max(more, used / 8);
  }

  private Key decode(int number) {
    return Spellings.decode(bytes, starts[number], starts[number + 1]);
  }
}
