package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Deltas that follow a gap, which may be rises or a callback's whole total. */
class OtlpDeltasTest extends OtlpFixture {
  private static final String SECOND_DISK =
      "'attributes':[{'key':'disk','value':{'stringValue':'b'}}]";

  @Test
  void aRareEventWidensTheRateOfABusyCounterOnlyByItself() throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS < 300; timeS += 5) {
      String busy = startedAt(timeS - 5, counter(DELTA, timeS, 500));
      String rare = with(SECOND_DISK, startedAt(timeS - 5, counter(DELTA, timeS, 5)));
      pushAfter(5, "a", timeS % 20 == 0 ? rare + "," + busy : busy);
      if (timeS >= 150) {
        assertThat(probe.read(rate)).isEqualTo("100.0..100.25");
      }
    }
  }

  @Test
  void aDeltaThatMayBeAWholeTotalStartsOtherWindowsAgain() throws IOException {
    ServerExpression change =
        WindowCall.of(
            WindowCall.Function.DELTA, SeriesSelector.of("hits_total"), Duration.ofSeconds(5));
    probe.want(change);
    for (int timeS = 100; timeS <= 120; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS - 5, counter(DELTA, timeS, 500)));
    }
    pushAfter(5, "a", startedAt(123, counter(DELTA, 125, 1_000_000)));
    assertThat(probe.read(change)).isEqualTo("WINDOW_FILLING");
    pushAfter(5, "a", startedAt(125, counter(DELTA, 130, 500)));
    assertThat(probe.read(change)).endsWith("=500.0");
  }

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
        assertThat(probe.read(rate)).isEqualTo(followsRestart ? "0.0.." + total / 5.0 : "100.0");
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
    assertThat(probe.read(rate)).isEqualTo("0.0..200000.0");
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
      if (timeS >= 155 && timeS <= 165) {
        assertThat(probe.read(rate)).isEqualTo("75.0..50075.0");
      } else {
        assertThat(probe.read(rate))
            .isIn("NOT_EVALUATED", "INPUT_FAILED", "WINDOW_FILLING", "100.0");
      }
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
        pushAfter(2, "a", with(SECOND_DISK, counter(DELTA, timeS, 500)));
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
        assertThat(probe.read(rate)).isEqualTo(timeS < 130 ? "0.0..2.0" : "1.0");
      }
    }
  }

  @Test
  void rareEventsAreNotTakenForATotalThatIsFoundAgain() throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS < 300; timeS += 5) {
      if (timeS % 20 == 0) {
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
