package io.leeway.agent;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A heap of things by when each is due. Its times are in one array, so ordering fetches no thing.
 */
final class Timers<T> {
  private long[] duesUs = new long[1];
  private @Nullable Object[] things = new Object[1];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  long firstDueUs() {
    return duesUs[0];
  }

  void clear() {
    Arrays.fill(things, null);
    size = 0;
  }

  void add(long dueUs, T thing) {
    if (size == duesUs.length) {
      duesUs = Arrays.copyOf(duesUs, 2 * size);
      things = Arrays.copyOf(things, 2 * size);
    }
    int at = size++;
    for (; at > 0 && duesUs[(at - 1) / 2] > dueUs; at = (at - 1) / 2) {
      move((at - 1) / 2, at);
    }
    duesUs[at] = dueUs;
    things[at] = thing;
  }

  @SuppressWarnings("unchecked") // Only add stores things.
  T removeFirst() {
    T first = (T) Objects.requireNonNull(things[0]);
    int last = --size;
    int at = 0;
    for (int child = 1; child < last; child = 2 * at + 1) {
      child += child + 1 < last && duesUs[child + 1] < duesUs[child] ? 1 : 0;
      if (duesUs[child] >= duesUs[last]) {
        break;
      }
      move(child, at);
      at = child;
    }
    move(last, at);
    things[last] = null;
    return first;
  }

  private void move(int from, int to) {
    duesUs[to] = duesUs[from];
    things[to] = things[from];
  }
}
