package io.leeway.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.ManualClock;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpressionReporterTest {
  private static final long MS = 1_000;
  private static final SeriesSelector USED = SeriesSelector.of("used");
  private static final SeriesSelector LIMIT = SeriesSelector.of("limit");

  private final ManualClock clock = new ManualClock(1_800_000_000_000_000L);
  private final SourceConfig config =
      SourceConfig.builder("s1")
          .relay(SourceFixture.RELAY)
          .label("site", "a")
          .gauges("limit")
          .build();
  private final SeriesStore store = new SeriesStore(clock, config.id(), config.labels());
  private final Feed exporter = store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
  private final Gauge limit = new Gauge(new History(clock, config.historySlots()), () -> {});
  private final GaugeSeries gauges = new GaugeSeries(config, List.of(limit), store, null);
  private final ExpressionReporter reporter = new ExpressionReporter(store, gauges);
  private final ReadingsDecoder decoder = new ReadingsDecoder();

  @Test
  void aGaugeBesideASeriesHasItsValueOfTheInstant() {
    ServerExpression ratio = max(Binary.of(Operator.DIVIDE, USED, LIMIT));
    ServerExpression over = max(Binary.of(Operator.GREATER, USED, LIMIT));
    order(ratio);
    order(over);
    limit.set(100);
    sampleGaugeAndScrape("used", 100);

    clock.pass(100 * MS);
    limit.set(400);
    scrape("used", 400);
    assertThat(report(ratio)).isEqualTo("1.0");
    assertThat(report(over)).isEmpty();

    long beforeUs = clock.monotonicUs();
    clock.pass(100 * MS);
    limit.set(200);
    assertThat(report(ratio)).isEqualTo("2.0");
    assertThat(report(over)).isEqualTo("400.0");
    assertThat(report(ratio, beforeUs, beforeUs)).isEqualTo("1.0");
    assertThat(report(ratio, beforeUs, clock.monotonicUs())).isEqualTo("1.0..2.0");

    limit.clear();
    assertThat(report(ratio)).isEqualTo("INPUT_FAILED");
    limit.set(800);
    assertThat(report(ratio)).isEqualTo("0.5");
  }

  @Test
  void aTokensCostlyNewExpressionsKeepOutAnothersForOnlyAFewReports() {
    limit.set(1);
    sampleGaugeAndScrape("used", 1);
    IntStream.range(0, 120).forEach(n -> order(matching(n, "(?:.*){150}z"), 22));
    ServerExpression modest = matching(0, "(?:.*){10}z");
    order(modest, 11);

    assertThat(IntStream.range(0, 5).mapToObj(n -> report(modest))).endsWith("1.0");
  }

  @Test
  void costlyQuestionsOfGaugesDoNotDelayAStandingExpression() {
    limit.set(1);
    sampleGaugeAndScrape("used", 1);
    IntStream.range(0, 20)
        .forEach(n -> order(matching(n, "(?:.*){150}z"), ExpressionOrder.TOKEN_OF_QUESTIONS));
    ServerExpression modest = matching(0, "(?:.*){10}z");
    order(modest, 11);

    assertThat(report(modest)).isEqualTo("1.0");
  }

  @Test
  void aGaugeBesideItsOwnWindowHasItsValueOfTheInstant() {
    WindowCall lowest =
        WindowCall.of(WindowCall.Function.MIN_OVER_TIME, LIMIT, Duration.ofSeconds(2));
    ServerExpression rise = max(Binary.of(Operator.SUBTRACT, LIMIT, lowest));
    order(rise);
    for (int i = 0; i < 4; i++) {
      limit.set(100);
      sampleGaugeAndScrape("used", 1);
    }
    limit.set(130);
    assertThat(report(rise)).isEqualTo("30.0");
  }

  @Test
  void aSeriesHidesAGaugeOnlyWhileItIsThere() {
    ServerExpression twice = max(Binary.of(Operator.ADD, LIMIT, LIMIT));
    order(twice);
    limit.set(1);
    sampleGaugeAndScrape("used", 1);
    sampleGaugeAndScrape("limit", 5);
    limit.set(2);
    assertThat(report(twice)).isEqualTo("10.0");

    sampleGaugeAndScrape("used", 5);
    limit.set(3);
    assertThat(report(twice)).isEqualTo("6.0");
  }

  @Test
  void aWindowLastsThroughAReplacementWhoseOrdersComeApart() {
    ServerExpression plain = lowestOf(USED);
    ServerExpression replaced =
        lowestOf(
            SeriesSelector.of(
                "used",
                new LabelMatcher("site", LabelMatcher.Kind.EQUAL, "a"),
                SeriesSelector.preferringGauge(List.of("site"))));
    order(plain);
    scrapeFor(12);
    assertThat(report(plain)).isEqualTo("7.0");

    for (List<ServerExpression> change :
        List.of(List.of(plain, replaced), List.of(replaced, plain))) {
      drop(change.get(0));
      scrapeFor(2);
      order(change.get(1));
      scrapeFor(1);
      assertThat(report(change.get(1))).isEqualTo("7.0");
      scrapeFor(12);
    }

    drop(plain);
    scrapeFor(8);
    assertThat(exporter.wants("used")).isFalse();
  }

  @Test
  void aTestThatTheServerDoesNotPassStillCounts() {
    ServerExpression elsewhere =
        max(SeriesSelector.of("used", new LabelMatcher("site", LabelMatcher.Kind.EQUAL, "b")));
    ServerExpression ofSeries =
        max(SeriesSelector.of("used", new LabelMatcher("disk", LabelMatcher.Kind.NOT_EQUAL, "c")));
    order(max(USED));
    order(elsewhere);
    order(ofSeries);
    exporter.publish(
        new Scrape.Builder(exporter::wants).add("used", Labels.of("disk", "c"), 7).build(), 0);

    assertThat(report(max(USED))).isEqualTo("7.0");
    assertThat(report(elsewhere)).isEmpty();
    assertThat(report(ofSeries)).isEmpty();
  }

  private static ServerExpression lowestOf(SeriesSelector selector) {
    return max(WindowCall.of(WindowCall.Function.MIN_OVER_TIME, selector, Duration.ofSeconds(10)));
  }

  private void drop(ServerExpression expression) {
    reporter.obey(
        new ExpressionOrder("s1", 1, List.of(EncodedExpression.of(expression).id()), List.of()));
  }

  private void scrapeFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      sampleGaugeAndScrape("used", 7);
      EncodedReadings readings = reporter.read(clock.monotonicUs(), clock.monotonicUs());
      if (readings != null) {
        decoder.accept(readings);
      }
    }
  }

  /** Returns an expression of the gauge that matches a long label once. */
  private static ServerExpression matching(int number, String pattern) {
    ServerExpression brief = new LabelReplace(LIMIT, "k", "a".repeat(100), "k", "");
    ServerExpression labelled = new LabelReplace(brief, "k", "$1$1$1$1", "k", "(.*)");
    return max(new LabelReplace(labelled, "k", "" + number, "k", pattern));
  }

  private static ServerExpression max(ServerExpression operand) {
    return Aggregation.of(Aggregation.Function.MAX, operand);
  }

  private void order(ServerExpression expression) {
    order(expression, 0);
  }

  private void order(ServerExpression expression, int token) {
    ExpressionOrder.Addition added =
        new ExpressionOrder.Addition(EncodedExpression.of(expression), token);
    reporter.obey(new ExpressionOrder("s1", 1, List.of(), List.of(added)));
  }

  private void sampleGaugeAndScrape(String metric, double value) {
    clock.pass(1_000 * MS);
    gauges.poll(clock.monotonicUs(), BeatPhase.UNKNOWN);
    scrape(metric, value);
  }

  private void scrape(String metric, double value) {
    Scrape scrape = new Scrape.Builder(exporter::wants).add(metric, Labels.NONE, value).build();
    exporter.publish(scrape, clock.monotonicUs());
  }

  /** Reports an instant that is clear of the last change, and of the next. */
  private String report(ServerExpression expression) {
    clock.pass(100 * MS);
    String reading = report(expression, clock.monotonicUs(), clock.monotonicUs());
    clock.pass(MS);
    return reading;
  }

  private String report(ServerExpression expression, long fromUs, long untilUs) {
    ReadingsDecoder.Readings readings =
        decoder.accept(requireNonNull(reporter.read(fromUs, untilUs)));
    long id = EncodedExpression.of(expression).id();
    return SeriesProbe.text(requireNonNull(Decoded.of(requireNonNull(readings)).get(id)));
  }
}
