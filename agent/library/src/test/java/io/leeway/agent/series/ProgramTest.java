package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.agent.series.graph.Sheet;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.ReadingsEncoder;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block that runs as a program, or sleeps, gives what its nodes would. */
class ProgramTest extends StoreFixture {
  private static final List<String> EDGES = List.of("1", "2", "+Inf");

  private Random random = new Random(0);
  private int clockReadsLeft = Integer.MAX_VALUE;

  @Override
  public long monotonicUs() {
    if (--clockReadsLeft == 0) {
      throw new OutOfMemoryError("planted");
    }
    return nowUs;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20})
  void programsAgreeWithNodesThatAreKeptAwake(int stepsBetweenOrders) {
    for (int seed = 0; seed < Integer.getInteger("fuzz.seeds", 500); seed++) {
      random = new Random(seed * 7_919L);
      compare(
          Stream.generate(() -> expression(random.nextInt(4))).limit(3).toList(),
          seed,
          stepsBetweenOrders);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3_600})
  void aSteadyScrapeAllocatesNextToNothingThoughWindowsAreFillingOrLackTheirMetrics(int seconds) {
    List<ServerExpression> all = new ArrayList<>(List.of(sum(over(RATE, seconds), "k"), sum(X)));
    for (int i = 0; i < 1_000; i++) {
      all.add(sum(WindowCall.of(RATE, SeriesSelector.of("other" + i), Duration.ofSeconds(10))));
    }
    store.setExpressions(all);
    List<Labels> series = IntStream.range(0, 500).mapToObj(i -> Labels.of("k", "" + i)).toList();
    Scrape page = new Scrape(Map.of("x", Scrape.Family.of(series, new double[series.size()])));
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = 0;
    for (int i = 0; i < 40; i++) {
      before = thread.getCurrentThreadAllocatedBytes();
      nowUs += 1_000_000;
      feed.publish(page, nowUs);
    }
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(2_000);
  }

  @Test
  void aMetricThatAppearsAfterHoursHasAWindowAtOnce() {
    feed.close();
    feed = store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    want(sum(over(RATE, 10)), sum(over(RATE, 640)));
    for (int i = 0; i < 7_209; i++) {
      scrape("y 1");
    }
    assertThat(read(sum(over(RATE, 10)))).isEmpty();
    scrape("y 1", "x 640");
    assertThat(read(sum(over(RATE, 10)))).isEqualTo("64.0");
    assertThat(read(sum(over(RATE, 640)))).isEqualTo("1.0");
  }

  @Test
  void aRunThatFailsHalfWayLeavesNothingBehind() {
    want("x", "y");
    scrape("x 1", "y 1");
    scrape("x 2", "y 2");
    clockReadsLeft = 3;
    assertThatThrownBy(() -> scrape("x 3", "y 3")).isInstanceOf(OutOfMemoryError.class);
    scrape("x 4", "y 4");
    assertThat(read("x") + " " + read("y")).isEqualTo("4.0 4.0");
  }

  private void compare(List<ServerExpression> expressions, int seed, int stepsApart) {
    SeriesStore running = new SeriesStore(this, "s1", Map.of());
    SeriesStore awake = new SeriesStore(this, "s1", Map.of());
    FeedConfig config = EXPORTER.withNewCounters(oneOf(FeedConfig.NewCounters.values()));
    List<Feed> feeds = List.of(running.addFeed(config), awake.addFeed(config));

    List<ExpressionReader> lines = new ArrayList<>();

    Sheet sheet = new Sheet();
    double[] totals = random.doubles(12, -300, 1_000).map(Math::rint).toArray();
    double unit = oneOf(1.0, 1.0, 0.01);
    for (int step = 0; step < 60; step++) {
      while (lines.size() < expressions.size() && step >= lines.size() * stepsApart) {
        ServerExpression added = expressions.get(lines.size());
        running.addExpressions(List.of(added));
        awake.addExpressions(List.of(added));
        sheet.add(lines.size(), 0, running.readerOf(added));
        lines.add(running.readerOf(added));
      }
      nowUs += random.nextInt(40) == 0 ? 2_500_000 : random.nextInt(300_000, 1_200_000);
      Scrape page = next(totals, unit);
      boolean fails = random.nextInt(50) == 0;
      awake.addFeed(EXPORTER.withOnly(metric -> false));
      feeds.forEach(fails ? Feed::fail : it -> it.publish(page, nowUs, 20_000));
      if (random.nextInt(10) == 0) {
        running.save();
      }
      long untilUs = nowUs + random.nextInt(-2_500_000, 2_100_000);
      long fromUs = untilUs - random.nextInt(200_000);
      assertSheetAgrees(sheet, lines, fromUs, untilUs);
      for (ServerExpression one : expressions.subList(0, lines.size())) {
        String where = "seed %d, step %d: %s".formatted(seed, step, one.text());
        assertAgree(running.read(one, fromUs, untilUs), awake.read(one, fromUs, untilUs), where);
      }
    }
  }

  private static void assertSheetAgrees(
      Sheet sheet, List<ExpressionReader> lines, long fromUs, long untilUs) {
    Readings together = new Readings();
    sheet.read(fromUs, untilUs, together);
    Readings apart = new Readings();
    for (int id = 0; id < lines.size(); id++) {
      apart.close(id, 0, lines.get(id).read(fromUs, untilUs, apart.values()));
    }
    assertThat(new ReadingsEncoder().encode(together))
        .isEqualTo(new ReadingsEncoder().encode(apart));
  }

  private static void assertAgree(ExpressionReading got, ExpressionReading wanted, String where) {
    assertThat(got.reason()).as(where).isEqualTo(wanted.reason());
    assertThat(got.values()).as(where).hasSameSizeAs(wanted.values());
    for (int i = 0; i < got.values().size(); i++) {
      KeyedValue one = got.values().get(i);
      KeyedValue other = wanted.values().get(i);
      double error = 1e-9 * (1 + Math.min(1e30, Math.abs(other.lo()) + Math.abs(other.hi())));
      assertThat(one.key()).as(where).isEqualTo(other.key());
      assertThat(one.surely()).as(where).isEqualTo(other.surely());
      assertThat(one.lo()).as(where).isCloseTo(other.lo(), within(error));
      assertThat(one.hi()).as(where).isCloseTo(other.hi(), within(error));
    }
  }

  /** A total that is negative stands for a series that is away. */
  private Scrape next(double[] totals, double unit) {
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    for (int i = 0; i < totals.length; i++) {
      int event = random.nextInt(500);
      totals[i] = event == 0 ? 1 : event < 3 ? -totals[i] : totals[i];
      if (totals[i] >= 0) {
        totals[i] += unit * random.nextInt(1, 100_000);
        Labels labels = Labels.of("k", "v" + i % 2, "le", EDGES.get(i % 3));
        page.add(i < 6 ? "x" : "y", labels, event == 3 ? Double.NaN : totals[i]);
      }
    }
    return page.build();
  }

  private ServerExpression expression(int depth) {
    if (depth == 0) {
      LabelMatcher some = new LabelMatcher("k", LabelMatcher.Kind.EQUAL, "v1");
      SeriesSelector selector = oneOf(X, X, Y, SeriesSelector.of("x", some));
      Duration length = Duration.ofSeconds(oneOf(4, 4, 9));
      return random.nextInt(3) == 0
          ? selector
          : WindowCall.of(oneOf(RATE, RATE, IRATE), selector, length);
    }
    ServerExpression operand = expression(depth - 1);
    Operator ofValues = Operator.values()[random.nextInt(Operator.AND.ordinal())];
    Constant number = new Constant(oneOf(-2.0, 0.3, 700.5, 60_000.5));
    return switch (random.nextInt(7)) {
      case 0 ->
          Aggregation.of(oneOf(Aggregation.Function.values()), operand, oneOf("k", "le", "z"));
      case 1 -> sum(operand, oneOf("k", "le", "z"));
      case 2 -> Binary.of(oneOf(Operator.values()), operand, expression(depth - 1));
      case 3 -> Binary.of(ofValues, operand, number);
      case 4 -> Binary.of(ofValues, number, operand);
      case 5 -> new Call(Call.Function.ABOVE, List.of(expression(0)));
      default -> new Call(oneOf(Call.Function.ABS, Call.Function.ABSENT), List.of(operand));
    };
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
