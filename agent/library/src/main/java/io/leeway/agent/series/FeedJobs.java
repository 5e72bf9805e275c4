package io.leeway.agent.series;

import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
final class FeedJobs {
  /** The values of {@code job} in a list of one metric's series. */
  private record Scan(List<Labels> series, Set<String> jobs) {}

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
    boolean hasOtherJobs = isDivided && scan(feed);
    if (hasOtherJobs
        || server != serverLabels
        || metrics != feed.metrics()
        || gone != feed.goneMetrics()
        || awaited != feed.awaitedMetrics()) {
      server = serverLabels;
      metrics = feed.metrics();
      gone = feed.goneMetrics();
      awaited = feed.awaitedMetrics();
      SortedMap<String, String> labels = feed.profileLabels().from(serverLabels).toMap();
      labels.keySet().removeAll(serverLabels.toMap().keySet());
      jobs = build(feed, labels, isDivided);
    }
    return jobs;
  }

  /** Returns whether any metric's series have other jobs than before. */
  @SuppressWarnings("ReferenceEquality") // A recording keeps its list while the series stay.
  private boolean scan(Feed feed) {
    Recording recording = feed.recording();
    boolean hasChanged = false;
    for (String metric : recording == null ? Set.<String>of() : feed.metrics()) {
      List<Labels> series = recording == null ? List.of() : recording.seriesOf(metric);
      Scan last = scans.get(metric);
      if (!series.isEmpty() && (last == null || last.series() != series)) {
        Set<String> found = new HashSet<>();
        series.forEach(labels -> found.add(labels.get(Job.LABEL)));
        scans.put(metric, new Scan(series, Set.copyOf(found)));
        hasChanged |= last == null || !last.jobs().equals(found);
      }
    }
    return hasChanged;
  }

  private List<Job> build(Feed feed, SortedMap<String, String> labels, boolean isDivided) {
    Map<SortedMap<String, String>, List<String>> byLabels = new HashMap<>();
    for (String metric : feed.presentMetrics().toList()) {
      Scan scan = isDivided ? scans.get(metric) : null;
      List<SortedMap<String, String>> owners =
          scan == null
              ? List.of(labels)
              : scan.jobs().stream().map(job -> withJob(labels, job)).toList();
      owners.forEach(job -> byLabels.computeIfAbsent(job, first -> new ArrayList<>()).add(metric));
    }
    List<Job> built = new ArrayList<>();
    byLabels.forEach((job, names) -> built.add(new Job(job, NameList.of(names), awaited != null)));
    if (awaited != null) {
      NameList configured = NameList.of(awaited.wholeNames(), awaited.prefixes());
      built.add(new Job(isDivided ? withJob(labels, "") : labels, configured, true));
    }
    return built;
  }

  private static SortedMap<String, String> withJob(SortedMap<String, String> labels, String job) {
    SortedMap<String, String> all = new TreeMap<>(labels);
    all.put(Job.LABEL, job);
    return all;
  }
}
