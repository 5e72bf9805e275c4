package io.leeway.agent.series;

import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one feed adds to its server's profile. An input that has no {@code job} of its own is
 * divided by that of its series. Only the thread that reports may use it.
 */
public final class FeedJobs {
  /** These labels tell servers apart, so that no two would share a profile that listed them. */
  public static final Set<String> OF_ONE_SERVER = Set.of("instance", "exported_instance", "pod");

  /** So do many labels of the metrics with this ending, such as names and addresses. */
  private static final String INFO = "_info";

  /** A label with a longer value is not listed. */
  private static final int LONGEST_VALUE = 100;

  /**
   * What a list of one metric's series has.
   *
   * @param byJob for each value of {@code job}, the values of each other label. A label has none if
   *     they are not to be listed
   */
  private record Scan(List<Labels> series, Map<String, Map<String, Set<String>>> byJob) {}

  /** One label with its values, which several metrics may have. */
  private record Listed(String label, SortedSet<String> values) {}

  private final Map<String, Scan> scans = new HashMap<>(0);
  private List<Job> jobs = List.of();

  // The jobs were made from these very objects.
  private @Nullable Labels server;
  private @Nullable Set<String> metrics;
  private @Nullable Set<String> gone;
  private @Nullable MetricNames awaited;

  /** Returns the same list for as long as nothing has changed. */
  @SuppressWarnings("ReferenceEquality") // A feed replaces these objects only when they change.
  List<Job> of(Feed feed, Labels serverLabels) {
    boolean isDivided =
        feed.profileLabels().get(Job.LABEL).isEmpty() && serverLabels.get(Job.LABEL).isEmpty();
    if (scan(feed, isDivided)
        || server != serverLabels
        || metrics != feed.metrics()
        || gone != feed.goneMetrics()
        || awaited != feed.awaitedMetrics()) {
      server = serverLabels;
      metrics = feed.metrics();
      gone = feed.goneMetrics();
      awaited = feed.awaitedMetrics();
      Labels origin = feed.profileLabels().from(serverLabels);
      SortedMap<String, String> labels = origin.toMap();
      labels.keySet().removeAll(serverLabels.toMap().keySet());
      jobs = build(feed, labels, serverLabels, isDivided);
    }
    return jobs;
  }

  /** Returns whether any metric's series have other jobs or values of labels than before. */
  @SuppressWarnings("ReferenceEquality") // A recording keeps its list while the series stay.
  private boolean scan(Feed feed, boolean isDivided) {
    Recording recording = feed.recording();
    boolean hasChanged = false;
    for (String metric : recording == null ? Set.<String>of() : feed.metrics()) {
      List<Labels> series = recording == null ? List.of() : recording.seriesOf(metric);
      Scan last = scans.get(metric);
      if (!series.isEmpty() && (last == null || last.series() != series)) {
        Scan found = new Scan(series, valuesIn(series, isDivided, !metric.endsWith(INFO)));
        scans.put(metric, found);
        hasChanged |= last == null || !last.byJob().equals(found.byJob());
      }
    }
    return hasChanged;
  }

  private static Map<String, Map<String, Set<String>>> valuesIn(
      List<Labels> series, boolean isDivided, boolean mayList) {
    Map<String, List<Labels>> byJob =
        isDivided
            ? series.stream().collect(Collectors.groupingBy(labels -> labels.get(Job.LABEL)))
            : Map.of("", series);
    Map<String, Map<String, Set<String>>> found = new HashMap<>();
    byJob.forEach(
        (job, own) -> {
          Map<String, Set<String>> byLabel = new HashMap<>();
          for (Labels labels : own) {
            labels.forEachName(name -> byLabel.putIfAbsent(name, Set.of()));
          }
          byLabel.replaceAll(
              (name, none) ->
                  mayList && !OF_ONE_SERVER.contains(name) ? valuesOf(name, own) : none);
          found.put(job, Map.copyOf(byLabel));
        });
    return Map.copyOf(found);
  }

  /** Returns none if they are too many or too long. */
  private static Set<String> valuesOf(String label, List<Labels> series) {
    Set<String> values = new HashSet<>();
    for (Labels labels : series) {
      String value = labels.get(label);
      values.add(value);
      if (values.size() > LabelValues.MAX_VALUES || value.length() > LONGEST_VALUE) {
        return Set.of();
      }
    }
    return Set.copyOf(values);
  }

  private List<Job> build(
      Feed feed, SortedMap<String, String> labels, Labels serverLabels, boolean isDivided) {
    Map<SortedMap<String, String>, Map<String, Map<String, Set<String>>>> byLabels =
        new HashMap<>();
    for (String metric : feed.presentMetrics().toList()) {
      Scan scan = scans.get(metric);
      if (scan == null) {
        byLabels
            .computeIfAbsent(labels, first -> new HashMap<>())
            .put(metric, Map.of(LabelValues.EVERY_LABEL, Set.of()));
      } else {
        scan.byJob()
            .forEach(
                (job, values) ->
                    byLabels
                        .computeIfAbsent(
                            isDivided ? withJob(labels, job) : labels, first -> new HashMap<>())
                        .put(metric, values));
      }
    }
    List<Job> built = new ArrayList<>();
    byLabels.forEach(
        (job, byMetric) ->
            built.add(
                new Job(
                    job,
                    namesOf(feed, byMetric.keySet()),
                    awaited != null,
                    listed(byMetric, job, serverLabels, isDivided))));
    if (awaited != null) {
      NameList configured = NameList.of(awaited.wholeNames(), awaited.prefixes());
      built.add(new Job(isDivided ? withJob(labels, "") : labels, configured, true));
    }
    return built;
  }

  /** A label of series that its input or server has too is renamed, as it is for queries. */
  private static List<LabelValues> listed(
      Map<String, Map<String, Set<String>>> byMetric,
      Map<String, String> job,
      Labels server,
      boolean isDivided) {
    Map<Listed, List<String>> metrics =
        new TreeMap<>(Comparator.comparing(Listed::label).thenComparing(Listed::toString));
    byMetric.forEach(
        (metric, byLabel) ->
            byLabel.forEach(
                (label, values) -> {
                  if (!isDivided || !label.equals(Job.LABEL)) {
                    boolean isTaken = job.containsKey(label) || !server.get(label).isEmpty();
                    String name = isTaken ? Labels.EXPORTED + label : label;
                    metrics
                        .computeIfAbsent(
                            new Listed(name, new TreeSet<>(values)), first -> new ArrayList<>())
                        .add(metric);
                  }
                }));
    List<LabelValues> all = new ArrayList<>();
    metrics.forEach(
        (one, names) -> all.add(LabelValues.of(one.label(), one.values(), NameList.of(names))));
    return all;
  }

  private static NameList namesOf(Feed feed, Set<String> metrics) {
    List<String> names = new ArrayList<>(metrics);
    if (feed.hasSenders()) {
      names.add(Job.PUSHED);
    }
    return NameList.of(names);
  }

  private static SortedMap<String, String> withJob(SortedMap<String, String> labels, String job) {
    SortedMap<String, String> all = new TreeMap<>(labels);
    all.put(Job.LABEL, job);
    return all;
  }
}
