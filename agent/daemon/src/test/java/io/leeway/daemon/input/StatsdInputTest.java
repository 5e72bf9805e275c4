package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

/** The input on a real socket, whose backlog no thread reads in the background, as in a pause. */
class StatsdInputTest {
  private static final long SECOND_US = 1_000_000;
  private static final ServerExpression HITS = rateOf("hits");
  private static final ServerExpression WAITS = rateOf("wait_count");

  private final SeriesProbe probe = new SeriesProbe();
  private final DatagramSocket sender = new DatagramSocket();
  private final InetSocketAddress address = freeAddress();
  private StatsdInput input = inputOf(MetricNames.ANY);
  private String problem = "";

  StatsdInputTest() throws IOException {}

  @BeforeEach
  void fillTheWindows() throws IOException {
    input.addFeeds(probe.store);
    input.bind();
    probe.want(HITS, WAITS, SeriesSelector.of("depth"));
    send("depth:7|g");
    for (int second = 0; second < 25; second++) {
      sendFor(1);
      send("depth:+0|g");
      sample();
    }
    assertThat(probe.read(HITS)).isEqualTo("1000.0");
  }

  @AfterEach
  void close() {
    input.close();
    sender.close();
  }

  @Test
  void whatWasSentDuringAPauseIsNotCreditedToALaterTime() throws IOException {
    sendFor(4);
    assertThatRatesAreTrueOrUnknown(sample());
    assertThatRatesRecover();
  }

  @Test
  void aPauseJustAfterASampleBeganDoesNotCreditAnEarlierTime() throws IOException {
    SeriesProbe then = new SeriesProbe();
    then.nowUs = probe.nowUs + 1;
    InputSample begun = new InputSample(then);
    sendFor(1);
    assertThatRatesAreTrueOrUnknown(take(begun));
    assertThatRatesRecover();
  }

  @Test
  void aGaugeThatWaitedInTheSocketIsNotTakenToBeFresh() throws IOException {
    send("depth:8|g");
    sendFor(11);
    assertThat(sample().get("depth")).isNaN();
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aSeriesThatWaitedInTheSocketIsNotTakenToBeGone() throws IOException {
    probe.nowUs += 400 * SECOND_US;
    send("depth:8|g");
    sample();
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
  }

  @Test
  @EnabledOnOs(LINUX)
  void datagramsThatTheKernelDroppedLeaveRatesAndGaugesUnknown() throws IOException {
    overfillTheSocket();
    send("depth:+1|g");
    sendFor(1);
    InputSample sample = sample();
    assertThatRatesAreTrueOrUnknown(sample);
    assertThat(problem).contains("dropped");

    for (int second = 0; second < 12; second++) {
      send("depth:+0|g");
      sendFor(1);
      sample = sample();
      assertThatRatesAreTrueOrUnknown(sample);
      assertThat(sample.get("depth")).isNaN();
      assertThat(probe.read("depth")).isIn("NOT_EVALUATED", "MALFORMED");
    }
    assertThatRatesRecover();
  }

  @Test
  @EnabledOnOs(LINUX)
  void aDropEmptiesTheWindowsOfTheInputsOwnGaugesThoughTheyAreNotListed() throws IOException {
    input.close();
    input.removeFeeds();
    input = inputOf(new MetricNames(List.of("hits")));
    input.addFeeds(probe.store);
    input.bind();
    ServerExpression peak =
        WindowCall.of(
            WindowCall.Function.MAX_OVER_TIME,
            SeriesSelector.of("hit_rate"),
            Duration.ofSeconds(60));
    Feed gauges =
        probe.store.addFeedOfGauges(
            FeedConfig.of(Duration.ofSeconds(2)).withOnly("hit_rate"::equals));
    probe.want(peak);
    for (int second = 0; second < 120; second++) {
      if (second == 90) {
        assertThat(probe.read(peak)).isEqualTo("5.0");
        overfillTheSocket();
      }
      sendFor(1);
      sample();
      gauges.publish(gauges.newScrape().add("hit_rate", Labels.NONE, 5).build(), probe.nowUs);
    }

    assertThat(probe.read(peak)).isEqualTo("WINDOW_FILLING");
  }

  private StatsdInput inputOf(MetricNames listed) {
    return new StatsdInput(
        address,
        Labels.NONE,
        listed,
        Map.of("depth", "depth"),
        Map.of("hit_rate", "hits"),
        Staleness.DEFAULT,
        Sampling.DEFAULT,
        probe);
  }

  private void overfillTheSocket() throws IOException {
    for (int i = 0; i < 200; i++) {
      send("padding:1|c|" + "x".repeat(60_000));
    }
    for (int i = 0; i < 200; i++) {
      send("padding:1|c");
    }
  }

  private void assertThatRatesRecover() throws IOException {
    for (int second = 0; second < 12; second++) {
      sendFor(1);
      assertThatRatesAreTrueOrUnknown(sample());
    }
    sendFor(1);
    assertThat(sample().get("hit_rate")).isEqualTo(1_000);
    assertThat(probe.read(HITS)).isEqualTo("1000.0");
    assertThat(probe.read(WAITS)).isEqualTo("1.0");
  }

  private void assertThatRatesAreTrueOrUnknown(InputSample sample) {
    assertThat(probe.read(HITS)).isIn("1000.0", "WINDOW_FILLING", "NOT_EVALUATED", "INPUT_FAILED");
    assertThat(probe.read(WAITS)).isIn("1.0", "WINDOW_FILLING", "NOT_EVALUATED", "INPUT_FAILED");
    assertThat((Double) sample.get("hit_rate")).isIn(1_000.0, Double.NaN);
  }

  private void sendFor(int seconds) throws IOException {
    for (int second = 0; second < seconds; second++) {
      send("hits:1000|c\nwait:5|ms");
      probe.nowUs += SECOND_US;
    }
  }

  private void send(String lines) throws IOException {
    byte[] bytes = lines.getBytes(UTF_8);
    sender.send(new DatagramPacket(bytes, bytes.length, address));
  }

  private InputSample sample() {
    return take(new InputSample(probe));
  }

  private InputSample take(InputSample sample) {
    try {
      input.read(sample);
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    input.publish(sample);
    return sample;
  }

  private static ServerExpression rateOf(String metric) {
    return WindowCall.of(
        WindowCall.Function.RATE, SeriesSelector.of(metric), Duration.ofSeconds(10));
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
