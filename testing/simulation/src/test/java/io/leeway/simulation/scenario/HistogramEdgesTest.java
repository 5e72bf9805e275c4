package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Buckets;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Quantiles of histograms whose rank falls on or beside an unusual bucket. */
class HistogramEdgesTest {
  private static final String NEGATIVE = Buckets.negative(Buckets.SCALE, 0);
  private static final String ZERO = Buckets.zero(0);
  private static final String POSITIVE = Buckets.positive(Buckets.SCALE, 0);

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost server = fleet.addServer("a1", "a");

  @Test
  void aMedianThatJumpsOverTheBucketOfZerosIsTrueAtOnce() {
    fleet.show(server, "offset", "bucket", Map.of(NEGATIVE, 1000.0, ZERO, 10.0, POSITIVE, 10.0));
    fleet.show(fleet.addServer("b1", "b"), "offset", "bucket", Map.of(ZERO, 100.0, POSITIVE, 1.0));
    fleet.put("median", "histogram_quantile(0.5, sum(offset)) within 1%");
    fleet.runBeats(10);

    fleet.show(server, "offset", "bucket", Map.of(NEGATIVE, 10.0, ZERO, 10.0, POSITIVE, 1000.0));

    // There are 1,121 observations, of which the highest 1,001 are in the positive bucket.
    double median = Math.pow(2, (1121 / 2.0 - 120) / 1001 / 8);
    assertThat(fleet.answers("median", 8)).allSatisfy(answer -> assertBounded(answer, median));
  }

  @Test
  @ExpectedToFail("Bug 607: equal rates are rounded apart, so no bucket is known to be empty")
  void theGreatestObservationIsBoundedThoughTheTopBucketsAreEmpty() {
    fleet.put("max", "histogram_quantile(1, sum by (le) (rate(waits[10s]))) within 5%");

    for (int beat = 0; beat < 20; beat++) {
      double all = 101.0 * beat;
      fleet.show(
          server, "waits", "le", Map.of("0.1", 50.0 * beat, "0.5", all, "5", all, "+Inf", all));
      fleet.runBeats(1);
    }

    assertBounded(fleet.latest("max"), 0.5);
  }

  private static void assertBounded(Answer answer, double truth) {
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }
}
