package io.leeway.coordinator.profile;

import io.leeway.catalog.state.Profiles;
import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.datagram.KinshipRequest;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Kinship;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.UnreadInput;
import io.leeway.protocol.time.ReportTimes;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Judges whether unread inputs have some metrics, by what each job gives anywhere in the fleet. It
 * never goes by what a job is called, and does no work while every input is read.
 */
public final class FleetJobs {
  private static final int MAX_METRICS = 20_000;

  /** Every exporter has this metric, so it says nothing of their kinds. */
  static final String UP = "up";

  private static final NameList OF_EVERY_KIND = NameList.of(List.of(UP, Job.PUSHED));

  private final Map<String, Set<NameList>> listsByJob = new HashMap<>();
  private final Map<String, List<String>> giversByMetric = new HashMap<>();

  /** By job and metric, the results of {@link #rulesOut}. */
  private final Map<List<String>, Boolean> ruledOut = new HashMap<>();

  /** The results of {@link #isOnNoPage}, which is asked only of the fleet's gauges. */
  private final Map<String, Boolean> onNoPage = new HashMap<>();

  private long edition = -1;
  private long staleAtUs = Long.MIN_VALUE;

  public KinshipReply replyTo(KinshipRequest request, Profiles profiles, long nowUs) {
    follow(profiles, nowUs);
    return new KinshipReply(
        request, request.metrics().stream().map(it -> judge(request.input(), it)).toList());
  }

  /** Reads the profiles again if that is due, and returns whether it did. */
  boolean follow(Profiles profiles, long nowUs) {
    boolean isDue = profiles.edition() != edition && nowUs >= staleAtUs;
    if (isDue) {
      edition = profiles.edition();
      staleAtUs = nowUs + ReportTimes.KINSHIP_US;
      read(profiles);
    }
    return isDue;
  }

  /**
   * Returns whether what has been read shows that an exporter of a job lacks a metric. It does if
   * the job gives some name wherever it is read, and no input with the metric has that name. A job
   * of several kinds of exporter has no such name, and nor has a copy that merely gives less than
   * the others do. Nothing rules out a metric that nobody gives.
   */
  boolean rulesOut(String job, String metric) {
    if (ruledOut.size() > MAX_METRICS) {
      ruledOut.clear();
    }
    return ruledOut.computeIfAbsent(
        List.of(job, metric),
        first -> {
          List<NameList> givers =
              listsByJob.values().stream()
                  .flatMap(Set::stream)
                  .filter(names -> names.includes(metric))
                  .toList();
          return !givers.isEmpty()
              && NameList.shareANameBeyond(
                  listsByJob.getOrDefault(job, Set.of()),
                  Stream.concat(Stream.of(OF_EVERY_KIND), givers.stream()).toList());
        });
  }

  /** Returns whether no exporter that has been read gives a metric. */
  boolean isOnNoPage(String metric) {
    return onNoPage.computeIfAbsent(
        metric,
        first ->
            listsByJob.values().stream()
                .flatMap(Set::stream)
                .noneMatch(names -> names.includes(metric) && !names.includes(Job.PUSHED)));
  }

  private void read(Profiles profiles) {
    listsByJob.clear();
    giversByMetric.clear();
    ruledOut.clear();
    onNoPage.clear();
    profiles
        .distinct()
        .flatMap(profile -> profile.jobs().stream())
        .filter(job -> !job.isUnread())
        .forEach(
            job ->
                listsByJob
                    .computeIfAbsent(
                        job.labels().getOrDefault(Job.LABEL, ""), first -> new HashSet<>())
                    .add(job.names()));
  }

  /**
   * An agent is told to go on without an input unless that is known to give the metric. Two
   * exporters that report a failure by the same metric are of one kind, under any jobs.
   */
  private Kinship judge(UnreadInput input, String metric) {
    List<String> givers = giversOf(metric);
    if (givers.isEmpty() && !input.flags().isEmpty()) {
      // Answers show only the inputs with no page at all, so this one must speak for itself.
      return Kinship.UNKNOWN;
    }
    return (!input.job().isEmpty() && givers.contains(input.job()))
            || input.flags().stream()
                .filter(flag -> !flag.equals(UP))
                .anyMatch(flag -> !Collections.disjoint(givers, giversOf(flag)))
        ? Kinship.SAME
        : Kinship.OTHER;
  }

  private List<String> giversOf(String metric) {
    if (giversByMetric.size() > MAX_METRICS) {
      giversByMetric.clear();
    }
    return giversByMetric.computeIfAbsent(
        metric,
        first ->
            listsByJob.entrySet().stream()
                .filter(job -> job.getValue().stream().anyMatch(names -> names.includes(metric)))
                .map(Map.Entry::getKey)
                .toList());
  }
}
