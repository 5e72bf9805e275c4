package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.StandIns;
import io.leeway.model.roster.StandIns.Cause;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A twin is known by its hello. It may be the source itself, relabelled. */
class TwinsMetricsTest {
  private final Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));

  @BeforeEach
  void enrolASourceWithAGaugeAndSeries() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    apply(new Command.DeclareMetric(new Metric("gauge", "", 0, 100, 1)));
    apply(new Command.DeclareMetric(new Metric("series", "", 0, 100, 1)));
    apply(new Enrol("z", List.of(server("x", "gauge"))));
  }

  @Test
  void aStandInInItsSourcesZoneHasThatSourcesMetrics() {
    assertThat(List.of("gauge")).allMatch(metricsOfStandInIn("z")::mayHave);
  }

  @Test
  void oneInAnotherZoneHasOnlyItsOwn() {
    assertThat(List.of("gauge")).noneMatch(metricsOfStandInIn("y")::mayHave);
  }

  private MemberMetrics metricsOfStandInIn(String zone) {
    Member standIn = StandIns.of(server("y"), zone, Cause.DUPLICATE);
    apply(new Enrol(zone, List.of(standIn)));
    assertThat(catalog.fleet().afterEnrolment(standIn, zone)).isNull();
    return requireNonNull(catalog.rosters().member(standIn.id())).metrics();
  }

  private static Member server(String pool, String... gauges) {
    return new Member("s", new TreeMap<>(Map.of("pool", pool)))
        .withMetrics(MemberMetrics.of(List.of(gauges)));
  }

  private void apply(Command command) {
    catalog.apply(new Request("", command), 0);
  }
}
