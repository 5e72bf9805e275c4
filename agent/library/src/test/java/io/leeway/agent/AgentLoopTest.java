package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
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
}
