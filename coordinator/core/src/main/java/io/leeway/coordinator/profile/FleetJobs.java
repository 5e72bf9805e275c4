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

/**
 * Tells agents whether their unread inputs have some metrics, by what each job gives anywhere in
 * the fleet. It does no work unless an agent asks.
 */
public final class FleetJobs {
  private static final int MAX_METRICS = 20_000;

  /** Every exporter has this metric, so it says nothing of their kinds. */
  private static final String UP = "up";

  private final Map<String, Set<NameList>> listsByJob = new HashMap<>();
  private final Map<String, List<String>> giversByMetric = new HashMap<>();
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
    return input.flags().stream()
            .filter(flag -> !flag.equals(UP))
            .anyMatch(flag -> !Collections.disjoint(givers, giversOf(flag)))
        ? Kinship.SAME
        : input.kinshipWith(metric, givers, listsByJob.containsKey(input.job()));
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
