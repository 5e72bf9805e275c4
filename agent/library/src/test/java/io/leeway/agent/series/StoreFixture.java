package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.KeyedValue;
import java.time.Duration;
import java.util.List;

/** A store with one exporter. */
public abstract class StoreFixture extends SeriesProbe {
  static final FeedConfig EXPORTER =
      FeedConfig.of(Duration.ofSeconds(2))
          .withNewCounters(FeedConfig.NewCounters.START_AT_FIRST_VALUE);
  static final SeriesSelector X = SeriesSelector.of("x");
  public static final SeriesSelector Y = SeriesSelector.of("y");

  public Feed feed = store.addFeed(EXPORTER);

  public static ServerExpression sum(ServerExpression operand, String... by) {
    return Aggregation.of(Aggregation.Function.SUM, operand, by);
  }

  public static ServerExpression over(WindowCall.Function function, int seconds) {
    return WindowCall.of(function, X, Duration.ofSeconds(seconds));
  }

  /** Each line is a metric, its labels' names and values, and a value: {@code x code 500 12}. */
  static Scrape scrapeOf(String... lines) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    for (String line : lines) {
      List<String> words = List.of(line.split(" "));
      Labels labels = Labels.of(words.subList(1, words.size() - 1).toArray(String[]::new));
      scrape.add(words.get(0), labels, Double.parseDouble(words.get(words.size() - 1)));
    }
    return scrape.build();
  }

  /** Returns the one value of an expression. */
  KeyedValue valueOf(ServerExpression expression) {
    List<KeyedValue> values = store.read(expression, nowUs + 1, nowUs + 1).values();
    assertThat(values).as(read(expression)).hasSize(1);
    return values.get(0);
  }

  void assertIsCloseTo(ServerExpression expression, double expected, double error) {
    assertThat(valueOf(expression).lo()).isCloseTo(expected, within(error));
    assertThat(valueOf(expression).hi()).isCloseTo(expected, within(error));
  }

  void assertHolds(ServerExpression expression, double truth) {
    assertThat(truth).isBetween(valueOf(expression).lo(), valueOf(expression).hi());
  }

  /** Publishes a second after the last time. */
  public void scrape(String... lines) {
    nowUs += 1_000_000;
    feed.publish(scrapeOf(lines), nowUs);
  }
}
