package io.leeway.coordinator.admission;

import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which new queries {@linkplain Pick share a term} with those that differ only in the value
 * of one label. The first few keep terms of their own, which are narrower and have their own
 * filters. The choice changes only what a query costs, and never its answers.
 */
final class Crowds {
  /** So many values of one label of one metric can have terms of their own. */
  static final int VALUES_ON_THEIR_OWN = 8;

  private record Crowd(List<String> metrics, String label) {
    static Crowd of(Pick pick) {
      return new Crowd(pick.shared().expression().metrics(), pick.label());
    }
  }

  /** For each value, how many terms ask for it. */
  private final Map<Crowd, Map<String, Integer>> valuesByCrowd = new HashMap<>();

  void add(Query query) {
    count(query, 1);
  }

  void remove(Query query) {
    count(query, -1);
  }

  /** Returns the label by which a new query is to share its terms, which is empty for none. */
  String labelFor(Query query, Roster roster) {
    return picksOf(query).stream()
        .filter(pick -> othersBeside(pick) >= VALUES_ON_THEIR_OWN)
        .filter(roster::allows)
        .max(Comparator.comparingInt(this::othersBeside))
        .map(Pick::label)
        .orElse("");
  }

  private int othersBeside(Pick pick) {
    Map<String, Integer> values = valuesByCrowd.getOrDefault(Crowd.of(pick), Map.of());
    return values.size() - (values.containsKey(pick.value()) ? 1 : 0);
  }

  private void count(Query query, int change) {
    for (Pick pick : picksOf(query)) {
      Map<String, Integer> values =
          valuesByCrowd.computeIfAbsent(Crowd.of(pick), first -> new HashMap<>());
      values.merge(pick.value(), change, (held, more) -> held + more == 0 ? null : held + more);
      if (values.isEmpty()) {
        valuesByCrowd.remove(Crowd.of(pick));
      }
    }
  }

  private static List<Pick> picksOf(Query query) {
    return query.expression().isGrouped()
        ? List.of()
        : query.expression().terms().stream().flatMap(term -> Pick.allOf(term).stream()).toList();
  }
}
