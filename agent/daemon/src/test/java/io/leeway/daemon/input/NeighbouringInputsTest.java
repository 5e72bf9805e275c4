package io.leeway.daemon.input;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.profile.NameList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One input of a server is in trouble, and another is healthy. */
class NeighbouringInputsTest {
  private static final String NO_ANSWER = "no answer";
  private static final WindowCall RATE =
      WindowCall.of(WindowCall.Function.RATE, SeriesSelector.of("sent"), Duration.ofSeconds(20));
  private static final WindowCall RATE_OF_A_RULE =
      WindowCall.of(RATE.function(), RATE.selector().allowingPartial(), RATE.window());

  private final FakeEndpoint healthyPage = new FakeEndpoint();
  private final FakeEndpoint troubledPage = new FakeEndpoint();
  private SeriesProbe server = new SeriesProbe();
  private Reader healthy = readerOf(healthyPage, "proxy", "*");

  @AfterEach
  void close() {
    healthyPage.close();
    troubledPage.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        NO_ANSWER,
        "node_textfile_scrape_error 1",
        "node_scrape_collector_success{collector='textfile'} 0",
        "jmx_scrape_error 1",
        "shop_up 0",
        "up 0",
        "up{job='db'} 0"
      })
  void theHealthyInputKeepsItsValuesAndWindowsDuringTheTroubleAndAfterIt(String trouble) {
    Reader troubled = readerOf(troubledPage, "other", "*");
    server.want(
        SeriesSelector.of("sessions"), SeriesSelector.of("backup_age"), RATE, RATE_OF_A_RULE);
    readBoth(25, troubled, trouble);
    assertThat(server.read("sessions")).isEqualTo("[job, proxy]=7.0");
    assertThat(server.read(RATE)).isEqualTo("[job, proxy]=10.0");
    assertThat(server.read(RATE_OF_A_RULE)).isEqualTo("[job, proxy]=10.0");
    assertThat(server.read("backup_age")).isEqualTo("INPUT_UNREAD");

    readBoth(1, troubled, "backup_age 5");
    assertThat(server.read(RATE)).isEqualTo("[job, proxy]=10.0");
  }

  @Test
  void aPageThatHasOnlyEverBeenEmptyCostsNothingWhenItFails() {
    Reader troubled = readerOf(troubledPage, "other", "*");
    server.want("sessions");
    readBoth(2, troubled, "# Nothing yet.");
    readBoth(2, troubled, NO_ANSWER);

    assertThat(server.read("sessions")).isEqualTo("[job, proxy]=7.0");
  }

  @Test
  void aPageWithMoreNamesThanCanBeListedCostsOnlyWhatItHas() {
    Reader troubled = readerOf(troubledPage, "other", "*");
    String names =
        IntStream.range(0, 40_000).mapToObj(id -> "user_" + id + " 1\n").collect(joining());
    server.want(SeriesSelector.of("sessions"), RATE_OF_A_RULE);
    readBoth(23, troubled, names + "sessions 3");

    assertThat(server.read("sessions").split(" (?=\\[)"))
        .containsOnly("[job, proxy]=7.0", "[job, other]=3.0");
    assertThat(server.read(RATE_OF_A_RULE)).isEqualTo("[job, proxy]=10.0");
  }

  @Test
  void theHealthyInputsRatesBridgeARestartDuringTheTrouble() {
    server.want(RATE);
    readBoth(25, readerOf(troubledPage, "node", "*"), "node_textfile_scrape_error 1");
    SeriesProbe earlier = server;
    server = new SeriesProbe();
    server.nowUs = earlier.nowUs;
    server.store.restore(earlier.store.save());
    healthy = readerOf(healthyPage, "proxy", "*");
    server.want(RATE);

    readBoth(2, readerOf(troubledPage, "node", "*"), "node_textfile_scrape_error 1");

    assertThat(server.read(RATE)).isEqualTo("[job, proxy]=10.0");
  }

  @ParameterizedTest
  @CsvSource({"proxy, *, no answer", "other, sess*, no answer", "other, *, shop_up 0"})
  void anInputOfTheSameJobOrKindOrThatListsTheMetricMayHaveItToo(
      String job, String listed, String trouble) {
    Reader troubled = readerOf(troubledPage, job, listed);
    server.want("sessions");
    healthyPage.serve("shop_up 1\nsessions 7\n");
    healthy.next();
    read(troubled, trouble);

    assertThat(server.read("sessions")).isEqualTo("INPUT_FAILED");
  }

  @ParameterizedTest
  @CsvSource({"no answer, INPUT_FAILED", "node_textfile_scrape_error 1, 7.0"})
  void onlyTheirPagesTellInputsWithoutJobsApart(String trouble, String value) {
    server = new SeriesProbe();
    healthy = readerOf(healthyPage, "", "*");
    server.want("sessions");
    readBoth(2, readerOf(troubledPage, "", "*"), trouble);

    assertThat(server.read("sessions")).isEqualTo(value);
  }

  @Test
  void anInputWhoseFirstReadHasNotEndedMayHaveAnyMetric() {
    readerOf(troubledPage, "other", "*");
    server.want("sessions");
    healthyPage.serve("sessions 7\n");
    healthy.next();

    assertThat(server.read("sessions")).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aMetricThatBothHaveGivenIsUnknownWhileOneFails() {
    Reader troubled = readerOf(troubledPage, "other", "*");
    server.want("sessions");
    readBoth(2, troubled, "shop_up 1\nsessions 3");
    readBoth(1, troubled, "shop_up 0");

    assertThat(server.read("sessions")).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aSelectorOfTheTroubledJobIsUnknown() {
    SeriesSelector ofOther =
        SeriesSelector.of("sessions", new LabelMatcher("job", LabelMatcher.Kind.EQUAL, "other"));
    server.want(ofOther);
    readBoth(2, readerOf(troubledPage, "other", "*"), NO_ANSWER);

    assertThat(server.read(ofOther)).isEqualTo("INPUT_FAILED");
  }

  @ParameterizedTest
  @CsvSource({
    "MATCHES, proxy|other, INPUT_FAILED",
    "MATCHES, .*r.*, INPUT_FAILED",
    "MATCHES, .*, 7.0",
    "MATCHES, .+, 7.0",
    "NOT_EQUAL, db, 7.0"
  })
  void aSelectorThatNamesBothJobsNeedsBothInputs(
      LabelMatcher.Kind kind, String jobs, String value) {
    SeriesSelector ofBoth = SeriesSelector.of("sessions", new LabelMatcher("job", kind, jobs));
    server.want(ofBoth);
    readBoth(2, readerOf(troubledPage, "other", "*"), NO_ANSWER);

    assertThat(server.read(ofBoth)).endsWith(value);
  }

  @Test
  void aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut() {
    server.want("sessions");
    readBoth(2, readerOf(troubledPage, "proxy-2", "*"), NO_ANSWER);

    assertThat(server.read("sessions")).isEqualTo("[job, proxy]=7.0");
    assertThat(jobsListedAsUnread()).containsExactly("proxy-2");
  }

  @ParameterizedTest
  @CsvSource({
    "redis-cache, redis-queue, redis_clients",
    "cache, redis2, redis_clients",
    "cache, queue, redis_clients",
    "haproxy, varnish, process_open_fds",
    "edge, varnish, haproxy_sessions",
    "prod-haproxy-exporter, prod-shop-exporter, haproxy_sessions"
  })
  void whereNoServerHasReadAJobTheOthersGoOnAndTheProfileListsItWhateverItIsCalled(
      String job, String unread, String metric) {
    server = new SeriesProbe();
    healthy = readerOf(healthyPage, job, "*");
    Reader troubled = readerOf(troubledPage, unread, "*");
    SeriesSelector each = SeriesSelector.of(metric);
    Aggregation total = new Aggregation(Aggregation.Function.SUM, LabelChoice.NONE, each);
    server.want(each, total);
    for (int second = 0; second < 3; second++) {
      healthyPage.serve(metric + " 7\n");
      healthy.next();
      read(troubled, NO_ANSWER);
    }

    assertThat(server.read(total)).endsWith("7.0");
    assertThat(server.read(each)).endsWith("7.0");
    assertThat(jobsListedAsUnread()).containsExactly(unread);

    read(troubled, "orders 1");
    assertThat(jobsListedAsUnread()).isEmpty();
  }

  /** Coordinators open the answers that these may change, if they list no metric of their own. */
  private List<String> jobsListedAsUnread() {
    return server.store.profile().unreadJobs().stream()
        .filter(job -> NameList.of(List.of("up")).includesAll(job.names()))
        .map(job -> job.labels().get("job"))
        .toList();
  }

  private void readBoth(int seconds, Reader troubled, String trouble) {
    for (int second = 0; second < seconds; second++) {
      healthyPage.serve("sessions 7\nsent " + (server.nowUs / 100_000) + "\n");
      healthy.next();
      read(troubled, trouble);
    }
  }

  /** Reads in the same second as the healthy input was read. */
  private void read(Reader troubled, String trouble) {
    if (trouble.equals(NO_ANSWER)) {
      troubledPage.fail();
    } else {
      troubledPage.serve(trouble.replace('\'', '"') + "\n");
    }
    server.nowUs -= 1_000_000;
    troubled.next();
  }

  private Reader readerOf(FakeEndpoint page, String job, String listed) {
    return new Reader(
        new PrometheusInput(
            Endpoint.of(page.url()),
            false,
            Labels.of("job", job),
            new MetricNames(List.of(listed)),
            SeriesFilter.NONE,
            Map.of(),
            Map.of(),
            Sampling.DEFAULT),
        server);
  }
}
