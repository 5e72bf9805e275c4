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
import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How far back a report of series reaches, when a scrape has changed 1 to 2 just before it. */
class SeriesCoverTest {
  private static final EncodedExpression SUM =
      EncodedExpression.of(Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("x")));

  private final SourceFixture fixture = new SourceFixture();
  private final Feed page = fixture.source.series().addFeed(FeedConfig.of(Duration.ofSeconds(9)));
  private final ReadingsDecoder decoder = new ReadingsDecoder();

  SeriesCoverTest() {
    fixture.order(1);
    long incarnation = fixture.take(Hello.class).get(0).incarnation();
    List<ExpressionOrder.Addition> added = List.of(new ExpressionOrder.Addition(SUM, 0));
    fixture.deliver(RELAY, new ExpressionOrder("s1", incarnation, List.of(), added));
    publish(1);
    fixture.passBeat();
    fixture.take(Report.class).forEach(this::valueIn);
    fixture.order(1);
  }

  @Test
  void aScrapeLongBeforeTheBeatLeavesTheWholeCover() {
    Report report = reportAfterAScrape(100 * MS);

    assertThat(valueIn(report)).isEqualTo("2.0");
    assertThat(coverOf(report)).isEqualTo(ClockTimes.UNSEEN_LAG_US);
  }

  @Test
  void aScrapeWithinTheCoverShortensItAndLeavesTheValueExact() {
    Report report = reportAfterAScrape(10 * MS);

    assertThat(valueIn(report)).isEqualTo("2.0");
    assertThat(coverOf(report)).isBetween(ClockTimes.LEAST_COVER_US, 9 * MS);
  }

  @Test
  void aScrapeAtTheBeatIsSpanned() {
    Report report = reportAfterAScrape(MS / 2);

    assertThat(valueIn(report)).isEqualTo("1.0..2.0");
    assertThat(coverOf(report)).isEqualTo(ClockTimes.UNSEEN_LAG_US);
  }

  @Test
  void whatIsRememberedHasTheWholeCover() {
    long beatUs = reportAfterAScrape(10 * MS).instantUs();

    fixture.deliver(RELAY, new ReplayRequest("s1", "c1", 0, "", SUM.id(), beatUs, beatUs, 0));

    ByteBuffer reply = ByteBuffer.wrap(fixture.take(ReplayPiece.class).get(0).bytes().toArray());
    KeyedValue past = requireNonNull(WireReader.decode(reply, BeatValues::read).get(beatUs)).get(0);
    assertThat(List.of(past.lo(), past.hi())).containsExactly(1.0, 2.0);
  }

  private Report reportAfterAScrape(long leadUs) {
    fixture.pass(fixture.nextBeatUs() - leadUs - fixture.clock.trueUs);
    publish(2);
    fixture.passBeat();
    return fixture.take(Report.class).get(0);
  }

  private void publish(double value) {
    Scrape.Builder scrape = page.newScrape();
    scrape.add("x", Labels.NONE, value);
    page.publish(scrape.build(), fixture.clock.monotonicUs);
  }

  private static long coverOf(Report report) {
    return requireNonNull(report.dating()).coveredUs();
  }

  private String valueIn(Report report) {
    var readings = requireNonNull(decoder.accept(requireNonNull(report.expressions())));
    return SeriesProbe.text(requireNonNull(Decoded.of(readings).get(SUM.id())));
  }
}
