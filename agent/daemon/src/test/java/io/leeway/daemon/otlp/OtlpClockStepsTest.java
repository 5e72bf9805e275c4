package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sender counts 100 a second and pushes every 5 s, while its wall clock is stepped. */
class OtlpClockStepsTest extends OtlpFixture {
  private final ServerExpression rate = rateOf("hits_total", 20);
  private long stepUs;

  /** How long the agent is kept from running after each reading of its wall clock. */
  private long delayUs;

  private final Clock clock =
      new Clock() {
        @Override
        public long monotonicUs() {
          return probe.nowUs;
        }

        @Override
        public long wallUs() {
          long wallUs = probe.wallUs() + stepUs;
          probe.nowUs += delayUs;
          return wallUs;
        }
      };

  @ParameterizedTest(name = "by {0} s, and the first push to show it is at {1} s")
  @CsvSource({"6, 150", "-3, 150", "1, 150", "6, 155"})
  void aStepOfTheHostsClockGivesNoWrongRate(int stepS, int shownAtS) throws IOException {
    pushThroughAStep(stepS, stepS, shownAtS);
  }

  @Test
  @ExpectedToFail("Bug 1260: a step of another host's clock looks like a change in delay")
  void aStepOfAnotherHostsClockGivesNoWrongRate() throws IOException {
    pushThroughAStep(0, -3, 150);
  }

  @Test
  void aDelayBetweenTheReadingsOfTheTwoClocksIsNoStep() {
    StepDetector steps = new StepDetector(clock);
    for (int look = 0; look < 4; look++) {
      delayUs = look % 2 == 0 ? 200_000 : 0;
      assertThat(steps.hasStepped()).isFalse();
    }
  }

  @Test
  void aStepThatADelayHidesIsNoticedAtTheNextLook() {
    StepDetector steps = new StepDetector(clock);
    stepUs = 100_000;
    delayUs = 200_000;
    assertThat(steps.hasStepped()).isFalse();
    delayUs = 0;
    assertThat(steps.hasStepped()).isTrue();
    assertThat(steps.hasStepped()).isFalse();
  }

  private void pushThroughAStep(int agentsS, int sendersS, int shownAtS) throws IOException {
    StepDetector steps = new StepDetector(clock);
    probe.want(rate);
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      if (timeS == 150) {
        assertThat(probe.read(rate)).isEqualTo("100.0");
        stepUs = agentsS * 1_000_000L;
      }
      if (steps.hasStepped()) {
        streams.onClockStepped(probe.nowUs);
      }
      int stampS = timeS + (timeS >= shownAtS ? sendersS : 0);
      pushAfter(5, "a", counter(CUMULATIVE, stampS, 100 * timeS));
      assertThat(probe.read(rate)).matches("[A-Z_]+|100\\.0");
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }
}
