package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The store of the server {@code s1} at the site {@code ams}, with a clock that tests move. */
abstract class StoreFixture implements Clock {
  static final FeedConfig EXPORTER =
      FeedConfig.of(Duration.ofSeconds(2))
          .withNewCounters(FeedConfig.NewCounters.START_AT_FIRST_VALUE);
  static final SeriesSelector X = SeriesSelector.of("x");
  static final SeriesSelector Y = SeriesSelector.of("y");

  final SeriesStore store = new SeriesStore(this, "s1", Map.of("site", "ams"));
  Feed feed = store.addFeed(EXPORTER);
  long nowUs;

  @Override
  public long monotonicUs() {
    return nowUs;
  }

  @Override
  public long wallUs() {
    return 1_000_000_000 + nowUs;
  }

  static ServerExpression sum(ServerExpression operand, String... by) {
    return Aggregation.of(Aggregation.Function.SUM, operand, by);
  }

  static ServerExpression over(WindowCall.Function function, int seconds) {
    return WindowCall.of(function, X, Duration.ofSeconds(seconds));
  }

  /** Each line is a metric, its labels' names and values, and a value: {@code x code 500 12}. */
  static Scrape scrapeOf(String... lines) {
    Scrape.Builder scrape = new Scrape.Builder();
    for (String line : lines) {
      List<String> words = List.of(line.split(" "));
      Labels labels = Labels.of(words.subList(1, words.size() - 1).toArray(String[]::new));
      scrape.add(words.get(0), labels, Double.parseDouble(words.get(words.size() - 1)));
    }
    return scrape.build();
  }

  void want(ServerExpression... expressions) {
    store.setExpressions(List.of(expressions));
  }

  /** Publishes a second after the last time. */
  void scrape(String... lines) {
    nowUs += 1_000_000;
    feed.publish(scrapeOf(lines), nowUs);
  }

  /** Just after the present, as in {@code [500]=2.0 [200]=7.0}, or why it is unknown. */
  String read(ServerExpression expression) {
    return text(store.read(expression, nowUs + 1, nowUs + 1));
  }

  static String text(ExpressionReading reading) {
    if (reading.reason() != null) {
      return reading.reason().name();
    }
    return reading.values().stream().map(StoreFixture::text).collect(Collectors.joining(" "));
  }

  private static String text(KeyedValue value) {
    String range = value.lo() == value.hi() ? "" + value.lo() : value.lo() + ".." + value.hi();
    String key = value.key().values().isEmpty() ? "" : value.key() + "=";
    return key + range + (value.surely() == 0 ? "?" : "");
  }
}
