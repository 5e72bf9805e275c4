package io.leeway.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** An expression that decodes must survive the wire, and series that come, go and fail. */
final class ExpressionTarget implements Target {
  private static final double[] VALUES = {0, 1, -1, 2.5, 1e308, Double.NaN, 1 / 0.0};
  private static final int SCRAPES = 20;

  @Override
  public void accept(byte[] input) {
    ServerExpression expression;
    try {
      expression = ServerExpressionCodec.decode(input);
    } catch (MalformedMessageException refused) {
      return;
    }
    assertThat(ServerExpressionCodec.decode(ServerExpressionCodec.encode(expression)).text())
        .isEqualTo(expression.text());
    evaluate(expression, new SplittableRandom(Arrays.hashCode(input)));
  }

  @Override
  public List<byte[]> seeds() {
    LabelMatcher matcher = new LabelMatcher("k", LabelMatcher.Kind.MATCHES, "[01]");
    SeriesSelector x = new SeriesSelector("x", List.of(matcher), Duration.ofSeconds(1));
    ServerExpression rate = WindowCall.of(WindowCall.Function.RATE, x, Duration.ofSeconds(2));
    ServerExpression y = Call.of(Call.Function.CLAMP_MIN, SeriesSelector.of("y"), new Constant(0));
    Matching grouped =
        new Matching(LabelChoice.only(List.of("k")), Matching.Cardinality.GROUP_LEFT, List.of("n"));
    return Stream.of(
            Aggregation.of(
                Aggregation.Function.SUM, new Binary(Operator.ADD, rate, y, grouped), "n"),
            Binary.of(Operator.OR, new LabelReplace(rate, "n", "$1", "k", "(.)"), y))
        .map(ServerExpressionCodec::encode)
        .toList();
  }

  private static void evaluate(ServerExpression expression, SplittableRandom random) {
    ManualClock clock = new ManualClock();
    SeriesStore store = new SeriesStore(clock, "s1", Map.of());
    FeedConfig config = FeedConfig.of(Duration.ofSeconds(2));
    List<Feed> feeds = List.of(store.addFeed(config), store.addFeed(config));
    store.setExpressions(List.of(expression));
    for (int i = 0; i < SCRAPES; i++) {
      clock.pass(random.nextLong(1_100_000));
      Feed feed = feeds.get(i % feeds.size());
      if (random.nextInt(SCRAPES) == 0) {
        feed.fail();
      } else {
        feed.publish(randomScrape(random), clock.monotonicUs);
      }
      assertThat(store.read(expression, clock.monotonicUs, clock.monotonicUs + 1).values())
          .extracting(KeyedValue::key)
          .doesNotHaveDuplicates();
    }
  }

  private static Scrape randomScrape(SplittableRandom random) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    for (int left = random.nextInt(5); left > 0; left--) {
      Labels labels = Labels.of("k", "" + random.nextInt(3), "n", "" + random.nextInt(2));
      scrape.add(random.nextBoolean() ? "x" : "y", labels, VALUES[random.nextInt(VALUES.length)]);
    }
    return scrape.build();
  }
}
