package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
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

  @Test
  void aSlowInstrumentMayHaveBeenReadAtAnyTimeWhileItLasted() throws IOException {
    ServerExpression rate =
        WindowCall.of(WindowCall.Function.IRATE, SeriesSelector.of("x"), Duration.ofSeconds(5));
    try (FakeRelay relay = new FakeRelay();
        Agent agent = Agent.start(config(relay))) {
      agent.sample(
          scrape -> {
            LockSupport.parkNanos(isInTrouble.getAndSet(!isInTrouble.get()) ? 300_000_000 : 0);
            scrape.add("x", Labels.NONE, (double) Clock.SYSTEM.monotonicUs());
          });
      relay.order(rate);
      String reading = relay.nextReading(rate);
      for (int report = 0; report < 300 && !reading.contains(".."); report++) {
        reading = relay.nextReading(rate);
      }
      String[] ends = reading.split("\\.\\.", 2);
      assertThat(1e6).isBetween(Double.parseDouble(ends[0]), Double.parseDouble(ends[1]));
    }
  }

  @Test
  void reportsGoOnWhileAnInputIsBeingEvaluated() throws IOException {
    ServerExpression last =
        WindowCall.of(
            WindowCall.Function.LAST_OVER_TIME, SeriesSelector.of("g"), Duration.ofSeconds(2));
    CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
    CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
    try (FakeRelay relay = new FakeRelay();
        Agent agent = Agent.start(config(relay))) {
      agent.gauge("g").set(7);
      relay.awaitReading(last, "7.0");
      Map<String, Scrape.Family> slow =
          new AbstractMap<>() {
            @Override
            public Set<Map.Entry<String, Scrape.Family>> entrySet() {
              hasBegun.complete(true);
              mayEnd.join();
              return Set.of();
            }
          };
      Feed feed = agent.series().addFeed(FeedConfig.of(Duration.ofHours(1)));
      new Thread(() -> feed.publish(new Scrape(slow), 0)).start();
      hasBegun.join();
      try {
        long untilUs = Clock.SYSTEM.monotonicUs() + 1_500_000;
        relay.await(report -> report.sentAtUs() > untilUs);
      } finally {
        mayEnd.complete(true);
      }
      agent.gauge("g").set(8);
      relay.awaitReading(last, "8.0");
    }
  }

  @Test
  void aRetirementIsNotConfirmedWhileTheEnrolmentMayBeOnItsWay() {
    SourceFixture server = new SourceFixture();
    server.enrolled = false;
    server.pass(0);
    server.order(1);
    server.source.leave();
    for (boolean enrolled : new boolean[] {false, true, false}) {
      assertThat(server.source.isRetired()).isFalse();
      server.enrolled = enrolled;
      server.passBeat();
      server.order(1);
    }
    assertThat(server.source.isRetired()).isTrue();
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
