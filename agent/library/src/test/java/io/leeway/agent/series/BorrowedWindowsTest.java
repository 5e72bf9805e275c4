package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another query's window over the whole metric never changes what a narrower query reads. */
class BorrowedWindowsTest extends StoreFixture {
  private static final LabelMatcher MINE =
      new LabelMatcher("k", LabelMatcher.Kind.MATCHES, "mine.*");

  private final StoreFixture alone = new StoreFixture() {};

  @ParameterizedTest
  @CsvSource({"RATE, 10, 0", "INCREASE, 20, 5", "MAX_OVER_TIME, 8, 0", "RATE, 1200, 0"})
  void whateverHappensToThatQueryOrToTheSeriesThatOnlyItSelects(
      WindowCall.Function function, int lengthS, int offsetS) {
    ServerExpression narrow = sum(call(function, lengthS, offsetS, MINE), "k");
    ServerExpression whole = sum(call(function, lengthS, offsetS));
    alone.want(narrow);
    want(whole, narrow);
    Random random = new Random(lengthS);
    int known = 0;
    for (int second = 0; second < 20_000; second++) {
      int event = random.nextInt(10 * lengthS);
      Scrape.Builder scrape = pageOf(second, random);
      switch (event) {
        case 0 -> want(narrow);
        case 1 -> want(narrow, whole);
        case 2 -> want(whole, narrow);
        case 3 -> scrape.add("x", Labels.of("k", "twin"), 1).add("x", Labels.of("k", "twin"), 2);
        case 4 -> scrape.add("x", Labels.of("k", "fallen"), 1).noteLastFall("x");
        case 5 -> List.of(store, alone.store).forEach(it -> it.relabel(Map.of("pool", "" + nowUs)));
        case 6 -> scrape.withhold("x");
        case 7 -> scrape.add("x", Labels.of("k", "mine, fallen"), 1).noteLastFall("x");
        default -> {}
      }
      for (StoreFixture server : List.of(this, alone)) {
        server.feed.publish(scrape.build(), server.nowUs += 1_000_000);
      }
      assertThat(read(narrow).split(" "))
          .as("at %d s", second)
          .containsExactlyInAnyOrder(alone.read(narrow).split(" "));
      known += read(narrow).startsWith("[") ? 1 : 0;
    }
    assertThat(known).isGreaterThan(10_000);
  }

  @Test
  void andManyNarrowQueriesTakeTheMemoryOfOne() {
    List<ServerExpression> all =
        new ArrayList<>(List.of(sum(call(WindowCall.Function.RATE, 60, 0))));
    Scrape page =
        scrapeOf(IntStream.range(0, 2_000).mapToObj(k -> "x k " + k + " 1").toArray(String[]::new));
    for (int second = 0; second < 110; second++) {
      if (second >= 70) {
        LabelMatcher most = new LabelMatcher("k", LabelMatcher.Kind.NOT_EQUAL, "" + second);
        all.add(sum(call(WindowCall.Function.RATE, 60, 0, most)));
      }
      store.setExpressions(all);
      feed.publish(page, nowUs += 1_000_000);
    }
    assertThat(all.stream().map(this::read)).hasSize(41).containsOnly("0.0");
  }

  private static Scrape.Builder pageOf(int second, Random random) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    for (String k : List.of("mine", "other", "mine" + second / 70, "other" + second / 50)) {
      if (random.nextInt(20) > 0) {
        scrape.add("x", Labels.of("k", k), second % 300 * k.length());
      }
    }
    return scrape;
  }

  private static ServerExpression call(
      WindowCall.Function function, int lengthS, int offsetS, LabelMatcher... matchers) {
    SeriesSelector selector =
        new SeriesSelector("x", List.of(matchers), Duration.ofSeconds(offsetS));
    return WindowCall.of(function, selector, Duration.ofSeconds(lengthS));
  }
}
