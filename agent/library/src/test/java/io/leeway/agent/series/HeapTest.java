package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the store's charges against a real heap, which is half of the packaged daemon's. */
class HeapTest {
  enum Load {
    SAVING_SHARED_WINDOWS,
    RELABELLING_SHARED_WINDOWS,
    SENDERS_WITHOUT_THE_METRICS,
    SENDERS_WITH_THE_METRIC,
    LONG_OFFSETS
  }

  /** Carries one load in a process of its own. */
  public static final class Server extends StoreFixture {
    private List<ServerExpression> all = List.of();

    public static void main(String[] arguments) {
      Server server = new Server();
      switch (Load.valueOf(arguments[0])) {
        case SAVING_SHARED_WINDOWS -> server.saveSharedWindows();
        case RELABELLING_SHARED_WINDOWS -> server.relabelSharedWindows();
        case SENDERS_WITHOUT_THE_METRICS -> server.hearSenders(n -> rateOf("absent" + n, 300));
        case SENDERS_WITH_THE_METRIC -> server.hearSenders(n -> rateOf("x", 300 + n));
        case LONG_OFFSETS -> server.keepOffsets();
      }
    }

    private void saveSharedWindows() {
      shareAWindow();
      Server next = new Server();
      next.nowUs = nowUs;
      next.feed.outlastRestartsAs("page");
      next.store.restore(store.save());
      want(Y);
      feed.close();
      next.all = all;
      next.store.setExpressions(all);
      next.readLargePages(130);
      next.assertAllAreKnown();
    }

    private void relabelSharedWindows() {
      shareAWindow();
      store.relabel(Map.of("rack", "r7"));
      readLargePages(130);
      assertAllAreKnown();
    }

    private void shareAWindow() {
      feed.outlastRestartsAs("page");
      wantEach(
          111,
          n ->
              n == 0
                  ? rateOf("x", 120)
                  : rateOf("x", 120, new LabelMatcher("k", LabelMatcher.Kind.NOT_EQUAL, "" + n)));
      readLargePages(110);
    }

    private void hearSenders(IntFunction<ServerExpression> expression) {
      wantEach(4_096, n -> n == 0 ? sum(Y) : expression.apply(n));
      List<ServerExpression> many = all;
      want(sum(Y));
      List<Feed> senders = new ArrayList<>(List.of(feed));
      IntStream.range(1, 500).forEach(n -> senders.add(store.addFeed(EXPORTER)));
      senders.forEach(sender -> sender.publish(scrapeOf("x 1"), nowUs));
      store.setExpressions(many);
      scrape("x 1", "y 1");
      assertThat(read(sum(Y))).isEqualTo("1.0");
    }

    private void keepOffsets() {
      wantEach(
          1_500,
          n ->
              n == 0 ? sum(Y) : new SeriesSelector("x", List.of(), Duration.ofMillis(400_000 + n)));
      IntStream.range(0, 420).forEach(second -> scrape("x k a 1", "x k b 2", "y 1"));
      assertThat(read(sum(Y))).isEqualTo("1.0");
      assertThat(read(all.get(1))).isEqualTo("[k, a]=1.0 [k, b]=2.0");
    }

    private void wantEach(int count, IntFunction<ServerExpression> expression) {
      all = IntStream.range(0, count).mapToObj(expression).toList();
      store.setExpressions(all);
    }

    private void readLargePages(int count) {
      List<Labels> series =
          IntStream.range(0, 2_000).mapToObj(k -> Labels.of("k", "" + k)).toList();
      for (int page = 0; page < count; page++) {
        nowUs += 1_000_000;
        double[] values = IntStream.range(0, 2_000).mapToDouble(k -> nowUs / 97e6 * k).toArray();
        feed.publish(new Scrape(Map.of("x", Scrape.Family.of(series, values))), nowUs);
      }
    }

    private void assertAllAreKnown() {
      assertThat(all.stream().map(this::read)).allMatch(it -> it.matches("[\\d.]+"));
    }

    private static ServerExpression rateOf(String metric, int seconds, LabelMatcher... matchers) {
      return sum(
          WindowCall.of(
              WindowCall.Function.RATE,
              SeriesSelector.of(metric, matchers),
              Duration.ofSeconds(seconds)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void noLoadFillsTheHeap(Load load) throws Exception {
    Process server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName(),
                load.name())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(server.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(server.waitFor()).as("%s", output).isZero();
    } finally {
      server.destroyForcibly();
    }
  }
}
