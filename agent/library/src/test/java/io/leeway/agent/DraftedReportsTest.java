package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.RELAY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.ClockTimes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source encodes its series before the beat, and still reports what they were at the beat. */
class DraftedReportsTest {
  private final SourceFixture fixture = new SourceFixture();
  private final Feed page = fixture.source.series().addFeed(FeedConfig.of(Duration.ofSeconds(4)));
  private final ReadingsDecoder decoder = new ReadingsDecoder();
  private final Map<Long, String> reported = new HashMap<>();
  private final long incarnation;
  private long coveredUs;

  DraftedReportsTest() {
    fixture.order(1);
    incarnation = fixture.take(Hello.class).get(0).incarnation();
    order("x");
    for (int beat = 0; beat < 12; beat++) {
      publish(1);
      fixture.order(1);
      passBeat();
    }
  }

  @ParameterizedTest
  @CsvSource({"500, 2.0", "50, 2.0", "10, 2.0", "0, 1.0..2.0", "-15, 1.0"})
  void aScrapeCountsIfItCameBeforeTheBeat(long beforeBeatMs, String expected) {
    long beatUs = fixture.nextBeatUs();
    fixture.pass(beatUs - beforeBeatMs * MS - fixture.clock.trueUs);
    publish(2);
    fixture.pass(beatUs + 100 * MS - fixture.clock.trueUs);
    takeReports();
    assertThat(reportOf("x")).isEqualTo(expected);
    if (beforeBeatMs > 0) {
      assertThat(coveredUs).isLessThan(beforeBeatMs * MS);
      assertThat(coveredUs == ClockTimes.UNSEEN_LAG_US).isEqualTo(beforeBeatMs > 15);
    }
  }

  @Test
  void anInputThatFailsOrGoesStaleAfterTheDraftIsUnknown() {
    passDraft();
    page.fail();
    passBeat();
    assertThat(reportOf("x")).isEqualTo("INPUT_FAILED");
    for (int beat = 0; beat < 6; beat++) {
      publish(1);
      passBeat();
    }
    page.standFor(Duration.ofMillis(1_650));
    publish(1);
    passBeat();
    assertThat(reportOf("x")).isEqualTo("INPUT_FAILED");
  }

  @Test
  void anExpressionThatIsOrderedAfterTheDraftIsListed() {
    passDraft();
    order("y");
    passBeat();
    assertThat(reportOf("x")).isEqualTo("1.0");
    assertThat(reportOf("y")).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void aRelayThatAsksAfterTheDraftGetsEveryName() {
    passDraft();
    fixture.deliver(RELAY, new ReportRequest("s1", fixture.nextBeatUs(), true));
    decoder.forget();
    passBeat();
    assertThat(reportOf("x")).isEqualTo("1.0");
  }

  @Test
  void anEarlierInstantIsNotReadFromTheDraft() {
    long earlierUs = fixture.nextBeatUs() - fixture.timetable.beatUs();
    publish(2);
    passDraft();
    fixture.deliver(RELAY, new ReportRequest("s1", earlierUs + 50 * MS, false));
    takeReports();
    assertThat(reportOf("x")).isEqualTo("1.0");
    passBeat();
    assertThat(reportOf("x")).isEqualTo("2.0");
  }

  private void order(String metric) {
    ExpressionOrder.Addition added = new ExpressionOrder.Addition(sumOf(metric), 0);
    fixture.deliver(RELAY, new ExpressionOrder("s1", incarnation, List.of(), List.of(added)));
  }

  private void publish(double value) {
    Scrape.Builder scrape = page.newScrape().add("x", Labels.NONE, value);
    page.publish(scrape.build(), fixture.clock.monotonicUs);
  }

  private void passDraft() {
    fixture.pass(fixture.nextBeatUs() - 50 * MS - fixture.clock.trueUs);
  }

  private void passBeat() {
    fixture.passBeat();
    takeReports();
  }

  private void takeReports() {
    reported.clear();
    for (Report report : fixture.take(Report.class)) {
      coveredUs = requireNonNull(report.dating()).coveredUs();
      Decoded.of(requireNonNull(decoder.accept(requireNonNull(report.expressions()))))
          .forEach((id, reading) -> reported.put(id, SeriesProbe.text(reading)));
    }
  }

  private String reportOf(String metric) {
    return requireNonNull(reported.get(sumOf(metric).id()));
  }

  private static EncodedExpression sumOf(String metric) {
    return EncodedExpression.of(
        Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of(metric)));
  }
}
