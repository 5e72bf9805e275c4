package io.leeway.link.evidence;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives equal items one small number and one object, for as long as any of them is in use. */
final class Numbering<T> {
  private final Map<T, Integer> numbers = new HashMap<>();
  private final List<@Nullable T> items = new ArrayList<>();
  private final IntList uses = new IntArrayList();
  private final IntArrayList free = new IntArrayList();

  /** Returns a number that is above every item's. */
  int size() {
    return items.size();
  }

  T get(int number) {
    return requireNonNull(items.get(number));
  }

  /** Counts one more use of an item, and returns its number. */
  int acquire(T item) {
    int number = numbers.computeIfAbsent(item, this::add);
    uses.set(number, uses.getInt(number) + 1);
    return number;
  }

  void release(int number) {
    uses.set(number, uses.getInt(number) - 1);
    if (uses.getInt(number) == 0) {
      numbers.remove(items.set(number, null));
      free.add(number);
    }
  }

  private int add(T item) {
    if (free.isEmpty()) {
      free.add(items.size());
      items.add(null);
      uses.add(0);
    }
    int number = free.popInt();
    items.set(number, item);
    return number;
  }
}
