package io.leeway.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AgentLoopTest {
  /** Whatever time a source with this clock asks for, the loop finds it long overdue. */
  private static final Clock AN_HOUR_BEHIND =
      new Clock() {
        @Override
        public long monotonicUs() {
          return Clock.SYSTEM.monotonicUs() - 3_600_000_000L;
        }

        @Override
        public long wallUs() {
          return Clock.SYSTEM.wallUs();
        }
      };

  /** On a thread of its own, since a loop that is stuck in its timers cannot be closed either. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLoopThatNeverCatchesUpWithItsTimersStillHearsItsRelay() throws IOException {
    try (FakeRelay relay = new FakeRelay();
        AgentLoop loop = new AgentLoop(new InetSocketAddress("127.0.0.1", 0), "behind")) {
      SourceConfig config = SourceConfig.builder("s1").relay(relay.address()).gauges("g").build();
      Source source = loop.add(config, AN_HOUR_BEHIND, datagram -> true);

      relay.await(report -> true);

      assertThat(source.isEnrolled()).isTrue();
    }
  }

  @Test
  void aBugThatADatagramMeetsCostsWhatItMayHaveHalfChanged() throws IOException {
    AtomicBoolean isPlanted = new AtomicBoolean();
    Predicate<Datagram> meetsBug =
        datagram -> {
          if (datagram instanceof ReportRequest && isPlanted.getAndSet(false)) {
            throw new IllegalStateException("planted");
          }
          return true;
        };
    try (FakeRelay relay = new FakeRelay();
        AgentLoop loop = new AgentLoop(new InetSocketAddress("127.0.0.1", 0), "buggy")) {
      SourceConfig config = SourceConfig.builder("s1").relay(relay.address()).build();
      loop.add(config, Clock.SYSTEM, meetsBug);
      ServerExpression expression = SeriesSelector.of("x");
      relay.order(expression);
      int before = editionOf(relay.await(report -> report.expressions() != null));
      String reading = relay.nextReading(expression);

      isPlanted.set(true);

      relay.await(report -> editionOf(report) > before);
      assertThat(relay.nextReading(expression)).isEqualTo(reading).isNotEqualTo("not ordered");
      assertThat(loop.isWorking()).isTrue();
    }
  }

  private static int editionOf(Report report) {
    return requireNonNull(report.expressions()).edition();
  }
}
