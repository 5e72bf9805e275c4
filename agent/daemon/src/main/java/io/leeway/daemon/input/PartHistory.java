package io.leeway.daemon.input;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which metrics each pool or backend of a page has been seen to do without while it was up. */
final class PartHistory {
  private static final class Part {
    final Map<String, String> labels;

    /** The metrics whose series were listed on the last page on which it was up. */
    Set<String> listed = Set.of();

    /** The metrics in which it has had a series that has since gone. */
    final Set<String> left = new HashSet<>(0);

    Part(FailureFlag flag) {
      this.labels = flag.part();
    }
  }

  /** The parts that some series may be of, among those that have labels of the same names. */
  private static final class Owners {
    /** A series may lack some of the names. These are the values, by the names that it has. */
    private final Map<List<String>, Set<List<String>>> values = new HashMap<>();

    Owners(Set<Labels> series, Set<String> names) {
      for (Labels one : series) {
        List<String> own = names.stream().filter(name -> !one.get(name).isEmpty()).toList();
        values
            .computeIfAbsent(own, first -> new HashSet<>())
            .add(own.stream().map(one::get).toList());
      }
    }

    boolean mayInclude(Part part) {
      return values.entrySet().stream()
          .anyMatch(
              it ->
                  it.getValue()
                      .contains(
                          it.getKey().stream()
                              .map(name -> part.labels.getOrDefault(name, ""))
                              .toList()));
    }
  }

  private final Map<FailureFlag, Part> parts = new HashMap<>();
  private Map<String, List<Labels>> lastSeries = Map.of();
  private Set<String> listed = Set.of();

  /** Takes a page, those of its flags that have ever shown success, and those that do not now. */
  void onPage(Scrape page, Set<FailureFlag> haveWorked, Set<FailureFlag> failing) {
    parts.keySet().retainAll(haveWorked);
    for (FailureFlag flag : haveWorked) {
      if (!parts.containsKey(flag) && flag.isAboutAPart()) {
        parts.put(flag, new Part(flag));
      }
    }
    Map<String, List<Labels>> series = parts.isEmpty() ? Map.of() : listedIn(page);
    lastSeries.forEach(
        (metric, before) -> noteGone(metric, before, series.getOrDefault(metric, List.of())));
    // Parts share one set for as long as the page keeps its metrics.
    listed = listed.equals(series.keySet()) ? listed : Set.copyOf(series.keySet());
    lastSeries = series;
    parts.forEach((flag, part) -> part.listed = failing.contains(flag) ? part.listed : listed);
  }

  /** Returns whether a part that now lacks a metric lacked it all the time that it was up. */
  boolean hasDoneWithout(FailureFlag flag, String metric) {
    Part part = parts.get(flag);
    return part != null && part.listed.contains(metric) && !part.left.contains(metric);
  }

  private void noteGone(String metric, List<Labels> before, List<Labels> now) {
    if (before.equals(now)) {
      return;
    }
    Set<Labels> gone = new HashSet<>(before);
    now.forEach(gone::remove);
    Map<Set<String>, Owners> byLabelNames = new HashMap<>();
    parts.forEach(
        (flag, part) -> {
          if (flag.sharesItsPrefixWith(metric)
              && !part.left.contains(metric)
              && byLabelNames
                  .computeIfAbsent(part.labels.keySet(), names -> new Owners(gone, names))
                  .mayInclude(part)) {
            part.left.add(metric);
          }
        });
  }

  private static Map<String, List<Labels>> listedIn(Scrape page) {
    Map<String, List<Labels>> series = new HashMap<>();
    page.metrics()
        .forEach(
            (metric, family) -> {
              if (family.problem() == null) {
                series.put(metric, family.series());
              }
            });
    return series;
  }
}
