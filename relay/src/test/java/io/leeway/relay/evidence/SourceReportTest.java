package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SourceReportTest {
  private static final Metric LOAD = new Metric("load", "", 0, 1_000, 1);
  private static final Member ENROLLED = withLimit(400);

  @Test
  void aFilterIsCutToTheSourcesLimit() {
    assertThat(filterOf(ENROLLED)).isEqualTo(LOAD.ticks(100, 400));
  }

  @Test
  void aFilterStaysWithinTheRostersLimitWhenTheAgentDeclaresAHigherOne() {
    assertThat(filterOf(withLimit(900)).hi()).isLessThanOrEqualTo(ENROLLED.assumedRange(LOAD).hi());
  }

  private static Member withLimit(double limit) {
    return new Member("s", new TreeMap<>(), Limits.of(Map.of("load", limit)), MemberMetrics.ANY);
  }

  private static Interval filterOf(Member declared) {
    Reading reading = new Reading(300, 300, Float.NaN, Float.NaN);
    Report report = new Report("s", 1, 0, 0, 0, false, false, List.of(reading));
    SourceReport said =
        new SourceReport(
            report, declared, declared.fingerprint(), List.of("load"), List.of(new Steady()));
    Enrolled enrolled = new Enrolled("s", ENROLLED.fingerprint());
    return requireNonNull(said.samples(enrolled, List.of(LOAD), metric -> true)[0]).filter();
  }

  private static final class Steady implements SourceReport.Forecast {
    @Override
    public double noise() {
      return 0;
    }

    @Override
    public double forecast(double value) {
      return value;
    }
  }
}
