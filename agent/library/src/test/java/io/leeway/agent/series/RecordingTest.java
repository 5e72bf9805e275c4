package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingTest extends StoreFixture {
  private static final double[] ODD = {
    0.0,
    -0.0,
    Double.NaN,
    Double.POSITIVE_INFINITY,
    Double.MIN_VALUE,
    -Double.MAX_VALUE,
    0x1p53,
    0x1p53 - 1,
    0.1 + 0.2,
    1e-9,
    -12.34
  };

  private final Recording recording = new Recording();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyScrapeIsPlayedBackBitForBitEvenOnceSaved(int seed) {
    Random random = new Random(seed);
    List<String> recorded = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      Scrape scrape = i < 70 ? Scrape.EMPTY : messyScrape(random);
      nowUs += 1 + random.nextInt(2_000_000);
      ScrapeContext context =
          new ScrapeContext(feed, nowUs, random.nextInt(99), random.nextLong(), i / 50, i == 99);
      recording.add(scrape, context);
      recorded.add(textOf(scrape, context));
    }
    WireWriter out = new WireWriter();
    List<byte[]> parts = new ArrayList<>();
    recording.write(out, parts, List.of());
    Recording restored =
        Recording.read(WireReader.ofTrusted(out.toBytes()), parts.iterator(), feed);

    for (int from : List.of(0, 63, 64, 69, 70, 129, 299)) {
      for (Recording one : List.of(recording, restored)) {
        List<String> played = new ArrayList<>();
        one.play(
            "x", "x_created", from, feed, (scrape, context) -> played.add(textOf(scrape, context)));
        assertThat(played).isEqualTo(recorded.subList(from, 300));
      }
    }
  }

  @Test
  void aBusyCounterTakesAboutTwoBytesASampleAndItsOldSamplesGo() {
    for (int second = 0; second < 5_000; second++) {
      Scrape.Builder scrape =
          new Scrape.Builder(metric -> true).add("gone_" + second / 100, Labels.NONE, 1);
      for (int k = 0; k < 100; k++) {
        scrape.add("x", Labels.of("k", "" + k), (1_000_000.0 + second * (50 + k)) / 100);
      }
      recording.add(scrape.build(), new ScrapeContext(feed, second * 1_000_000L, 0, 0, 0, false));
    }

    assertThat(5_000 - recording.knownFrom("x")).isBetween(960L, 1_100L);
    assertThat(recording.weight()).isLessThan(100 * 1_100 * 5 / 2);
    assertThat(recording.has("gone_30")).isFalse();
  }

  @Test
  void beyondItsMemoryOnlyTheLargestMetricIsCutShort() {
    Random random = new Random(1);
    List<Labels> many = IntStream.range(0, 5_000).mapToObj(k -> Labels.of("k", "" + k)).toList();
    for (int second = 0; second < 700; second++) {
      Family noise = Family.of(many, random.doubles(many.size()).toArray());
      Family count = Family.of(List.of(Labels.NONE), new double[] {second});
      feed.publish(new Scrape(Map.of("y", noise, "x", count)), nowUs += 1_000_000);
      assertThat(Objects.requireNonNull(feed.recording()).weight())
          .isLessThanOrEqualTo(SeriesLimits.RECORDED_BYTES);
    }
    ServerExpression small = over(WindowCall.Function.RATE, 600);
    ServerExpression large =
        sum(WindowCall.of(WindowCall.Function.DELTA, Y, Duration.ofSeconds(600)));
    want(small, large);
    IntStream.range(700, 710).forEach(second -> scrape("x " + second));

    assertThat(read(small)).isEqualTo("1.0");
    assertThat(read(large)).isEqualTo("WINDOW_FILLING");
  }

  private static Scrape messyScrape(Random random) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    boolean isShuffled = random.nextInt(10) == 0;
    for (int k = 0; k < 30; k++) {
      double value =
          switch (random.nextInt(8)) {
            case 0 -> ODD[random.nextInt(ODD.length)];
            case 1 -> Double.longBitsToDouble(random.nextLong());
            case 2 -> random.nextInt() / 1_000.0;
            default -> k;
          };
      if (random.nextInt(60) > 0) {
        Range residual = random.nextInt(99) == 0 ? new Range(1e-9, 2e-9) : Arithmetic.ZERO;
        scrape.addTotal(
            "x", Labels.of("k", "" + (isShuffled ? random.nextInt(50) : k)), value, residual);
        if (random.nextInt(99) == 0) {
          scrape.stampLast("x", random.nextLong()).noteLastFall("x");
        }
      }
    }
    return switch (random.nextInt(12)) {
      case 0 -> scrape.withhold("x").build();
      case 1 -> scrape.mayRevealOldCounters("x").build();
      case 2 -> Scrape.EMPTY;
      default -> scrape.build();
    };
  }

  private static String textOf(Scrape scrape, ScrapeContext context) {
    Family family = scrape.family("x");
    List<Long> bits =
        Arrays.stream(family.values(), 0, family.series().size())
            .mapToObj(Double::doubleToRawLongBits)
            .toList();
    return List.of(
            context,
            scrape.mayBeOld(),
            family.isWithheld(),
            family.series(),
            bits,
            new TreeMap<>(family.residuals()),
            new TreeMap<>(family.stampsUs()),
            family.falls())
        .toString();
  }
}
