package io.leeway.relay.evidence;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.KeptOutliers.Outlier;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.model.roster.Zone;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The ends of declared ranges beyond which each source's series were last heard. It outlasts
 * sessions, since the coordinators may die before they have recorded a breach.
 */
final class SeriesBreaches {
  private final Map<String, Set<End>> byId = new HashMap<>();

  void inheritFrom(SeriesBreaches earlier) {
    byId.putAll(earlier.byId);
  }

  void add(String id, End end) {
    byId.computeIfAbsent(id, first -> new HashSet<>()).add(end);
  }

  void remove(String id, End end) {
    byId.computeIfPresent(
        id,
        (same, own) -> {
          own.remove(end);
          return own.isEmpty() ? null : own;
        });
  }

  void findOutliers(Collection<Outlier> found) {
    new TreeMap<>(byId)
        .forEach(
            (id, ends) ->
                ends.stream()
                    .sorted(Comparator.comparing(End::metric).thenComparing(End::isUpper))
                    .forEach(
                        end -> found.add(new Outlier(id, end.metric(), end.isUpper(), null, 0))));
  }

  /** Returns the breaches of one metric, by the positions of a roster. */
  Outliers among(List<Enrolled> sources, int index, String metric) {
    Outliers outliers = Outliers.none(index);
    for (int source = 0; !byId.isEmpty() && source < sources.size(); source++) {
      Set<End> own = byId.get(sources.get(source).id());
      if (own != null) {
        outliers.above().set(source, own.contains(new End(metric, true)));
        outliers.below().set(source, own.contains(new End(metric, false)));
      }
    }
    return outliers;
  }

  /** Forgets the sources that leave. Those that left between sessions go once they are many. */
  void onReassigned(List<Enrolled> before, List<Enrolled> after) {
    if (!byId.isEmpty()) {
      Set<String> gone =
          byId.size() > Zone.MAX_SLOTS ? new HashSet<>(byId.keySet()) : idsOf(before);
      gone.removeAll(idsOf(after));
      byId.keySet().removeAll(gone);
    }
  }

  private static Set<String> idsOf(List<Enrolled> sources) {
    return sources.stream().map(Enrolled::id).collect(Collectors.toCollection(HashSet::new));
  }
}
