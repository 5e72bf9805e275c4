package io.leeway.daemon.fuzz;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Goes through every way of settling what the documents leave open, such as which of two nearly
 * equally distant samples starts a window. The agent's result must be right for one of them.
 */
final class Choices {
  private final List<Integer> picked = new ArrayList<>();
  private final List<Integer> counts = new ArrayList<>();
  private final Map<List<?>, Integer> places = new HashMap<>();

  /** Picks an option. The same question gets the same answer until {@link #next} is called. */
  <T> T pick(List<T> options, Object... question) {
    int place = places.computeIfAbsent(List.of(question), first -> places.size());
    if (place == picked.size()) {
      picked.add(0);
      counts.add(options.size());
    }
    return options.get(picked.get(place));
  }

  /** Moves on to another way, and returns false if there is none. */
  boolean next() {
    places.clear();
    for (int last = picked.size() - 1; last >= 0; last--) {
      if (picked.get(last) + 1 < counts.get(last)) {
        picked.set(last, picked.get(last) + 1);
        return true;
      }
      picked.remove(last);
      counts.remove(last);
    }
    return false;
  }
}
