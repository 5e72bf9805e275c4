package io.leeway.model.keyed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeaps;

/** Finds the first few of many items without sorting them all. */
public final class Foremost {
  private Foremost() {}

  /** Moves up to so many of the first items to the front, in no order, and returns how many. */
  public static int moveToFront(IntArrayList items, int most, IntComparator order) {
    int[] heap = items.elements();
    if (0 < most && most < items.size()) {
      IntComparator lastFirst = order.reversed();
      IntHeaps.makeHeap(heap, most, lastFirst);
      for (int next = most; next < items.size(); next++) {
        if (order.compare(heap[next], heap[0]) < 0) {
          IntArrays.swap(heap, 0, next);
          IntHeaps.downHeap(heap, most, 0, lastFirst);
        }
      }
    }
    return Math.min(most, items.size());
  }

  /** Orders two items by their places, and then by their numbers. */
  public static int compare(double place, int number, double otherPlace, int otherNumber) {
    return place == otherPlace ? number - otherNumber : place < otherPlace ? -1 : 1;
  }
}
