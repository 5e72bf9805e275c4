package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Deltas that follow a gap, which may be rises or a callback's whole total. */
class OtlpDeltasTest extends OtlpFixture {
  @Test
  void aTotalIsNotOneStepsDeltaHoweverOftenItIsFoundAgain() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    int total = 1_000_000;
    for (int timeS = 100; timeS < 300; timeS += 5, total += 500) {
      boolean followsRestart = timeS % 50 == 0;
      int startS = timeS - (followsRestart ? 3 : 5);
      pushAfter(5, "a", startedAt(startS, counter(DELTA, timeS, followsRestart ? total : 500)));
      if (timeS >= 150) {
        assertThat(probe.read(rate)).isEqualTo(followsRestart ? "WINDOW_FILLING" : "100.0");
      }
    }
  }

  @Test
  void anIdleTotalThatIsSentOnceAfterEachRestartIsNoRise() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS < 150; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS - 3, counter(DELTA, timeS, 1_000_000)));
    }
    assertThat(probe.read(rate)).isEqualTo("WINDOW_FILLING");
    assertThat(String.join("; ", streams.problems(probe.nowUs))).contains("whole total");
    pushAfter(5, "a", startedAt(145, counter(DELTA, 150, 500)));
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void aSenderWithoutStartTimesMayHaveRestartedIfItsConnectionIsNew() throws IOException {
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS <= 170; timeS += 5) {
      connection = timeS < 150 ? 1 : 2;
      pushAfter(5, "a", counter(DELTA, timeS, timeS == 150 ? 1_000_000 : 500));
      assertThat(probe.read(rate)).isIn("NOT_EVALUATED", "INPUT_FAILED", "WINDOW_FILLING", "100.0");
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void anIdleDeltaIsNotZeroWhileItsSenderHasLatelyBeenLate() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 450; timeS += 5) {
      pushAfter(3, "a", counter(DELTA, timeS, 500));
      if (timeS >= 130 && (timeS <= 410 || timeS >= 425)) {
        assertThat(probe.read(rate)).isEqualTo(timeS <= 410 ? "INPUT_FAILED" : "100.0");
      }
      if (timeS <= 110) {
        String other = "'attributes':[{'key':'disk','value':{'stringValue':'b'}}]";
        pushAfter(2, "a", with(other, counter(DELTA, timeS, 500)));
      } else {
        publishAfter(2);
      }
    }
  }

  /** Some SDKs date a delta from its first event, which leaves a gap before every one. */
  @Test
  void steadyDeltasThatStartLateAreRisesOnceOneHasBeenLessThanTheLast() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS < 200; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS - 4, counter(DELTA, timeS, timeS < 130 ? 10 : 5)));
      if (timeS >= 115) {
        assertThat(probe.read(rate)).isEqualTo(timeS < 130 ? "WINDOW_FILLING" : "1.0");
      }
    }
  }

  @Test
  void rareEventsAreRisesOnceTwoHaveComeWithNoGapBetween() throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS < 300; timeS += 5) {
      if (timeS % 20 == 0 || timeS == 105) {
        pushAfter(5, "a", startedAt(timeS - 5, counter(DELTA, timeS, 1)), gauge(timeS, "x", 1));
      } else {
        pushAfter(5, "a", gauge(timeS, "x", 1));
      }
      if (timeS >= 150) {
        assertThat(probe.read(rate)).endsWith("0.05");
      }
    }
  }
}
