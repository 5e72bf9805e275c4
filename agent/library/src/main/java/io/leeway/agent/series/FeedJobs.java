package io.leeway.agent.series;

import io.leeway.agent.series.value.Memo;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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

  /**
   * What a list of one metric's series has.
   *
   * @param byJob for each value of {@code job}, the values of each other label. A label has none if
   *     they are not to be listed
   */
  private record Scan(List<Labels> series, Map<String, Map<String, Set<String>>> byJob) {}

  /** One label with its values, which several metrics may have. */
  private record Listed(String label, Set<String> values) {}

  private static final Comparator<LabelValues> IN_ORDER =
      Comparator.comparing(LabelValues::label).thenComparing(it -> it.values().toString());

  /**
   * All that one job is made from.
   *
   * @param ofServer the names of the server's labels
   */
  private record Outline(
      SortedMap<String, String> labels,
      Map<String, Map<String, Set<String>>> byMetric,
      Set<String> ofServer,
      boolean isDivided,
      boolean isPushed,
      boolean isUnread) {}

  private static final Memo<Outline, Job> JOBS = new Memo<>(FeedJobs::jobOf);

  private final Map<String, Scan> scans = new HashMap<>(0);
  private List<Job> jobs = List.of();

  // The jobs were made from these very objects.
  private @Nullable Labels server;
  private @Nullable Set<String> metrics;
  private @Nullable Set<String> gone;
  private @Nullable MetricNames awaited;

  // The scans were made from this edition of this recording's series.
  private @Nullable Recording scanned;
  private long scannedEdition;

  /** Returns the same list for as long as nothing has changed. */
  @SuppressWarnings("ReferenceEquality") // A feed replaces these objects only when they change.
  List<Job> of(Feed feed, Labels serverLabels) {
    Recording recording = feed.recording();
    long edition = recording == null ? 0 : recording.editionOfSeries();
    boolean isOutdated =
        server != serverLabels
            || metrics != feed.metrics()
            || gone != feed.goneMetrics()
            || awaited != feed.awaitedMetrics();
    if (!isOutdated && recording == scanned && edition == scannedEdition) {
      return jobs;
    }
    scanned = recording;
    scannedEdition = edition;
    boolean isDivided =
        feed.profileLabels().get(Job.LABEL).isEmpty() && serverLabels.get(Job.LABEL).isEmpty();
    if (scan(feed, isDivided) || isOutdated) {
      server = serverLabels;
      metrics = feed.metrics();
      gone = feed.goneMetrics();
      awaited = feed.awaitedMetrics();
      Labels origin = feed.profileLabels().from(serverLabels);
      SortedMap<String, String> labels = origin.toMap();
      Set<String> ofServer = serverLabels.toMap().keySet();
      labels.keySet().removeAll(ofServer);
      jobs = build(feed, labels, ofServer, isDivided);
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
        Scan found = new Scan(series, LabelCensus.of(series, isDivided, !metric.endsWith(INFO)));
        scans.put(metric, found);
        hasChanged |= last == null || !last.byJob().equals(found.byJob());
      }
    }
    return hasChanged;
  }

  private List<Job> build(
      Feed feed, SortedMap<String, String> labels, Set<String> ofServer, boolean isDivided) {
    Map<SortedMap<String, String>, Map<String, Map<String, Set<String>>>> byLabels =
        new HashMap<>();
    SortedMap<String, String> withoutJob = isDivided ? withJob(labels, "") : labels;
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
                            job.isEmpty() || !isDivided ? withoutJob : withJob(labels, job),
                            first -> new HashMap<>())
                        .put(metric, values));
      }
    }
    List<Job> built = new ArrayList<>();
    byLabels.forEach(
        (job, byMetric) ->
            built.add(
                JOBS.of(
                    new Outline(
                        job, byMetric, ofServer, isDivided, feed.hasSenders(), awaited != null))));
    if (awaited != null) {
      NameList configured = NameList.of(awaited.wholeNames(), awaited.prefixes());
      built.add(new Job(withoutJob, configured, true));
    }
    return built;
  }

  private static Job jobOf(Outline job) {
    List<String> names = new ArrayList<>(job.byMetric().keySet());
    if (job.isPushed()) {
      names.add(Job.PUSHED);
    }
    return new Job(job.labels(), NameList.of(names), job.isUnread(), listed(job));
  }

  /** A label of series that its input or server has too is renamed, as it is for queries. */
  private static List<LabelValues> listed(Outline job) {
    Map<Listed, List<String>> metrics = new HashMap<>();
    job.byMetric()
        .forEach(
            (metric, byLabel) ->
                byLabel.forEach(
                    (label, values) -> {
                      if (!job.isDivided() || !label.equals(Job.LABEL)) {
                        boolean isTaken =
                            job.labels().containsKey(label) || job.ofServer().contains(label);
                        String name = isTaken ? Labels.EXPORTED + label : label;
                        metrics
                            .computeIfAbsent(new Listed(name, values), first -> new ArrayList<>())
                            .add(metric);
                      }
                    }));
    List<LabelValues> all = new ArrayList<>();
    metrics.forEach(
        (one, names) -> all.add(LabelValues.of(one.label(), one.values(), NameList.of(names))));
    all.sort(IN_ORDER);
    return List.copyOf(all);
  }

  private static SortedMap<String, String> withJob(SortedMap<String, String> labels, String job) {
    SortedMap<String, String> all = new TreeMap<>(labels);
    all.put(Job.LABEL, job);
    return all;
  }
}
