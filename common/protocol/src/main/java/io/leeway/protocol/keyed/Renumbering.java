package io.leeway.protocol.keyed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives keys the numbers that they have in another table, in two steps. The first only reads that
 * table, so the owners of many tables can take it side by side. It leaves out the keys which that
 * table lacks, and those are negative until the second.
 */
public final class Renumbering {
  /** The places in one array that have been left out. */
  private static final class Gaps {
    final int[] numbers;
    int[] places = {};
    int size;

    Gaps(int[] numbers) {
      this.numbers = numbers;
    }
  }

  private final KeyTable from;
  private final KeyTable into;
  private final List<Gaps> gaps = new ArrayList<>(0);

  public Renumbering(KeyTable from, KeyTable into) {
    this.from = from;
    this.into = into;
  }

  KeyTable into() {
    return into;
  }

  /** Takes the first step for every so many elements of an array. */
  void apply(int[] numbers, int start, int end, int stride) {
    int[] known = from.translationsInto(into);
    for (int place = start; place < end; place += stride) {
      int key = numbers[place];
      numbers[place] = known[key];
      if (known[key] == KeyTable.NONE && key != KeyTable.NONE) {
        int found = into.find(from, key);
        known[key] = Math.max(KeyTable.NONE, found);
        numbers[place] = found < 0 ? leaveOut(numbers, place, key) : found;
      }
    }
  }

  /** Takes the second step, which may add keys to the other table. */
  public void finish() {
    for (Gaps some : gaps) {
      for (int index = 0; index < some.size; index++) {
        int place = some.places[index];
        some.numbers[place] = from.numberIn(into, ~some.numbers[place]);
      }
    }
    gaps.clear();
  }

  /** Returns what stands for the key meanwhile. */
  private int leaveOut(int[] numbers, int place, int key) {
    if (gaps.isEmpty() || gaps.get(gaps.size() - 1).numbers != numbers) {
      gaps.add(new Gaps(numbers));
    }
    Gaps last = gaps.get(gaps.size() - 1);
    if (last.size == last.places.length) {
      last.places = Arrays.copyOf(last.places, 2 * last.size + 8);
    }
    last.places[last.size++] = place;
    return ~key;
  }
}
