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
 * Tells agents whether their unread inputs have some metrics, by what each job gives anywhere in
 * the fleet. It does no work unless an agent asks.
 */
public final class FleetJobs {
  private static final int MAX_METRICS = 20_000;

  /** Every exporter has this metric, so it says nothing of their kinds. */
  private static final String UP = "up";

  private static final NameList OF_EVERY_KIND = NameList.of(List.of(UP, Job.PUSHED));

  private final Map<String, Set<NameList>> listsByJob = new HashMap<>();
  private final Map<String, List<String>> giversByMetric = new HashMap<>();

  /** By job and metric, whether the job is known to be of a kind that lacks the metric. */
  private final Map<List<String>, Boolean> otherKinds = new HashMap<>();

  private long edition = -1;
  private long staleAtUs = Long.MIN_VALUE;

  public KinshipReply replyTo(KinshipRequest request, Profiles profiles, long nowUs) {
    if (profiles.edition() != edition && nowUs >= staleAtUs) {
      edition = profiles.edition();
      staleAtUs = nowUs + ReportTimes.KINSHIP_US;
      read(profiles);
    }
    return new KinshipReply(
        request, request.metrics().stream().map(it -> judge(request.input(), it)).toList());
  }

  private void read(Profiles profiles) {
    listsByJob.clear();
    giversByMetric.clear();
    otherKinds.clear();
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

  /** Two exporters that report a failure by the same metric are of one kind, under any jobs. */
  private Kinship judge(UnreadInput input, String metric) {
    List<String> givers = giversOf(metric);
    if (givers.isEmpty()) {
      return Kinship.UNKNOWN;
    } else if ((!input.job().isEmpty() && givers.contains(input.job()))
        || input.flags().stream()
            .filter(flag -> !flag.equals(UP))
            .anyMatch(flag -> !Collections.disjoint(givers, giversOf(flag)))) {
      return Kinship.SAME;
    }
    return input.hasAPage()
            || (!input.isNamedLike(metric, List.of()) && isOfAnotherKind(input.job(), metric))
        ? Kinship.OTHER
        : Kinship.UNKNOWN;
  }

  /**
   * A job shows its kind by a metric that it gives wherever it has been read, and that is never on
   * a page with the metric in question. A job of several kinds has none, and nor has a copy that
   * merely gives less than the others do.
   */
  private boolean isOfAnotherKind(String job, String metric) {
    return listsByJob.containsKey(job)
        && otherKinds.computeIfAbsent(
            List.of(job, metric),
            first ->
                NameList.shareANameBeyond(
                    listsByJob.get(job),
                    Stream.concat(Stream.of(OF_EVERY_KIND), listsWith(metric)).toList()));
  }

  private Stream<NameList> listsWith(String metric) {
    return listsByJob.values().stream().flatMap(Set::stream).filter(it -> it.includes(metric));
  }

  private List<String> giversOf(String metric) {
    if (giversByMetric.size() + otherKinds.size() > MAX_METRICS) {
      giversByMetric.clear();
      otherKinds.clear();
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
