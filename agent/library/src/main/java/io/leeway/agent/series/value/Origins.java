package io.leeway.agent.series.value;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Matches a new list of series with the one before it. */
public final class Origins {
  public static final long NO_TIME = Long.MIN_VALUE;

  /** A series that has not moved further than this is found without a hash table. */
  private static final int NEAR = 4;

  /** So many others are found by a search of the whole list. */
  private static final int FEW = 8;

  private Origins() {}

  /** Returns for each series its index in the earlier list, or -1 if it is new. */
  public static <T> int[] of(List<T> series, List<T> earlier) {
    return of(series.toArray(), earlier.toArray());
  }

  public static <T> int[] of(T[] series, T[] earlier) {
    int[] origins = new int[series.length];
    if (earlier.length == 0) {
      Arrays.fill(origins, -1);
      return origins;
    }
    Map<T, Integer> places = null;
    int expected = 0;
    int searches = 0;
    for (int i = 0; i < origins.length; i++) {
      int origin = find(series[i], earlier, expected, expected + NEAR);
      if (origin < 0 && (searches++ < FEW || earlier.length < FEW)) {
        origin = find(series[i], earlier, 0, earlier.length);
      } else if (origin < 0) {
        places = places == null ? placesOf(earlier) : places;
        origin = places.getOrDefault(series[i], -1);
      }
      origins[i] = origin;
      expected = origin < 0 ? expected : origin + 1;
    }
    return origins;
  }

  /** Returns whether no two series are equal, given an earlier list in which none were. */
  public static <T> boolean areDistinct(List<T> series, List<T> earlier) {
    if (series.size() < 2) {
      return true;
    }
    int[] origins = of(series, earlier);
    boolean[] isTaken = new boolean[earlier.size()];
    Set<T> added = new HashSet<>(2 * Math.max(0, series.size() - earlier.size()));
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] < 0 ? !added.add(series.get(i)) : isTaken[origins[i]]) {
        return false;
      } else if (origins[i] >= 0) {
        isTaken[origins[i]] = true;
      }
    }
    return true;
  }

  /** Lays numbers out for a new list of series. */
  public static double[] rearranged(double[] numbers, int[] origins, double ofNew) {
    double[] next = new double[origins.length];
    for (int i = 0; i < next.length; i++) {
      next[i] = origins[i] < 0 ? ofNew : numbers[origins[i]];
    }
    return next;
  }

  /** Lays times out for a new list of series. A new series has {@link #NO_TIME}. */
  public static long[] rearranged(long[] timesUs, int[] origins) {
    long[] next = new long[origins.length];
    for (int i = 0; i < next.length; i++) {
      next[i] = origins[i] < 0 ? NO_TIME : timesUs[origins[i]];
    }
    return next;
  }

  private static <T> int find(T labels, T[] list, int from, int until) {
    for (int i = from; i < Math.min(until, list.length); i++) {
      if (Objects.equals(labels, list[i])) {
        return i;
      }
    }
    return -1;
  }

  private static <T> Map<T, Integer> placesOf(T[] series) {
    Map<T, Integer> places = new HashMap<>();
    for (int i = 0; i < series.length; i++) {
      places.put(series[i], i);
    }
    return places;
  }
}
