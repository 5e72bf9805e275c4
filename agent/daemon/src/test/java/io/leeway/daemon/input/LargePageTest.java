package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.graph.PassedLimit;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelMatcher.Kind;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy with thousands of server slots, each of which has a series for each of five states. */
class LargePageTest {
  private static final List<String> STATES = List.of("DOWN", "UP", "MAINT", "DRAIN", "NOLB");
  private static final ServerExpression DOWN = sum("status", is("state", "DOWN"));

  private final FakeEndpoint endpoint = new FakeEndpoint();
  private PrometheusInput input = inputOf(SeriesFilter.NONE);
  private Reader reader = new Reader(input);
  private SeriesProbe server = reader.series;

  @AfterEach
  void close() {
    endpoint.close();
  }

  @Test
  void eachSelectorGetsItsSeriesThoughAnotherIsOverTheLimit() {
    input.limitBytes(8 << 20);
    ServerExpression ofOneProxy = sum("status", is("proxy", "p3"), is("job", "lb"));
    ServerExpression byPattern = sum("status", new LabelMatcher("server", Kind.MATCHES, "s1."));
    ServerExpression ofAnotherJob = sum("status", is("job", "web"));
    server.want(DOWN, ofOneProxy, byPattern, ofAnotherJob, sum("status"));
    read(statusOf(10_000));

    assertThat(List.of(DOWN, ofOneProxy, byPattern, ofAnotherJob, sum("status")))
        .map(server::read)
        .containsExactly("1.0", "100.0", "10.0", "", "TOO_MANY_SERIES");
    assertThat(reader.problem()).startsWith("status is unknown").contains("limit of 8 MiB");
  }

  @Test
  void theAgentTellsWhichLimitEachExpressionIsOver() {
    input.limitBytes(20 << 20);
    ServerExpression byServer =
        Aggregation.of(
            Aggregation.Function.SUM, SeriesSelector.of("status", is("state", "DOWN")), "server");
    ServerExpression longWindow =
        WindowCall.of(
            WindowCall.Function.DERIV,
            SeriesSelector.of("status", new LabelMatcher("state", Kind.MATCHES, "UP|MAINT")),
            Duration.ofSeconds(30));
    server.want(byServer, longWindow, sum("status"));
    // A window takes its memory as it fills.
    for (int second = 0; second < 20 && server.store.passedLimits().size() < 3; second++) {
      read(statusOf(15_000));
    }

    assertThat(server.store.passedLimits())
        .isEqualTo(
            Map.of(
                PassedLimit.GROUPS,
                byServer,
                PassedLimit.WINDOWS,
                longWindow,
                PassedLimit.SERIES,
                sum("status")));
  }

  @Test
  void aLargerHeapHasRoomForMoreWindows() {
    ServerExpression ofAll = rate(SeriesSelector.of("sent"));
    server.store.allowWindows(128 << 20);
    input.limitBytes(64 << 20);
    server.want(ofAll);
    for (int second = 0; second < 12; second++) {
      read(linesOf(100_000, "sent{server=\"s%d\"} 1"));
    }

    assertThat(server.read(ofAll)).isEqualTo("0.0");
  }

  @Test
  void aSelectorThatComesDuringAReadIsNotGivenWhatAnotherFound() throws IOException {
    ServerExpression late = sum("status", is("state", "UP"));
    server.want(DOWN);
    endpoint.serve(statusOf(2_000));
    InputSample sample = new InputSample(server);
    input.read(sample);
    server.want(DOWN, late);
    input.publish(sample);
    assertThat(server.read(late)).isEqualTo("NOT_EVALUATED");

    reader.next();
    assertThat(server.read(late)).isEqualTo("1999.0");
    assertThat(reader.problem()).isEmpty();
  }

  @Test
  void aQuestionGivesWayToAStandingQueryThatHoldsMore() {
    input.limitBytes(3 << 20);
    ServerExpression asked =
        sum("status", is("state", "UP"), new LabelMatcher("proxy", Kind.MATCHES, "p[1-4]."));
    server.store.setExpressions(List.of(DOWN, asked), List.of(asked));
    read(statusOf(7_000));

    assertThat(server.read(DOWN)).isEqualTo("1.0");
    assertThat(server.read(asked)).isEqualTo("TOO_MANY_SERIES");
  }

  @Test
  void aWindowGoesOnWhileItsMetricGrowsPastEveryLimitAndShrinksAgain() {
    input.limitBytes(2 << 20);
    ServerExpression ofOne = rate(SeriesSelector.of("sent", is("server", "s1")));
    ServerExpression ofAll = rate(SeriesSelector.of("sent"));
    server.want(ofAll, ofOne);
    for (int second = 0; second < 30; second++) {
      int slots = second < 15 || second >= 25 ? 10 : second < 20 ? 6_000 : 20_000;
      read(linesOf(slots, "sent{server=\"s%d\"} " + 7 * second));
      if (second > 10) {
        assertThat(server.read(ofOne)).isEqualTo("7.0");
        assertThat(server.read(ofAll).equals("TOO_MANY_SERIES")).isEqualTo(slots == 20_000);
      }
    }
  }

  @Test
  void manyMetricsThatTogetherPassTheInputsLimitAllKeepWhatIsSelected() {
    List<ServerExpression> sums =
        IntStream.range(0, 30).mapToObj(i -> sum("m" + i, is("server", "s7"))).toList();
    server.want(sums.toArray(ServerExpression[]::new));
    read(
        String.join(
            "",
            IntStream.range(0, 30)
                .mapToObj(i -> linesOf(2_000, "m" + i + "{server=\"s%d\"} 3"))
                .toList()));

    assertThat(sums).map(server::read).containsOnly("3.0");
  }

  @Test
  void overlongLabelsCostOnlyTheSelectorsThatFindThem() {
    server.want(sum("hits", is("code", "200")), sum("hits"));
    read("hits{code=\"404\",path=\"" + "x".repeat(2_000) + "\"} 1\nhits{code=\"200\"} 5\n");

    assertThat(server.read(sum("hits", is("code", "200")))).isEqualTo("5.0");
    assertThat(server.read(sum("hits"))).isEqualTo("KEY_TOO_LARGE");
    assertThat(reader.problem()).contains("1000 characters of labels");
  }

  @Test
  void aLabelThatTheInputDisplacesIsSelectedByItsNewName() {
    ServerExpression pushed = sum("age", is("exported_job", "j5"));
    server.want(pushed);
    read(linesOf(6_000, "age{job=\"j%d\"} 4"));

    assertThat(server.read(pushed)).isEqualTo("4.0");
  }

  @Test
  void aLargeMetricThatLosesSeriesInAFailureIsUnknown() {
    server.want(DOWN);
    read("lb_up 1\n" + statusOf(3_000));
    read("lb_up 0\n" + statusOf(2_000));

    assertThat(server.read(DOWN)).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aPageBorrowsTheMemoryThatNoOtherHas() {
    SpareMemory spare = new SpareMemory(4 << 20);
    input.limitBytes(1 << 20);
    input.borrowFrom(spare);
    server.want(DOWN);
    read(statusOf(10_000));
    assertThat(server.read(DOWN)).isEqualTo("1.0");
    assertThat(spare.leftTo(inputOf(SeriesFilter.NONE))).isLessThan(2 << 20);

    input.removeFeeds();
    assertThat(spare.leftTo(inputOf(SeriesFilter.NONE))).isEqualTo(4 << 20);
  }

  @Test
  void memoryThatOneReadMayBeUsingIsNotLentTwice() {
    SpareMemory spare = new SpareMemory(4 << 20);
    input.limitBytes(1 << 20);
    input.borrowFrom(spare);
    server.want(DOWN);
    PrometheusInput other = inputOf(SeriesFilter.NONE);
    assertThat(spare.lendAllTo(other)).isEqualTo(4 << 20);
    read(statusOf(10_000));
    assertThat(server.read(DOWN)).isEqualTo("TOO_MANY_SERIES");

    spare.lend(other, 0);
    read(statusOf(10_000));
    assertThat(spare.lendAllTo(other)).isLessThan(2 << 20);
    read(statusOf(10_500));
    assertThat(server.read(DOWN)).isEqualTo("1.0");
  }

  @Test
  void whatIsDroppedOrNotKeptIsNotThere() {
    input =
        inputOf(
            new SeriesFilter(
                List.of(
                    Map.of("__name__", "stat.*", "state", "UP|MAINT"),
                    Map.of("__name__", "go_threads")),
                List.of(Map.of("proxy", "p[01]"), Map.of("__name__", "go_.*"))));
    reader = new Reader(input);
    server = reader.series;
    ServerExpression count =
        Aggregation.of(Aggregation.Function.COUNT, SeriesSelector.of("status"));
    server.want(count, sum("go_threads"), sum("go_routines"), sum("other"));
    for (int second = 0; second < 2; second++) {
      read(statusOf(300) + "go_threads 4\ngo_routines 9\nother 1\n");
      assertThat(List.of(count, sum("go_threads"), sum("go_routines"), sum("other")))
          .map(server::read)
          .containsExactly("600.0", "", "9.0", "");
    }
  }

  /** Bug 5252. */
  @Test
  void aFlagThatIsLeftOutStillShowsAFailure() throws IOException {
    readWith(new SeriesFilter(List.of(), List.of(Map.of("__name__", "redis_clients"))));
    server.want(sum("redis_clients"), sum("redis_up"));
    read("redis_up 1\nredis_clients 900\n");
    assertThat(server.read(sum("redis_clients"))).isEqualTo("900.0");
    assertThat(server.read(sum("redis_up"))).isEmpty();

    read("redis_up 0\n");

    assertThat(server.read(sum("redis_clients"))).containsIgnoringCase("input_failed");
  }

  @ParameterizedTest
  @CsvSource({"tmpfs, 5.0", "nfs, INPUT_FAILED"})
  void aFailedDeviceCountsUnlessItsSeriesAreLeftOut(String failedType, String expected)
      throws IOException {
    readWith(
        new SeriesFilter(
            List.of(
                Map.of("__name__", "node_filesystem_.*", "fstype", "tmpfs"),
                Map.of("__name__", ".*_error")),
            List.of()));
    server.want(sum("node_filesystem_files"));

    read(
        """
        node_load1 1
        node_filesystem_device_error{fstype="ext4"} 0
        node_filesystem_device_error{fstype="%s"} 1
        node_filesystem_files{fstype="ext4"} 5
        """
            .formatted(failedType));

    assertThat(server.read(sum("node_filesystem_files"))).containsIgnoringCase(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "node_scrape_collector_success{collector=\"systemd\"} 0; node_systemd_units; ''",
        "node_scrape_collector_success{collector=\"zfs\"} 0; node_zfs_size; input_failed",
        "node_filesystem_device_error{mountpoint=\"/run\"} 1; node_filesystem_size; ''",
        "node_filesystem_device_error{mountpoint=\"/run\"} 1; node_filesystem_files; ''",
        "node_filesystem_device_error{mountpoint=\"/data\"} 1; node_filesystem_files; input_failed",
        "up{job=\"db\"} 0; db_connections; ''",
        "up{job=\"db\"} 0; node_zfs_size; input_unread"
      })
  void aFailureLeavesUnknownOnlyWhatTheFilterWouldKeep(String flag, String metric, String expected)
      throws IOException {
    readWith(
        new SeriesFilter(
            List.of(),
            List.of(
                Map.of("__name__", "node_load1|node_zfs_.*"),
                Map.of("__name__", "node_filesystem_files", "mountpoint", "/data"))));
    server.want(sum(metric));

    read("node_load1 1\n" + flag + "\n");

    assertThat(server.read(sum(metric))).isEqualToIgnoringCase(expected);
  }

  private void readWith(SeriesFilter filter) {
    input = inputOf(filter);
    reader = new Reader(input);
    server = reader.series;
  }

  @Test
  void aCheckNamesALargeMetricAndAFailure() throws IOException {
    endpoint.serve("node_textfile_scrape_error 1\n" + statusOf(1_344));

    assertThat(String.join("\n", input.check()))
        .contains(
            "failure in node_textfile_scrape_error", "limit of 5,000 series", "status has 6,720");
  }

  /** The slot 342 is down, and the others are up. Each proxy has a hundred. */
  private static String statusOf(int slots) {
    StringBuilder page = new StringBuilder();
    for (int slot = 0; slot < slots; slot++) {
      for (String state : STATES) {
        page.append(
            "status{proxy=\"p" + slot / 100 + "\",server=\"s" + slot + "\",state=\"" + state);
        page.append(state.equals(slot == 342 ? "DOWN" : "UP") ? "\"} 1\n" : "\"} 0\n");
      }
    }
    return page.toString();
  }

  private static String linesOf(int count, String form) {
    return String.join(
        "", IntStream.range(0, count).mapToObj(i -> form.replace("%d", "" + i) + "\n").toList());
  }

  private void read(String page) {
    endpoint.serve(page);
    reader.next();
  }

  private static LabelMatcher is(String label, String value) {
    return new LabelMatcher(label, Kind.EQUAL, value);
  }

  private static ServerExpression sum(String metric, LabelMatcher... tests) {
    return Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of(metric, tests));
  }

  private static ServerExpression rate(SeriesSelector counters) {
    return Aggregation.of(
        Aggregation.Function.SUM,
        WindowCall.of(WindowCall.Function.RATE, counters, Duration.ofSeconds(10)));
  }

  private PrometheusInput inputOf(SeriesFilter filter) {
    return new PrometheusInput(
        Endpoint.of(endpoint.url()),
        false,
        Labels.of("job", "lb"),
        MetricNames.ANY,
        filter,
        Map.of(),
        Map.of(),
        Sampling.DEFAULT);
  }
}
