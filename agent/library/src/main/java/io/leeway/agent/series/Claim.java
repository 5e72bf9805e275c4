package io.leeway.agent.series;

import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.profile.UnreadInput;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What is known of the metrics of an input that cannot be read in full. Such an input may have a
 * metric of any name, unless that is known to belong to another kind of input.
 *
 * @param given the metrics that the input has given so far. Any thread may test it.
 * @param listed the metrics that its configuration names
 * @param flags the metrics by which its page reports the failure. It is empty if there is no page.
 */
public record Claim(Predicate<String> given, MetricNames listed, Set<String> flags) {
  public static final String JOB = "job";

  private static final int MOST_FLAGS = 4;

  /** Returns whether the input has given the metric, or its configuration lists it. */
  boolean isSureOf(String metric) {
    return given.test(metric) || (!listed.equals(MetricNames.ANY) && listed.test(metric));
  }

  UnreadInput inputOf(Feed own) {
    return new UnreadInput(own.job(), flags.stream().sorted().limit(MOST_FLAGS).toList());
  }

  /** Returns whether the feeds of this server that give a metric show them to be of its kind. */
  boolean isLikeAnyOf(List<Feed> givers, Feed own) {
    // Two inputs without a job differ only if their pages show it.
    boolean goesByJob = own.hasAJob() || flags.isEmpty();
    return givers.stream()
        .anyMatch(
            giver ->
                (goesByJob && giver.job().equals(own.job()))
                    || flags.stream().anyMatch(giver::hasHad));
  }
}
