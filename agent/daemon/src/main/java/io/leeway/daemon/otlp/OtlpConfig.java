package io.leeway.daemon.otlp;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.input.Staleness;
import java.time.Duration;

/**
 * What the operator says of OTLP's senders.
 *
 * @param labels added to every series
 * @param expected the metrics that a sender which has not been heard may have
 * @param wholeCollections a promise that a series which a request leaves out has ended
 * @param uniqueResources a promise that no two processes have the same resource, so that neither
 *     connections nor intermediaries matter
 */
public record OtlpConfig(
    Labels labels,
    MetricNames expected,
    Staleness staleness,
    boolean wholeCollections,
    boolean uniqueResources) {
  /** An SDK pushes once a minute, and gives a request ten seconds. */
  public static final Staleness DEFAULT_STALENESS =
      new Staleness(Duration.ofSeconds(70), Staleness.DEFAULT.forgetAfter());
}
