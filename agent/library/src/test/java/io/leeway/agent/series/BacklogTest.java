package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.RATE;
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
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rates of a new input are set up a few at a time, and read as if they had not been. */
class BacklogTest extends StoreFixture {
  private static final int METRICS = 6;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** An expression that has a store to itself is set up at the first scrape. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachReadsAsItWouldAloneWhateverHappensMeanwhile(int seed) {
    List<ServerExpression> all = rates();
    List<StoreFixture> stores = new ArrayList<>();
    for (ServerExpression one : all) {
      StoreFixture alone = new StoreFixture() {};
      alone.want(one);
      stores.add(alone);
    }
    store.setExpressions(all);
    stores.add(this);
    Random random = new Random(seed);
    for (int second = 0; second < 45; second++) {
      int event = random.nextInt(25);
      long stepUs = event == 0 ? 1_900_000 : event == 1 ? 20_000_000 : 1_000_000;
      Scrape page = pageOf(second, random);
      if (event == 2) {
        store.setExpressions(all.subList(0, random.nextInt(all.size())));
        store.setExpressions(all);
      }
      for (StoreFixture server : stores) {
        server.nowUs += stepUs;
        switch (event) {
          case 3 -> server.feed.fail();
          case 4 -> server.store.relabel(Map.of("pool", "p" + second));
          default -> server.feed.publish(page, server.nowUs);
        }
      }
      for (int i = 0; event != 2 && i < all.size(); i++) {
        assertThat(rounded(read(all.get(i))))
            .as("%s at %d s", all.get(i).text(), second)
            .containsExactlyInAnyOrder(rounded(stores.get(i).read(all.get(i))));
      }
    }
  }

  @Test
  void theFirstScrapeMakesOnlyAFewOfTheWindows() {
    store.setExpressions(rates());
    long[] cells = new long[20];
    for (int second = 0; second < cells.length; second++) {
      int at = second;
      feed.publish(pageOf(0, new Random(0)), nowUs += 1_000_000);
      store.measure((used, limit) -> cells[at] = used, (used, limit) -> {});
    }
    assertThat(cells[0]).isPositive().isLessThan(cells[cells.length - 1] / METRICS);
  }

  /** A program and its nodes may round their results apart in the last bits. */
  private static String[] rounded(String reading) {
    return Pattern.compile("\\d+\\.\\d+(\\.\\.\\d+\\.\\d+)?")
        .matcher(reading)
        .replaceAll(
            found -> {
              String[] ends = found.group().split("\\.\\.", -1);
              return Float.parseFloat(ends[0]) + ".." + Float.parseFloat(ends[ends.length - 1]);
            })
        .split(" ", -1);
  }

  private static List<ServerExpression> rates() {
    LabelMatcher some = new LabelMatcher("k", LabelMatcher.Kind.MATCHES, "a.*");
    List<ServerExpression> all = new ArrayList<>();
    for (int metric = 0; metric < METRICS; metric++) {
      for (Duration window : List.of(Duration.ofSeconds(3 + metric), Duration.ofSeconds(30))) {
        all.add(sum(WindowCall.of(RATE, SeriesSelector.of("m" + metric, some), window)));
        all.add(sum(WindowCall.of(RATE, SeriesSelector.of("m" + metric), window), "k"));
      }
    }
    return all;
  }

  private static Scrape pageOf(int second, Random random) {
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    for (int metric = 0; metric < METRICS; metric++) {
      for (String k : List.of("a", "b", "a" + second / 7)) {
        if (random.nextInt(10) > 0) {
          page.add("m" + metric, Labels.of("k", k), second % 20 * (metric + k.length()));
        }
      }
    }
    return page.build();
  }
}
