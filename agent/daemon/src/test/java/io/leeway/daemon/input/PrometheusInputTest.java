package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrometheusInputTest {
  private final FakeEndpoint endpoint = new FakeEndpoint();
  private final SeriesProbe clock = new SeriesProbe();
  private final Reader reader =
      new Reader(
          new PrometheusInput(
              Endpoint.of(endpoint.url()),
              false,
              Labels.of("job", "web"),
              MetricNames.ANY,
              SeriesFilter.NONE,
              Map.of("queued", SeriesName.parse("jobs{state=\"queued\"}")),
              Map.of("served", SeriesName.parse("served_total")),
              Sampling.DEFAULT),
          clock);

  @AfterEach
  void close() {
    endpoint.close();
  }

  @Test
  void aJobIsUnreadInItsProfileUntilItsPageComesAndKeepsItsNamesThroughAFailure() {
    SortedMap<String, String> labels = new TreeMap<>(Map.of("job", "web"));
    endpoint.fail();
    reader.next();
    assertThat(clock.store.profile().jobs())
        .containsExactly(new Job(labels, NameList.of(List.of("up")), true));

    endpoint.serve("depth{job=\"own\",queue=\"a\"} 3\n");
    reader.next();
    endpoint.fail();
    reader.next();
    assertThat(clock.store.profile().withoutValues().jobs())
        .containsExactly(new Job(labels, NameList.of(List.of("up", "depth")), false));
    Job job = clock.store.profile().jobs().get(0);
    assertThat(job.valuesOf("depth", "queue")).containsExactly("a");
    assertThat(job.valuesOf("depth", "exported_job")).containsExactly("own");
    assertThat(job.valuesOf("up", "queue")).isEmpty();
  }

  @Test
  void addsUpWhatIsSelectedAndNothingElse() {
    endpoint.serve(
        """
        # HELP jobs Jobs by state.
        # TYPE jobs gauge
        jobs{state="queued",queue="a"} 3
        jobs{ queue="odd \\"} 9\\\\" , state="queued", } 4e1 1000000
        jobs{state="running"} 500
        jobs_limit{state="queued"} +Inf
        """);
    assertThat(reader.next().get("queued")).isEqualTo(43);
  }

  @Test
  void anyMetricOnThePageCanBeAskedForWithoutBeingNamedInTheConfig() {
    endpoint.serve(
        """
        # TYPE wait_seconds histogram
        wait_seconds_bucket{le="0.5",job="own"} 3 # {trace_id="a}"} 0.4 1.7e9
        wait_seconds_bucket{le="+Inf",job="own"} 4 1.0e3
        wait_seconds_bucket_x 5\r
        wait_seconds_sum -Inf
        unwanted{broken
        # EOF
        """);
    reader.series.want("wait_seconds_bucket", "wait_seconds_bucket_x", "wait_seconds_sum", "none");
    reader.next();

    assertThat(reader.series.read("wait_seconds_bucket"))
        .isEqualTo(
            "[exported_job, own, job, web, le, 0.5]=3.0 [exported_job, own, job, web, le, +Inf]=4.0");
    assertThat(reader.series.read("wait_seconds_bucket_x")).isEqualTo("[job, web]=5.0");
    assertThat(reader.series.read("wait_seconds_sum")).endsWith("-Infinity.." + -0x1p990);
    assertThat(reader.series.read("none")).isEmpty();
  }

  @Test
  void aDeadExporterIsDownAndItsSeriesAreUnknown() {
    reader.series.want("up", "x");
    endpoint.serve("x 1\nup 1\n");
    reader.next();
    assertThat(reader.series.read("up")).isEqualTo("[job, web]=1.0");

    endpoint.fail();
    reader.next();
    assertThat(reader.series.read("up")).isEqualTo("[job, web]=0.0");
    assertThat(reader.series.read("x")).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aWrongLineOrAnExplosionSpoilsOnlyItsOwnMetric() {
    reader.series.want("wrong", "many", "fine");
    StringBuilder page = new StringBuilder("wrong{k=\"a\"} 1\nwrong{k=\"b\"} 2d\n");
    for (int i = 0; i <= SeriesLimits.INPUT_BYTES / Labels.of("k", "0").bytes(); i++) {
      page.append("many{k=\"").append(i).append("\"} 1\n");
    }
    endpoint.serve(page + "fine 3\n");
    reader.next();

    assertThat(reader.series.read("wrong")).isEqualTo("MALFORMED");
    assertThat(reader.series.read("many")).isEqualTo("TOO_MANY_SERIES");
    assertThat(reader.series.read("fine")).isEqualTo("[job, web]=3.0");
    assertThat(reader.problem()).contains("many is unknown, because", "limit of 24 MiB");
  }

  @Test
  void bytesThatAreNotUtf8SpoilTheirMetricButAReplacementCharacterDoesNot() {
    reader.series.want("x", "y");
    endpoint.serve(
        "x{k=\"\u00fe\"} 1\nx{k=\"\u00ff\"} 2\ny{k=\"\u00ef\u00bf\u00bd\"} 3\n"
            .getBytes(ISO_8859_1));
    reader.next();
    assertThat(reader.series.read("x")).isEqualTo("MALFORMED");
    assertThat(reader.series.read("y")).isEqualTo("[job, web, k, \ufffd]=3.0");
  }

  @Test
  void aGaugeLosesNoSeriesToRoundingOrToATwin() {
    String line = "jobs{state=\"queued\",k=\"%s\"} %s\n";
    endpoint.serve(line.repeat(4).formatted("a", 2, "b", 8, "c", 1e100, "d", -1e100));
    assertThat(reader.next().get("queued")).isEqualTo(10);
    endpoint.serve(line.repeat(2).formatted("a", 2, "a", 8));
    assertThat(reader.next().get("queued")).isNaN();
  }

  @Test
  void turnsCountersIntoARate() {
    endpoint.serve("served_total{code=\"200\"} 100\nserved_total{code=\"500\"} 5\n");
    reader.next();
    endpoint.serve("served_total{code=\"200\"} 130\nserved_total{code=\"500\"} 7");
    assertThat(reader.next().get("served")).isEqualTo(32);
  }

  @Test
  void aSeriesThatGoesIsUnknownAndNotZero() {
    endpoint.serve("served_total 1\n");
    assertThat(reader.next().get("queued")).isNaN();
    assertThat(reader.problem()).endsWith("no series for queued");
  }

  @Test
  void halfAPageIsNotHalfTheSum() {
    endpoint.serve("jobs{state=\"queued\"} 3\nserved_total 1\n");
    endpoint.cutShort();
    assertThat(reader.next().get("queued")).isNaN();
  }

  @Test
  void aLineThatDoesNotParseSpoilsItsGauge() {
    endpoint.serve("jobs{state=\"queued\"} 3\njobs{state=\"queued\",queue=\"b} 4\n");
    assertThat(reader.next().get("queued")).isNaN();
    assertThat(reader.problem()).contains("column");
  }

  @Test
  void aRateMovesThoughASeriesComesAndGoesAtEveryScrape() {
    double served = 0;
    for (int scrape = 0; scrape < 8; scrape++) {
      endpoint.serve(
          "served_total %d\nserved_total{job=\"%d\"} 0\n".formatted(900 * scrape, scrape));
      served = reader.next().get("served");
    }
    assertThat(served).isEqualTo(900);
  }

  @Test
  void aPagesOwnUpSeriesAreKeptBesideTheAgents() {
    reader.series.want("up");
    endpoint.serve("up{job=\"db\"} 0\n");
    reader.next();
    assertThat(reader.series.read("up"))
        .isEqualTo("[job, web]=1.0 [exported_job, db, job, web]=0.0");

    endpoint.fail();
    reader.next();
    assertThat(reader.series.read("up")).isEqualTo("INPUT_FAILED");

    endpoint.serve("up 0\n");
    reader.next();
    assertThat(reader.series.read("up")).isEqualTo("AMBIGUOUS");
  }

  @ParameterizedTest
  @ValueSource(strings = {"OK\n", "Service Unavailable", "Error 503 Service Unavailable\n"})
  void aPageWithTextButNoSampleIsNoExportersPage(String text) {
    reader.series.want("up", "x");
    endpoint.serve("x 700\n");
    reader.next();
    endpoint.serve(text);
    reader.next();
    assertThat(reader.series.read("x")).isEqualTo("INPUT_FAILED");
    assertThat(reader.series.read("up")).isEqualTo("[job, web]=0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n"})
  void aBlankPageDoesNotShowThatItsSeriesHaveEnded(String text) {
    reader.series.want("x");
    endpoint.serve("x 700\n");
    reader.next();
    endpoint.serve(text);
    reader.next();
    assertThat(reader.series.read("x")).isEqualTo("INPUT_FAILED");

    endpoint.serve("# TYPE x gauge\n");
    reader.next();
    assertThat(reader.series.read("x")).isEmpty();
  }

  @Test
  void aSampleThatWasStampedLongAgoIsNotCurrent() {
    reader.series.want("old", "text", "open");
    long nowS = clock.wallUs() / 1_000_000;
    endpoint.serve(
        "old 1 %d\ntext 2 %d\nopen 3 %d.5\n".formatted((nowS - 600) * 1_000, nowS * 1_000, nowS));
    reader.next();
    assertThat(reader.series.read("old")).isEqualTo("INPUT_FAILED");
    assertThat(reader.series.read("text")).isEqualTo("[job, web]=2.0");
    assertThat(reader.series.read("open")).isEqualTo("[job, web]=3.0");
  }

  @ParameterizedTest
  @EnumSource(names = {"RATE", "DERIV"})
  void aSlowScrapeMayHaveBeenTakenAtAnyTimeWhileItLasted(WindowCall.Function function) {
    ServerExpression speed =
        WindowCall.of(function, SeriesSelector.of("sent"), Duration.ofSeconds(10));
    reader.series.want(speed);
    for (int second = 1; second < 40; second++) {
      long takesUs = second == 20 ? 600_000 : 0;
      endpoint.onRequest(() -> clock.nowUs += takesUs);
      endpoint.serve("sent " + (1_000 * second + takesUs / 1_200) + "\n");
      clock.nowUs = (second - 1) * 1_000_000L;
      reader.next();
      if (second > 10) {
        KeyedValue value =
            clock.store.read(speed, clock.nowUs + 1, clock.nowUs + 1).values().get(0);
        assertThat(1_000.0).isBetween(value.lo(), value.hi());
        assertThat(value.hi() - value.lo()).isLessThan(second < 20 || second > 30 ? 1e-6 : 1_000);
      }
    }
  }

  @Test
  void longLabelsCostOnlyTheLargestMetrics() {
    Scrape.Builder scrape =
        new Scrape.Builder(metric -> true, metric -> true, SeriesLimits.INPUT_BYTES);
    Map<String, PageParser.Sample> samples = new HashMap<>();
    PageParser parser = new PageParser(scrape, samples, 0);
    for (String metric : List.of("a", "b", "c", "d")) {
      for (int i = 0; i < 4_900; i++) {
        parser.onLine("%s{k=\"%d%s\"} 1".formatted(metric, i, "x".repeat(900)));
      }
    }
    parser.onLine("small 1");
    Scrape built = scrape.build();
    assertThat(built.metrics().values())
        .anyMatch(family -> family.problem() == Unknown.TOO_MANY_SERIES);
    assertThat(built.family("small").series()).hasSize(1);
    assertThat(samples.size()).isLessThan(15_000);
  }

  @Test
  void aSlowScrapeDoesNotRaiseARateThatIsAGauge() {
    endpoint.serve("served_total 1000\n");
    reader.next();
    endpoint.onRequest(() -> clock.nowUs += 600_000);
    endpoint.serve("served_total 2600\n");
    assertThat((Double) reader.next().get("served")).isNaN();
    assertThat(reader.problem()).contains("window");

    endpoint.onRequest(() -> {});
    clock.nowUs = 2_000_000;
    double served = 0;
    for (int second = 3; second < 10; second++) {
      endpoint.serve("served_total " + 1_000 * second + "\n");
      served = reader.next().get("served");
    }
    assertThat(served).isEqualTo(1_000);
  }

  @ParameterizedTest
  @CsvSource({"RATE, 10, 5", "DERIV, 10, 40", "DERIV, 60, 10"})
  void evenAPromptScrapeIsUnsureOfItsTimeButStaysNarrow(
      WindowCall.Function function, int windowS, double widest) {
    ServerExpression speed =
        WindowCall.of(function, SeriesSelector.of("sent"), Duration.ofSeconds(windowS));
    reader.series.want(speed);
    endpoint.onRequest(() -> clock.nowUs += 20_000);
    for (int second = 1; second < 80; second++) {
      endpoint.serve("sent " + (1_000 * second + (second % 3 == 0 ? 20 : 0)) + "\n");
      clock.nowUs = (second - 1) * 1_000_000L;
      reader.next();
      if (second > windowS) {
        KeyedValue value =
            clock.store.read(speed, clock.nowUs + 1, clock.nowUs + 1).values().get(0);
        assertThat(1_000.0).isBetween(value.lo(), value.hi());
        assertThat(value.hi() - value.lo()).isLessThan(widest);
      }
    }
  }

  @Test
  void quotedNamesAreReadAndALineThatRepeatsAnotherCountsOnce() {
    reader.series.want("ok", "twice", "up");
    endpoint.serve(
        """
        {"queue.depth",queue="}"} 7
        ok{"service.name"="shop"} 5
        {k="v", "ok"} 6
        twice{k="a"} 5
        twice{k="a"} 5.0
        """);
    reader.next();

    assertThat(reader.series.read("ok"))
        .isEqualTo("[job, web, service.name, shop]=5.0 [job, web, k, v]=6.0");
    assertThat(reader.series.read("twice")).isEqualTo("[job, web, k, a]=5.0");
    assertThat(reader.series.read("up")).isEqualTo("[job, web]=1.0");
  }

  @Test
  void aGaugeSelectsABucketHoweverItsEdgeIsSpelt() {
    SeriesName selector = SeriesName.parse("wait_bucket{le=\"1.0\"}");
    assertThat(List.of("1", "1.0", "1e0", "1.00"))
        .allMatch(edge -> selector.selects(Labels.of("le", edge)));
    assertThat(List.of("10", "+Inf", ""))
        .noneMatch(edge -> selector.selects(Labels.of("le", edge)));
  }

  @Test
  void aCachedCounterGivesNoWrongRateAsAGauge() {
    for (int second = 1; second < 40; second++) {
      int sampledS = second / 12 * 12;
      endpoint.serve("served_total %d %d000\n".formatted(10 * sampledS, 1_000 + sampledS));
      assertThat(reader.next().get("served")).isIn(Double.NaN, 10.0);
    }
    assertThat(reader.problem()).contains("use rate()");
  }

  @Test
  void aSlowPageStandsForLongerAndOneThatHangsLosesItsSeriesBeforeItsUp() {
    reader.series.want("x", "up");
    endpoint.serve("x 5\n");
    endpoint.onRequest(() -> clock.nowUs += 4_000_000);
    reader.next();
    clock.nowUs += 5_000_000;
    assertThat(reader.series.read("x")).isEqualTo("[job, web]=5.0");

    endpoint.onRequest(() -> {});
    reader.next();
    clock.nowUs += 2_100_000;
    assertThat(reader.series.read("x")).isEqualTo("INPUT_FAILED");
    clock.nowUs += 8_000_000;
    assertThat(reader.series.read("up")).isEqualTo("[job, web]=1.0");
  }

  @Test
  void aPageIsReadAlikeWhateverThePagesBeforeItWere() {
    List<String> names =
        List.of("a{k=\"1\"}", "a{k=\"12\"}", "a{k=\"\u00ff\"}", "a", "b{k=\"1\"}", "b{k=\"2\"}");
    List<String> odd =
        List.of("1e", "", "-", "1 0", "NaN", " 2", "1\r", "1x", "+.5e-3", "1 # {} 1");
    Random random = new Random(1);
    Map<String, PageParser.Sample> kept = new HashMap<>();
    for (int page = 0; page < 5_000; page++) {
      StringBuilder text = new StringBuilder();
      for (String name : names) {
        for (int copies = random.nextInt(12) == 0 ? random.nextInt(3) : 1; copies > 0; copies--) {
          text.append(random.nextInt(9) == 0 ? name : name.replace('\u00ff', '?')).append(' ');
          text.append(
                  random.nextInt(30) == 0 ? odd.get(random.nextInt(odd.size())) : random.nextInt(3))
              .append('\n');
        }
      }
      assertThat(parse(text.toString(), kept))
          .as(text.toString())
          .isEqualTo(parse(text.toString(), new HashMap<>()));
    }
  }

  private static List<Object> parse(String page, Map<String, PageParser.Sample> samples) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    PageParser parser = new PageParser(scrape, samples, 0);
    byte[] bytes = page.getBytes(StandardCharsets.ISO_8859_1);
    new LineSplitter().feed(bytes, bytes.length, parser::onLine, parser::takeUsualLines);
    List<Object> found = new ArrayList<>();
    for (String metric : List.of("a", "b")) {
      Scrape.Family family = scrape.build().family(metric);
      Collections.addAll(
          found,
          family.series(),
          Arrays.toString(family.values()),
          family.stampsUs(),
          "" + family.problem(),
          parser.linesOf(metric));
    }
    return found;
  }
}
