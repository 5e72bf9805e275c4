package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The library in a program that runs out of heap or stack for a moment, or has no relay. */
class HostTroubleTest {
  private final AtomicBoolean isInTrouble = new AtomicBoolean(true);

  @Test
  void theLoopGoesOnAfterAnError() throws IOException {
    try (FakeRelay relay = new FakeRelay();
        AgentLoop loop = new AgentLoop(new InetSocketAddress("127.0.0.1", 0), "troubled")) {
      Source source =
          loop.add(
              config(relay),
              Clock.SYSTEM,
              datagram -> {
                if (datagram instanceof Report) {
                  failOnce();
                }
                return true;
              });
      source.gauge("g").set(7);
      relay.await(report -> report.readings().get(0).lo() == 7);
      assertThat(isInTrouble).isFalse();
    }
  }

  @Test
  void theSamplerGoesOnAfterAnError() throws IOException {
    try (FakeRelay relay = new FakeRelay();
        Agent agent = Agent.start(config(relay))) {
      agent.sample(
          scrape -> {
            failOnce();
            scrape.add("x", Labels.NONE, 7);
          });
      relay.awaitReading(SeriesSelector.of("x"), "7.0");
    }
  }

  @Test
  void aGaugeWhoseWriterFailedHalfWayIsUnknownUntilItIsSetAgain() {
    isInTrouble.set(false);
    Clock clock =
        new SeriesProbe() {
          @Override
          public long monotonicUs() {
            failOnce();
            return 0;
          }
        };
    History history = new History(clock, 16);
    history.add(1);
    isInTrouble.set(true);
    assertThatThrownBy(() -> history.add(2)).isInstanceOf(StackOverflowError.class);
    assertThat(history.latest(0, Long.MAX_VALUE)).isNaN();

    history.add(3);
    assertThat(history.latest(0, Long.MAX_VALUE)).isEqualTo(3);
  }

  @Test
  void aRetirementThatNoRelayHasAnsweredIsNotConfirmed() throws Exception {
    try (FakeRelay deaf = new FakeRelay();
        Agent agent = Agent.start(config(deaf))) {
      assertThat(agent.retire(Duration.ofMillis(100))).isFalse();
    }
  }

  private void failOnce() {
    if (isInTrouble.getAndSet(false)) {
      throw new StackOverflowError("planted");
    }
  }

  private static SourceConfig config(FakeRelay relay) {
    return SourceConfig.builder("s1").relay(relay.address()).gauges("g").build();
  }
}
