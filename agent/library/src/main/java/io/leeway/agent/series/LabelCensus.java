package io.leeway.agent.series;

import io.leeway.agent.series.value.Memo;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gathers the values of each label in one pass over a metric's series. */
final class LabelCensus {
  /** A label with a longer value is not listed. */
  private static final int LONGEST_VALUE = 100;

  private record Subject(List<Labels> series, boolean isDivided, boolean mayList) {}

  private static final Memo<Subject, Map<String, Map<String, Set<String>>>> RESULTS =
      new Memo<>(LabelCensus::take);

  private static final class Found {
    final Set<String> values = new HashSet<>();
    boolean areListed = true;
    int series;
  }

  private final Map<String, Found> byLabel = new HashMap<>();
  private int series;

  private LabelCensus() {}

  /**
   * Returns the values of each label by job. A label has none if they are not to be listed.
   *
   * @param isDivided whether the series' own {@code job} counts. If not, all have the empty one
   */
  static Map<String, Map<String, Set<String>>> of(
      List<Labels> series, boolean isDivided, boolean mayList) {
    return RESULTS.of(new Subject(series, isDivided, mayList));
  }

  private static Map<String, Map<String, Set<String>>> take(Subject subject) {
    Map<String, LabelCensus> byJob = new HashMap<>(2);
    for (Labels labels : subject.series()) {
      String job = subject.isDivided() ? labels.get(Job.LABEL) : "";
      LabelCensus census = byJob.computeIfAbsent(job, first -> new LabelCensus());
      census.series++;
      labels.forEach(census::add);
    }
    Map<String, Map<String, Set<String>>> found = new HashMap<>(2);
    byJob.forEach((job, census) -> found.put(job, census.values(subject.mayList())));
    return Map.copyOf(found);
  }

  private Map<String, Set<String>> values(boolean mayList) {
    Map<String, Set<String>> all = new HashMap<>();
    byLabel.forEach(
        (label, found) -> {
          if (found.series < series) {
            add(label, "");
          }
          boolean isListed = mayList && found.areListed && !FeedJobs.OF_ONE_SERVER.contains(label);
          all.put(label, isListed ? Set.of(found.values.toArray(String[]::new)) : Set.of());
        });
    return Map.copyOf(all);
  }

  private void add(String label, String value) {
    Found found = byLabel.computeIfAbsent(label, first -> new Found());
    found.series++;
    if (found.areListed && found.values.add(value)) {
      found.areListed =
          found.values.size() <= LabelValues.MAX_VALUES && value.length() <= LONGEST_VALUE;
    }
  }
}
