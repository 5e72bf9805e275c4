package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exporters that have never answered, or that say they have failed. */
class ExporterHealthTest {
  private final FakeEndpoint endpoint = new FakeEndpoint();
  private Reader reader = readerExpecting("*");

  @AfterEach
  void close() {
    endpoint.close();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "nginx_up, 1, 0",
        "php_fpm_up, 1, 0",
        "pg_up{server='b'}, 1, 0",
        "up{job='federated'}, 1, 0",
        "probe_success, 1, 0",
        "node_scrape_collector_success{collector='disks'}, 1, 0",
        "node_textfile_scrape_error, 0, 1",
        "node_filesystem_device_error{device='b'}, 0, 1"
      })
  void whatAPageLacksIsUnknownOnlyWhileItReportsAFailure(String flag, int good, int bad) {
    reader.series.want("whole", "part", "kept", "never");
    read(flag + " " + good, "whole 9000", "part{k='a'} 1", "part{k='b'} 2", "kept 3");

    for (int second = 0; second < 3; second++) {
      InputSample sample = read(flag + " " + bad, "part{k='a'} 1", "part{k='c'} 2", "kept 3");
      assertThat(sample.get("parts")).isNaN();
      assertThat(valuesOf("whole", "part", "kept", "never"))
          .containsExactly("INPUT_FAILED", "INPUT_FAILED", "3.0", "");
      assertThat(reader.problem()).contains("reports a failure");
    }

    assertThat(read(flag + " " + good, "part{k='a'} 1").get("parts")).isEqualTo(1);
    assertThat(valuesOf("whole", "part")).containsExactly("", "[k, a]=1.0");
  }

  @ParameterizedTest
  @CsvSource({
    "cache_scan_success, counter, 1, 0",
    "cache_probe_success, counter, 0, 0",
    "cache_up, counter, 1, 0",
    "cache_scrape_error, counter, 0, 1",
    "cache_scan_success, untyped, 0, 0",
    "cache_scan_success, gauge, 0, 0",
    "cache_scan_success, untyped, 12, 0",
    "cache_nodes_up, gauge, 3, 0"
  })
  void aMetricThatIsOnlyNamedAsAFlagIsNoFailure(String name, String type, int first, int next) {
    String typed = "# TYPE %s %s\n%s ".formatted(name, type, name);
    reader.series.want("cache_scan_bytes");
    read(typed + first, "part 1", "cache_scan_bytes{k='a'} 1", "cache_scan_bytes{k='b'} 2");
    read(typed + next, "part 1", "cache_scan_bytes{k='a'} 1");

    assertThat(reader.problem()).isEmpty();
    assertThat(valuesOf("cache_scan_bytes")).containsExactly("[k, a]=1.0");
  }

  @Test
  void aJobThatFailsAndCostsNoSeriesIsNoFailureOfTheInput() {
    read("backup_success 1", "backup_bytes 5", "part 1");
    read("backup_success 0", "backup_bytes 0", "part 1");

    assertThat(reader.problem()).isEmpty();
  }

  @Test
  void aQueryThatIsAddedDuringAFailureDoesNotTakeAPartForTheWhole() {
    read("db_up 1", "size{k='a'} 1", "size{k='b'} 2");
    read("db_up 0", "size{k='a'} 1");
    reader.series.want("size");
    read("db_up 0", "size{k='a'} 1");
    assertThat(valuesOf("size")).containsExactly("INPUT_FAILED");
  }

  @Test
  void anAgentThatStartsDuringAFailureAwaitsTheMetricsThatAreNamedAfterTheExporter() {
    reader.series.want("nginx_connections_active", "nginx_up", "other");
    read("nginx_up 0");
    assertThat(valuesOf("nginx_connections_active", "nginx_up", "other"))
        .containsExactly("INPUT_FAILED", "0.0", "");
    read("nginx_up 1", "nginx_connections_active 9000");
    assertThat(valuesOf("nginx_connections_active")).containsExactly("9000.0");
  }

  @Test
  void seriesMayEndBesideAbsentHardwareALinkThatIsDownAndAnotherJobsFailure() {
    String absent = "node_scrape_collector_success{collector='zfs'} 0";
    reader.series.want("part", "backup_bytes");
    read(
        absent,
        "node_network_up{device='b'} 1",
        "backup_success 1",
        "backup_bytes 1",
        "part{k='a'} 1",
        "part{k='b'} 2");
    read(absent, "node_network_up{device='b'} 0", "backup_success 0", "part{k='a'} 1");
    assertThat(valuesOf("part", "backup_bytes")).containsExactly("[k, a]=1.0", "INPUT_FAILED");
  }

  @Test
  void anAgentThatStartsWhileACollectorFailsAwaitsItsMetrics() {
    reader.series.want("node_filesystem_avail_bytes");
    read("node_scrape_collector_success{collector='filesystem'} 0");
    assertThat(valuesOf("node_filesystem_avail_bytes")).containsExactly("INPUT_FAILED");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "node_scrape_collector_success{collector='mdadm'} 0, node_md_disks, node_xfs_reads",
        "node_scrape_collector_success{collector='nfs'} 0, node_nfs_requests, node_nfsd_threads",
        "node_scrape_collector_success{collector='meminfo'} 0, node_memory_bytes, other",
        "mysql_exporter_collector_success{collector='collect.slave_status'} 0, mysql_lag, other",
        "node_filesystem_device_error{device='b'} 1, node_filesystem_files, node_xfs_reads",
        "probe_success 0, probe_ssl_earliest_cert_expiry, other"
      })
  void aCollectorThatHasNeverWorkedCostsOnlyWhatItCouldOwn(String flag, String own, String alien) {
    reader.series.want(own, alien, "node_cpu_seconds");
    read(flag, "node_cpu_seconds{cpu='0'} 7");
    assertThat(valuesOf(own, alien, "node_cpu_seconds"))
        .containsExactly("INPUT_FAILED", "", "[cpu, 0]=7.0");
  }

  @Test
  void aCollectorThatStopsMidwayDoesNotGiveAPartForTheWhole() {
    reader.series.want("node_hwmon_celsius", "node_nf_conntrack_entries");
    read(
        "node_scrape_collector_success{collector='hwmon'} 0",
        "node_scrape_collector_success{collector='conntrack'} 0",
        "node_hwmon_celsius{chip='a'} 40",
        "node_nf_conntrack_entries 9");
    assertThat(valuesOf("node_hwmon_celsius", "node_nf_conntrack_entries"))
        .containsExactly("INPUT_FAILED", "9.0");
  }

  @Test
  void aTextFileThatHasNeverBeenReadMayHoldAnyMetric() {
    reader.series.want("backup_age", "job_age", "node_cpu_seconds");
    read("node_textfile_scrape_error 1", "job_age{job='a'} 1", "node_cpu_seconds{cpu='0'} 7");
    assertThat(valuesOf("backup_age", "job_age", "node_cpu_seconds"))
        .containsExactly("INPUT_UNREAD", "INPUT_FAILED", "[cpu, 0]=7.0");
  }

  @Test
  void aDeviceThatHasNeverBeenReadIsUnknownToTheSelectorsThatMayFindIt() {
    String files = "node_filesystem_files";
    String readOnly = "node_filesystem_readonly";
    SeriesSelector ofA =
        SeriesSelector.of(files, new LabelMatcher("device", LabelMatcher.Kind.EQUAL, "a"));
    reader.series.want(SeriesSelector.of(files), SeriesSelector.of(readOnly), ofA);
    read(
        "node_filesystem_device_error{device='a'} 0",
        "node_filesystem_device_error{device='b',device_error='timeout'} 1",
        "node_filesystem_files{device='a'} 5",
        "node_filesystem_readonly{device='b'} 1");
    assertThat(valuesOf(files, readOnly)).containsExactly("INPUT_FAILED", "[device, b]=1.0");
    assertThat(reader.series.read(ofA)).isEqualTo("[device, a]=5.0");

    read("node_filesystem_device_error{device='a'} 0", "node_filesystem_files{device='a'} 5");
    assertThat(valuesOf(files, readOnly)).containsExactly("[device, a]=5.0", "");
  }

  @Test
  void aFederatedTargetThatHasNeverBeenUpMayHaveAnyMetricWithItsLabels() {
    LabelMatcher ofWeb = new LabelMatcher("job", LabelMatcher.Kind.EQUAL, "web");
    SeriesSelector partOfWeb = SeriesSelector.of("part", ofWeb);
    SeriesSelector lagOfWeb = SeriesSelector.of("lag", ofWeb);
    reader.series.want(
        SeriesSelector.of("part"),
        SeriesSelector.of("lag"),
        SeriesSelector.of("up"),
        SeriesSelector.of("scrape_duration_seconds"),
        partOfWeb,
        lagOfWeb);
    InputSample sample =
        read(
            "up{job='web'} 1",
            "up{job='db'} 0",
            "scrape_duration_seconds{job='db'} 10",
            "part{job='web'} 5");
    assertThat(valuesOf("part", "lag", "scrape_duration_seconds"))
        .containsExactly("INPUT_FAILED", "INPUT_UNREAD", "[job, db]=10.0");
    assertThat(sample.get("parts")).isNaN();
    assertThat(reader.series.read("up")).contains("[job, db]=0.0");
    assertThat(reader.series.read(partOfWeb)).isEqualTo("[job, web]=5.0");
    assertThat(reader.series.read(lagOfWeb)).isEmpty();

    sample = read("up{job='web'} 1", "up{job='db'} 1", "part{job='web'} 5");
    assertThat(valuesOf("part", "lag")).containsExactly("[job, web]=5.0", "");
    assertThat(sample.get("parts")).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "nginx_up{host='b'} 0, nginx_connections",
        "`node_scrape_collector_success{collector='meminfo',host='b'} 0`, node_memory_bytes"
      })
  void oneHostsFailureOnAFederatedPageDoesNotLeaveTheOthersAsTheWhole(String flag, String metric) {
    reader.series.want(metric);
    read(flag, metric + "{host='a'} 5");
    assertThat(valuesOf(metric)).containsExactly("INPUT_FAILED");
  }

  @Test
  void aPageWhoseOneTargetHasNeverBeenUpMayLackAnyMetric() {
    reader.series.want("lag");
    read("up 0");
    assertThat(valuesOf("lag")).containsExactly("INPUT_UNREAD");
  }

  @Test
  void aMetricThatIsNamedInFullIsAwaitedFromACollectorThatHasNeverWorked() {
    reader = readerExpecting("node_*", "node_zfs_arc_size");
    reader.series.want("node_zfs_arc_size", "node_nfs_requests");
    read("node_scrape_collector_success{collector='zfs'} 0");
    assertThat(valuesOf("node_zfs_arc_size", "node_nfs_requests"))
        .containsExactly("INPUT_FAILED", "");
  }

  @Test
  void anExporterThatHasNeverAnsweredCostsOnlyTheMetricsThatItIsToldItMayHave() {
    reader = readerExpecting("redis_*");
    reader.series.want("redis_keys", "other", "up");
    endpoint.fail();
    reader.next();
    assertThat(valuesOf("redis_keys", "other", "up")).containsExactly("INPUT_FAILED", "", "0.0");

    read("other 7");
    assertThat(valuesOf("redis_keys", "other", "up")).containsExactly("", "7.0", "1.0");
  }

  @Test
  void anExporterThatHasNeverAnsweredAndIsToldNothingMayHaveAnyMetric() {
    reader.series.want("other");
    endpoint.fail();
    reader.next();
    assertThat(valuesOf("other")).containsExactly("INPUT_UNREAD");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "nginx_up, nginx_connections",
        "node_scrape_collector_success{collector='zfs'}, node_zfs_size",
        "up{job='db'}, lag"
      })
  void aFailureAtTheStartIsNotRememberedAsATimeWithNoSeries(String flag, String metric) {
    SeriesSelector earlier = new SeriesSelector(metric, List.of(), Duration.ofSeconds(10));
    reader.series.want(earlier);
    IntStream.range(0, 12).forEach(second -> read(flag + " 0"));

    for (int second = 0; second < 15; second++) {
      read(flag + " 1", metric + " 100");
      assertThat(reader.series.read(earlier)).isIn("WINDOW_FILLING", "100.0");
    }
    assertThat(reader.series.read(earlier)).isEqualTo("100.0");
  }

  @Test
  void oneFailureOfAnExporterThatHasWorkedLeavesTheRecordOfItsMetrics() {
    WindowCall peak =
        WindowCall.of(
            WindowCall.Function.MAX_OVER_TIME,
            SeriesSelector.of("nginx_connections"),
            Duration.ofSeconds(15));
    IntStream.range(0, 16).forEach(second -> read("nginx_up 1", "nginx_connections 100"));
    read("nginx_up 0");
    IntStream.range(0, 3).forEach(second -> read("nginx_up 1", "nginx_connections 1"));

    reader.series.want(peak);
    read("nginx_up 1", "nginx_connections 1");

    assertThat(reader.series.read(peak)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reload", "restart", "crash"})
  void whatAHealthyPageHadIsStillAwaitedAfterA(String event) {
    read("app_up 1", "orders 100", "part{k='a'} 1", "part{k='b'} 2");
    SeriesProbe next = event.equals("reload") ? reader.series : new SeriesProbe();
    next.nowUs = reader.series.nowUs;
    if (event.equals("restart")) {
      next.store.restore(reader.series.store.save());
    } else if (event.equals("crash")) {
      next.store.restoreNotes(reader.series.store.saveNotes());
    }
    Reader replaced = reader;
    reader = new Reader(inputExpecting("*"), next);
    replaced.removeFeeds();
    next.want("orders", "part", "other");

    read("app_up 0", "part{k='a'} 1");
    assertThat(valuesOf("orders", "part", "other"))
        .containsExactly("INPUT_FAILED", "INPUT_FAILED", "");
    read("app_up 1", "part{k='a'} 1");
    assertThat(valuesOf("orders", "part")).containsExactly("", "[k, a]=1.0");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "jmx_scrape_error 1, *, kafka_lag, INPUT_UNREAD",
        "app_up 0, kafka_*, kafka_lag, INPUT_FAILED",
        "php_fpm_up{pool='www'} 0, *, php_fpm_idle, INPUT_FAILED"
      })
  void anExporterThatHasNeverWorkedMayOwnMetricsOfOtherNames(
      String page, String listed, String metric, String reason) {
    reader = readerExpecting(listed);
    reader.series.want(metric);
    read(page);

    assertThat(valuesOf(metric)).containsExactly(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"up", "probe_success"})
  void aTargetThatHangsForHalfOfTheTimeIsAvailableForHalf(String metric) {
    WindowCall mean =
        WindowCall.of(
            WindowCall.Function.AVG_OVER_TIME, SeriesSelector.of(metric), Duration.ofSeconds(40));
    reader.series.want(mean);
    IntStream.range(0, 21).forEach(second -> read("probe_success 1"));

    endpoint.onRequest(() -> reader.series.nowUs += 5_000_000);
    for (int hang = 0; hang < 4; hang++) {
      read(metric.equals("up") ? "" : "probe_success 0");
      reader.series.nowUs -= 1_000_000;
    }
    endpoint.onRequest(() -> {});
    IntStream.range(0, 5).forEach(second -> read("probe_success 1"));

    assertThat(reader.series.read(mean)).isEqualTo("0.5");
  }

  @ParameterizedTest
  @ValueSource(longs = {1_050, 1_200, 1_500, 2_050})
  void slowReadsCountForAsLongAsTheyTookTogether(long readMs) {
    WindowCall count =
        WindowCall.of(
            WindowCall.Function.COUNT_OVER_TIME, SeriesSelector.of("up"), Duration.ofSeconds(60));
    reader.series.want(count);
    endpoint.onRequest(() -> reader.series.nowUs += readMs * 1_000);
    for (int i = 0; i < 70; i++) {
      read("part 1");
      reader.series.nowUs -= 1_000_000;
    }

    assertThat(Double.parseDouble(reader.series.read(count))).isBetween(54.0, 66.0);
  }

  @Test
  void aBackendThatIsDownLeavesTheMetricsThatItNeverHad() {
    String web = "lb_server_up{server='web'} 1\nlb_server_responses{server='web'} 7";
    reader.series.want("lb_server_responses");
    read(web, "lb_server_up{server='db'} 1", "lb_server_bytes{server='db'} 5");
    read(web, "lb_server_up{server='db'} 0", "lb_server_bytes{server='db'} 5");

    assertThat(valuesOf("lb_server_responses")).containsExactly("[server, web]=7.0");
  }

  @Test
  void aPartThatLostItsSeriesJustBeforeItWentDownIsStillAwaited() {
    String web = "lb_server_up{server='web'} 1\nlb_server_responses{server='web'} 7";
    reader.series.want("lb_server_responses");
    read(web, "lb_server_up{server='db'} 1", "lb_server_responses{server='db'} 5");
    read(web, "lb_server_up{server='db'} 1");
    read(web, "lb_server_up{server='db'} 0");

    assertThat(valuesOf("lb_server_responses")).containsExactly("INPUT_FAILED");
  }

  @Test
  void aProxyCountsForItsBackendsWhetherOrNotTheyHaveEverBeenUp() {
    reader.series.want("haproxy_server_http_responses_total");
    read("haproxy_server_up{server='db'} 0", "haproxy_server_http_responses_total{server='web'} 7");

    assertThat(valuesOf("haproxy_server_http_responses_total"))
        .containsExactly("[server, web]=7.0");
  }

  @Test
  void aNewExportersFailureLeavesTheWindowsOfWhatItTurnsOutNotToHave() {
    List<WindowCall> rates =
        Stream.of("only_other", "of_both")
            .map(
                it ->
                    WindowCall.of(
                        WindowCall.Function.RATE, SeriesSelector.of(it), Duration.ofSeconds(40)))
            .toList();
    reader.series.want(rates.get(0), rates.get(1));
    Feed other = reader.series.store.addFeed(FeedConfig.of(Duration.ofSeconds(5)));
    for (int second = 0; second < 62; second++) {
      Scrape.Builder scrape = other.newScrape().add("only_other", Labels.NONE, 1);
      other.publish(scrape.add("of_both", Labels.NONE, 1).build(), reader.series.nowUs);
      if (second < 50) {
        reader.series.nowUs += 1_000_000;
      } else {
        read(second < 58 ? "jmx_scrape_error 1" : "jmx_scrape_error 0\nof_both{k='a'} 1");
      }
    }

    assertThat(reader.series.read(rates.get(0))).isEqualTo("0.0");
    assertThat(reader.series.read(rates.get(1))).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aPagesAgeCountsFromItsReadingHoweverLateItIsPublished() throws IOException {
    SeriesProbe server = new SeriesProbe();
    Input input = inputExpecting("*");
    input.addFeeds(server.store);
    server.want("part");
    endpoint.serve("part 1\n");
    InputSample sample = new InputSample(server);
    input.read(sample);

    server.nowUs += 1_500_000;
    input.publish(sample);
    assertThat(server.read("part")).isEqualTo("1.0");
    server.nowUs += 600_000;
    assertThat(server.read("part")).isEqualTo("INPUT_FAILED");
  }

  @ParameterizedTest
  @CsvSource({"php_fpm, true", "php_fpm, false", "mail_queue, true", "mail_queue, false"})
  void aPartThatIsDownDoesNotLeaveTheOthersAsTheWhole(String exporter, boolean hasWorked) {
    String up = exporter + "_up";
    String busy = exporter + "_busy";
    reader.series.want(busy, "other");
    String healthy = up + "{socket_path='b'} 1\n" + busy + "{socket_path='b'} 5";
    if (hasWorked) {
      read(healthy, up + "{socket_path='a'} 1", busy + "{socket_path='a'} 7");
    }
    for (int second = 0; second < 3; second++) {
      read(healthy, up + "{socket_path='a'} 0");
      assertThat(valuesOf(busy, "other")).containsExactly("INPUT_FAILED", "");
    }
    read(up + "{socket_path='a'} 0");
    assertThat(valuesOf(busy)).containsExactly("INPUT_FAILED");

    read(healthy);
    assertThat(valuesOf(busy)).containsExactly("[socket_path, b]=5.0");
  }

  @Test
  void aBackendThatIsDownAndStillHasItsSeriesCostsNothing() {
    reader.series.want("lb_server_sessions");
    read(
        "lb_server_up{server='a'} 1",
        "lb_server_sessions{server='a'} 1",
        "lb_server_sessions{server='b'} 1");
    read("lb_server_up{server='a'} 0", "lb_server_sessions{server='a'} 0");

    assertThat(valuesOf("lb_server_sessions")).containsExactly("[server, a]=0.0");
  }

  @Test
  void anUnfamiliarExporterThatHasOnlyEverSaidThatItIsDownMayHaveAnyMetric() {
    reader.series.want("orders");
    read("shop_up 0", "shop_scrapes_total 1", "go_goroutines 7");
    assertThat(valuesOf("orders")).containsExactly("INPUT_UNREAD");

    read("shop_up 0", "node_load1 2");
    assertThat(valuesOf("orders")).containsExactly("");
  }

  @Test
  void aFederatedVerdictCountsOnceHoweverOftenItIsShown() {
    SeriesSelector up =
        SeriesSelector.of("up", new LabelMatcher("job", LabelMatcher.Kind.EQUAL, "db"));
    WindowCall count =
        WindowCall.of(WindowCall.Function.COUNT_OVER_TIME, up, Duration.ofSeconds(20));
    reader.series.want(count);
    for (int second = 0; second < 30; second++) {
      read("up{job='db'} 1 " + reader.series.wallUs() / 5_000_000 * 5_000);
    }

    assertThat(reader.series.read(count)).isEqualTo("[job, db]=4.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCacheThatStallsGivesNoRateThatLacksTheRiseBeforeAReset(boolean isReset) {
    WindowCall rate =
        WindowCall.of(WindowCall.Function.RATE, SeriesSelector.of("part"), Duration.ofSeconds(60));
    reader.series.want(rate);
    String line = "";
    for (int second = 0; second < 110; second++) {
      if (second < 70 || second >= 95) {
        int total = 1_000 * (isReset && second >= 95 ? second - 95 : second);
        line = "part " + total + " " + reader.series.wallUs() / 1_000;
      }
      read(line);
    }

    assertThat(reader.series.read(rate)).isEqualTo(isReset ? "-Infinity..Infinity?" : "1000.0");
  }

  @Test
  void aCacheThatStallsTwiceRunningGivesNoRateThatLacksTheRiseBeforeAReset() {
    WindowCall rate =
        WindowCall.of(WindowCall.Function.RATE, SeriesSelector.of("part"), Duration.ofSeconds(60));
    reader.series.want(rate);
    String line = "";
    for (int second = 0; second < 115; second++) {
      if (second <= 70 || second == 85 || second >= 110) {
        line = "part " + 1_000 * (second % 110) + " " + reader.series.wallUs() / 1_000;
      }
      read(line);
    }

    assertThat(reader.series.read(rate)).isEqualTo("-Infinity..Infinity?");
  }

  @Test
  void aDeployOfThousandsOfBackendsTakesLittleLongerToReadThanAnyPage() {
    reader.series.want("lb_server_up", "lb_server_sent", "lb_server_fails");
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] tookNs = new long[6];
    for (int page = 0; page < tookNs.length; page++) {
      StringBuilder text = new StringBuilder();
      for (String metric : List.of("up", "sent", "fails")) {
        for (int i = 0; i < 4_000; i++) {
          text.append("lb_server_%s{server='s%d-%d'} 1\n".formatted(metric, i, i % 2 * page / 5));
        }
      }
      long beganNs = threads.getCurrentThreadCpuTime();
      read(text.toString());
      tookNs[page] = threads.getCurrentThreadCpuTime() - beganNs;
    }

    assertThat(tookNs[5]).isLessThan(20 * tookNs[4]);
  }

  private Reader readerExpecting(String... patterns) {
    return new Reader(inputExpecting(patterns));
  }

  private Input inputExpecting(String... patterns) {
    return new PrometheusInput(
        Endpoint.of(endpoint.url()),
        false,
        Labels.NONE,
        new MetricNames(List.of(patterns)),
        SeriesFilter.NONE,
        Map.of("parts", SeriesName.parse("part")),
        Map.of(),
        Sampling.DEFAULT);
  }

  private InputSample read(String... lines) {
    endpoint.serve(String.join("\n", lines).replace('\'', '"') + "\n");
    return reader.next();
  }

  private List<String> valuesOf(String... metrics) {
    return List.of(metrics).stream().map(reader.series::read).toList();
  }
}
