package io.leeway.agent.series;

import java.util.Set;
import java.util.function.Predicate;

/**
 * What is known of the metrics of an input that cannot be read in full. Such an input may have a
 * metric of any name. But a name that another input of the server gives belongs to that input,
 * unless this one has given it too, lists it, or is the same kind of exporter.
 *
 * @param given the metrics that the input has given so far. Any thread may test it.
 * @param listed the metrics that its configuration names
 * @param flags the metrics by which its page reports the failure. It is empty if there is no page.
 */
public record Claim(Predicate<String> given, MetricNames listed, Set<String> flags) {
  static final String JOB = "job";

  /** Returns whether the input, which has these labels, may have a metric that another gives. */
  boolean mayShare(String metric, Labels labels, Feed other) {
    String job = labels.get(JOB);
    // Two inputs without a job differ only if their pages show it.
    boolean isOfSameJob =
        job.equals(other.config().labels().get(JOB)) && (!job.isEmpty() || flags.isEmpty());
    return given.test(metric)
        || (!listed.equals(MetricNames.ANY) && listed.test(metric))
        || isOfSameJob
        || flags.stream().anyMatch(other::hasHad);
  }
}
