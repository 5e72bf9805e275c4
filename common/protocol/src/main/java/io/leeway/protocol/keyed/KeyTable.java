package io.leeway.protocol.keyed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys, so that values can be held in arrays. A table only grows, so a number never changes
 * its meaning. Its owner retires the numbers by starting a new table, and whatever still refers to
 * the old one keeps it.
 */
public final class KeyTable {
  /** The number of {@link Key#NONE} in every table. */
  public static final int NONE = 0;

  private Key[] keys = {Key.NONE};

  /** By number, the number that the key had in the last table into which it was translated. */
  private int[] hints = {NONE};

  /** By number, each key's length, so that weighing a row need not fetch its keys. */
  private int[] lengths = {0};

  /** By number, twice how many values each key has, plus one if it has edges. */
  private int[] shapes = {0};

  /** By number, each key's number in {@link #translatedInto}, or zero if that is not yet known. */
  private int[] translations = {};

  private @Nullable KeyTable translatedInto;

  /** By number, each key's hash code, so that a checksum need not fetch it. */
  private int[] hashes = {Key.NONE.hashCode()};

  /** An open hash table of the numbers, in which {@link #NONE} marks a free slot. */
  private int[] slots = new int[2];

  private int size = 1;
  private boolean isFrozen;
  private long footprint;
  private int largestFootprint;
  private int greatestLength;

  /** Any number of threads may use a frozen table. It throws where it would add a key. */
  public void setFrozen(boolean frozen) {
    isFrozen = frozen;
  }

  public int size() {
    return size;
  }

  public Key key(int number) {
    return keys[number];
  }

  /** Returns about how many bytes of memory its keys take. */
  public long footprint() {
    return footprint;
  }

  /** Returns the greatest {@linkplain Key#footprint footprint} that any of its keys has. */
  public int largestFootprint() {
    return largestFootprint;
  }

  /** Returns the greatest {@linkplain Key#length length} that any of its keys has. */
  public int greatestLength() {
    return greatestLength;
  }

  /** Returns a key's {@linkplain Key#length length}, without fetching the key. */
  public int lengthOf(int number) {
    return lengths[number];
  }

  /** {@linkplain Rows#preload() Preloads} what translating and weighing its keys will read. */
  public int preload() {
    int read = 0;
    for (int number = 0; number < size; number += 16) {
      read += hints[number] + lengths[number] + (keys[number] == null ? 0 : 1);
    }
    return read;
  }

  /**
   * Returns whether some keys have so many values, and edges only if they may. Their numbers are
   * every so many elements of an array.
   */
  boolean areOfSize(
      int[] numbers, int start, int end, int stride, int values, boolean mayHaveEdges) {
    int differences = 0;
    for (int place = start; place < end; place += stride) {
      differences |= shapes[numbers[place]] ^ (2 * values);
    }
    return differences <= (mayHaveEdges ? 1 : 0);
  }

  /**
   * Returns, by number, the numbers that keys are known to have in another table, and zero for the
   * others. The caller fills those in.
   */
  int[] translationsInto(KeyTable other) {
    if (translatedInto != other) {
      translatedInto = other;
      translations = new int[keys.length];
    } else if (translations.length < size) {
      translations = Arrays.copyOf(translations, keys.length);
    }
    return translations;
  }

  /** Returns a key's hash code. Unlike its scatter, that is the same in every process. */
  int hashOf(int number) {
    return hashes[number];
  }

  /** Returns a key's number, or -1 if it has none. */
  public int find(Key key) {
    for (int slot = slotOf(key.scatter()); slots[slot] != NONE; slot = slotOf(slot + 1)) {
      Key known = keys[slots[slot]];
      if (known.scatter() == key.scatter() && known.equals(key)) {
        return slots[slot];
      }
    }
    return key.equals(Key.NONE) ? NONE : -1;
  }

  /** Returns the number here of another table's key, or -1 if it has none. */
  @SuppressWarnings("ReferenceEquality") // One object in both tables proves the hint right.
  public int find(KeyTable other, int number) {
    if (other == this || number == NONE) {
      return number;
    }
    int hint = other.hints[number];
    return hint < size && keys[hint] == other.keys[number] ? hint : findAndHint(other, number);
  }

  /** Returns a key's number, and adds the key if it is new. */
  public int numberOf(Key key) {
    int number = find(key);
    return number < 0 ? add(key) : number;
  }

  /** Returns the number here of another table's key, and adds the key if it is new. */
  public int numberOf(KeyTable other, int number) {
    int found = find(other, number);
    if (found < 0) {
      found = add(other.keys[number]);
      hint(other, number, found);
    }
    return found;
  }

  /**
   * Returns the number of one of its keys in another table, which gains the key if it is new. That
   * takes one read for as long as the other table stays the same.
   */
  public int numberIn(KeyTable other, int number) {
    int[] known = translationsInto(other);
    if (known[number] == NONE && number != NONE) {
      known[number] = other.numberOf(this, number);
    }
    return known[number];
  }

  /** Returns the number of a key {@linkplain Key#withEdges with some edges}. It keeps no array. */
  public int withEdges(int base, double[] edges) {
    Key labels = keys[base];
    int scatter = Key.scatterWithEdges(labels.scatter(), edges);
    for (int slot = slotOf(scatter); slots[slot] != NONE; slot = slotOf(slot + 1)) {
      Key known = keys[slots[slot]];
      if (known.scatter() == scatter && known.is(labels, edges)) {
        return slots[slot];
      }
    }
    return numberOf(labels.withEdges(edges));
  }

  /** Returns the number of the key that has a server's id and then another key's values. */
  public int joined(int server, int key) {
    int number = findJoined(server, key);
    return number < 0 ? numberOf(keys[server].followedBy(keys[key])) : number;
  }

  /** Returns what {@link #joined} would, or -1 if that would add a key. */
  public int findJoined(int server, int key) {
    if (key == NONE) {
      return server;
    }
    int scatter = Key.scatterJoined(keys[server].scatter(), keys[key].scatter());
    for (int slot = slotOf(scatter); slots[slot] != NONE; slot = slotOf(slot + 1)) {
      Key known = keys[slots[slot]];
      if (known.scatter() == scatter && known.isJoined(keys[server], keys[key])) {
        return slots[slot];
      }
    }
    return -1;
  }

  private int findAndHint(KeyTable other, int number) {
    int found = find(other.keys[number]);
    if (found >= 0) {
      hint(other, number, found);
    }
    return found;
  }

  /** Both tables then share one object for the key, which also saves memory. */
  private void hint(KeyTable other, int number, int found) {
    if (!other.isFrozen) {
      other.keys[number] = keys[found];
      other.hints[number] = found;
    }
  }

  private int add(Key key) {
    if (isFrozen) {
      throw new IllegalStateException("a frozen table takes no key");
    }
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      hints = Arrays.copyOf(hints, 2 * size);
      lengths = Arrays.copyOf(lengths, 2 * size);
      shapes = Arrays.copyOf(shapes, 2 * size);
      hashes = Arrays.copyOf(hashes, 2 * size);
      slots = new int[4 * size];
      for (int number = 1; number < size; number++) {
        enter(number);
      }
    }
    keys[size] = key;
    lengths[size] = key.length();
    shapes[size] = 2 * key.size() + Math.min(1, key.edges());
    hashes[size] = key.hashCode();
    footprint += key.footprint();
    greatestLength = Math.max(greatestLength, key.length());
    largestFootprint = Math.max(largestFootprint, key.footprint());
    enter(size);
    return size++;
  }

  private void enter(int number) {
    int slot = slotOf(keys[number].scatter());
    while (slots[slot] != NONE) {
      slot = slotOf(slot + 1);
    }
    slots[slot] = number;
  }

  private int slotOf(int scatter) {
    return scatter & (slots.length - 1);
  }
}
