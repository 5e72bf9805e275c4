package io.leeway.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leeway.agent.FakeRelay;
import io.leeway.agent.SourceConfig;
import io.leeway.daemon.config.ConfigFile;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.Sampling;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole daemon, on real threads and sockets, as its relay sees it. */
class DaemonTest {
  @TempDir Path folder;
  private final FakeRelay relay = new FakeRelay();
  private final FakeEndpoint first = new FakeEndpoint();
  private final FakeEndpoint second = new FakeEndpoint();

  DaemonTest() throws IOException {}

  @AfterEach
  void close() {
    relay.close();
    first.close();
    second.close();
  }

  @Test
  void anEndpointThatHangsIsUnknownUntilItRecoversAndHoldsUpNoOther() throws IOException {
    first.serve("x 1");
    second.serve("x 2");
    try (Daemon ignored = start(scrape(first, "a") + scrape(second, "b"))) {
      relay.await(report -> value(report, 0) == 1 && value(report, 1) == 2);

      first.hang();
      second.serve("x 3");
      relay.await(report -> Double.isNaN(value(report, 0)) && value(report, 1) == 3);

      first.serve("x 4");
      relay.await(report -> value(report, 0) == 4);
    }
  }

  @Test
  void anInputThatNeverReturnsDoesNotLeaveItsValueFrozen() throws IOException {
    StickingInput input = new StickingInput();
    Sampling sampling = new Sampling(Duration.ofMillis(500), Duration.ofSeconds(1));
    SourceConfig source =
        SourceConfig.builder("s")
            .relay(relay.address())
            .gauges("a")
            .maxAge(sampling.maxAge())
            .build();
    try (Daemon ignored =
        Daemon.start(
            new DaemonConfig(
                source,
                sampling,
                List.of(input),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty()))) {
      relay.await(report -> value(report, 0) == 1);
      input.stuck = true;
      relay.await(report -> Double.isNaN(value(report, 0)));
    } finally {
      input.released.complete(true);
    }
  }

  @Test
  void aPageThatTheConfigNamesNoMetricOfIsReportedOnDemand() throws IOException {
    first.serve("x{code=\"500\"} 3\n");
    try (Daemon ignored = start("[[prometheus]]\nurl = '%s'\njob = 'web'".formatted(first.url()))) {
      relay.awaitReading(SeriesSelector.of("x"), "[code, 500, job, web]=3.0");
    }
  }

  @Test
  void aWindowHoldsWhatTheRunBeforeReadThoughNoQueryThenNeededIt()
      throws IOException, InterruptedException {
    String config =
        "state_dir = '%s'\n[[prometheus]]\nurl = '%s'"
            .formatted(folder.resolve("state"), first.url());
    config += "\ninterval = '30s'";
    first.serve("x 7\ny 1\n");
    long firstReadNs;
    try (Daemon ignored = start(config)) {
      relay.awaitReading(SeriesSelector.of("y"), "1.0");
      firstReadNs = System.nanoTime();
    }
    // An offset may be off by half its length, which must allow for a busy machine.
    Thread.sleep(10_000);
    first.serve("x 10\n");
    try (Daemon ignored = start(config)) {
      relay.awaitReading(SeriesSelector.of("x"), "10.0");
      Duration betweenReadings = Duration.ofMillis((System.nanoTime() - firstReadNs) / 1_000_000);
      // Each reading was seen a little late, and an offset from before the first would be unknown.
      Duration offset = betweenReadings.multipliedBy(4).dividedBy(5);
      relay.awaitReading(new SeriesSelector("x", List.of(), offset), "7.0");
    }
  }

  @Test
  void anExporterThatDoesNotComeBackFromARebootStillClaimsWhatItGave() throws IOException {
    Path state = folder.resolve("state");
    String input = "[[prometheus]]\nurl = '%s'\njob = '%s'\n";
    String config =
        "state_dir = '%s'\n".formatted(state)
            + input.formatted(first.url(), "cache")
            + input.formatted(second.url(), "queue");
    Aggregation clients = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("clients"));
    first.serve("clients 10\nhits 1\n");
    second.serve("clients 90\n");
    try (Daemon ignored = start(config)) {
      relay.awaitReading(clients, "100.0");
    }

    second.fail();
    for (int reboot = 1; reboot <= 2; reboot++) {
      Files.delete(state.resolve("checkpoint"));
      first.serve("clients 10\nhits 1%d\n".formatted(reboot));
      try (Daemon ignored = start(config)) {
        relay.awaitReading(SeriesSelector.of("hits"), "[job, cache]=1%d.0".formatted(reboot));
        relay.awaitReading(clients, "INPUT_FAILED");
      }
    }
  }

  @Test
  void aStateFolderThatCannotBeWrittenCostsNoValue() throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    first.serve("x 1");
    try (Daemon ignored = start("state_dir = '%s'\n".formatted(file) + scrape(first, "a"))) {
      relay.await(report -> value(report, 0) == 1);
    }
  }

  @Test
  void statsdArrivesOverUdp() throws IOException {
    InetSocketAddress address = freeAddress();
    try (Daemon ignored = start(statsd(address));
        DatagramSocket sender = new DatagramSocket()) {
      byte[] bytes = "other:1|c\ndepth:7|g".getBytes(UTF_8);
      sender.send(new DatagramPacket(bytes, bytes.length, address));
      relay.await(report -> value(report, 0) == 7);
    }
  }

  @Test
  void aPortInUseStopsItFromStarting() {
    assertThatIOException()
        .isThrownBy(() -> start(statsd(relay.address())))
        .withMessageContaining("cannot listen for StatsD");
  }

  @Test
  void aPlannedStopKeepsReportingUntilItIsRetired() throws Exception {
    first.serve("x 1");
    Daemon daemon = start("retire_on_stop = true\n" + scrape(first, "a"));
    relay.await(report -> value(report, 0) == 1);

    CompletableFuture<Void> stopped = CompletableFuture.runAsync(daemon::close);
    relay.await(Report::leaving);
    first.serve("x 2");
    Report last = relay.await(report -> value(report, 0) == 2);
    assertThat(stopped).isNotDone();

    relay.confirmRetirement(last);
    stopped.get(10, SECONDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# a comment\n", "limits.b = 5\n", "labels.pool = 'new'\n"})
  void aReloadKeepsTheWindowsOfTheInputsThatItDoesNotChange(String change) throws IOException {
    ServerExpression peak =
        WindowCall.of(
            WindowCall.Function.MAX_OVER_TIME, SeriesSelector.of("y"), Duration.ofSeconds(3));
    String kept = scrape(first, "a") + "job = 'kept'\n";
    first.serve("x 1\ny 7\n");
    second.serve("x 2\n");
    try (Daemon daemon = start(kept + scrape(second, "b"))) {
      relay.awaitReading(peak, "[job, kept]=7.0");

      daemon.reload(config(change + kept + scrape(second, "b") + "job = 'new'"));
      for (String reading = ""; !reading.equals("[job, kept]=7.0"); ) {
        reading = relay.nextReading(peak);
        assertThat(reading).isNotIn("WINDOW_FILLING", "not ordered", "");
      }
      relay.awaitReading(SeriesSelector.of("x"), "[job, kept]=1.0 [job, new]=2.0");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', timeout = '5s'", "window = '2s', ''"})
  void aReloadKeepsTheWindowsOfAPageThatIsOnlyReadOtherwise(String ofAgent, String ofPage)
      throws IOException {
    ServerExpression peak =
        WindowCall.of(
            WindowCall.Function.MAX_OVER_TIME, SeriesSelector.of("y"), Duration.ofSeconds(3));
    String page = scrape(first, "a") + "job = 'kept'\n";
    first.serve("x 1\ny 7\n");
    try (Daemon daemon = start(page)) {
      relay.awaitReading(peak, "[job, kept]=7.0");

      daemon.reload(config(ofAgent + "\n" + page + ofPage));
      first.serve("x 1\ny 8\n");
      for (String reading = ""; !reading.endsWith("8.0"); ) {
        reading = relay.nextReading(peak);
        assertThat(reading).isNotIn("WINDOW_FILLING", "INPUT_FAILED", "");
      }
    }
  }

  @Test
  void aReloadFreesAPortThoughItsInputHangsAndTakesItBackIfTheNewConfigFails() throws IOException {
    InetSocketAddress address = freeAddress();
    StickingInput input = new StickingInput();
    input.onClose = new DatagramSocket(address)::close;
    input.stuck = true;
    DaemonConfig good = config(statsd(address));
    DaemonConfig stuck =
        new DaemonConfig(
            good.source(),
            good.sampling(),
            List.of(input),
            false,
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
    try (Daemon daemon = Daemon.start(stuck);
        DatagramSocket sender = new DatagramSocket()) {
      daemon.reload(good);
      assertThatIOException().isThrownBy(() -> daemon.reload(config(statsd(relay.address()))));
      daemon.reload(config(statsd(address)));

      byte[] bytes = "depth:7|g".getBytes(UTF_8);
      sender.send(new DatagramPacket(bytes, bytes.length, address));
      relay.await(report -> value(report, 0) == 7);
    } finally {
      input.released.complete(true);
    }
  }

  private Daemon start(String rest) throws IOException {
    return Daemon.start(config(rest));
  }

  private DaemonConfig config(String rest) throws IOException {
    String text =
        "id = 's'\nrelays = ['127.0.0.1:%d']\ninterval = '500ms'\n%s"
            .formatted(relay.address().getPort(), rest);
    return ConfigFile.read(Files.writeString(folder.resolve("agent.toml"), text));
  }

  private static String scrape(FakeEndpoint endpoint, String metric) {
    return "[[prometheus]]\nurl = '%s'\ngauges.%s = 'x'\n".formatted(endpoint.url(), metric);
  }

  private static String statsd(InetSocketAddress address) {
    return "[statsd]\nlisten = '127.0.0.1:%d'\ngauges.queued = 'depth'"
        .formatted(address.getPort());
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (DatagramSocket socket = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0))) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }

  private static double value(Report report, int gauge) {
    return report.readings().get(gauge).lo();
  }

  /** As a read of a file on a dead disk would, it ignores every timeout and interrupt. */
  private static final class StickingInput implements Input {
    final CompletableFuture<Boolean> released = new CompletableFuture<>();
    volatile boolean stuck;
    Runnable onClose = () -> {};

    @Override
    public String name() {
      return "sticking";
    }

    @Override
    public List<String> metrics() {
      return List.of("a");
    }

    @Override
    public void read(InputSample sample) {
      if (stuck) {
        released.join();
      }
      sample.put("a", 1);
    }

    @Override
    public void close() {
      onClose.run();
    }
  }
}
