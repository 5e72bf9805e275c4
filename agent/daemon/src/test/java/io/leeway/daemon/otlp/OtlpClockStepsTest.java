package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.KeyedValue;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender counts 100 a second and pushes every 5 s, while its clock and the agent's disagree. */
class OtlpClockStepsTest extends OtlpFixture {
  private final ServerExpression rate = rateOf("hits_total", 20);

  @BeforeEach
  void wantTheRate() {
    probe.want(rate);
  }

  @ParameterizedTest(name = "by {0} s, and the first push to show it is at {1} s")
  @CsvSource({"6, 150", "-3, 150", "1, 150", "6, 155"})
  void aStepOfTheHostsClockGivesNoWrongRate(int stepS, int shownAtS) throws IOException {
    pushThroughAStep(stepS, stepS, shownAtS);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3, 2, 6, -20, 200})
  void aStepOfAnotherHostsClockGivesNoWrongRate(int stepS) throws IOException {
    pushThroughAStep(0, stepS, 150);
  }

  @Test
  void aLatePushWidensTheRateToCoverBothClocksAndCostsNoWindow() throws IOException {
    for (int timeS = 100; timeS <= 145; timeS += 5) {
      push(5, timeS, timeS, timeS);
    }
    push(9, 154, 150, 150);
    assertThat(probe.read(rate)).matches("83\\.3\\d+\\.\\.100\\.0");
    push(1, 155, 155, 155);
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  private void pushThroughAStep(int agentsS, int sendersS, int shownAtS) throws IOException {
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      if (timeS == 150) {
        assertThat(probe.read(rate)).isEqualTo("100.0");
      }
      push(
          5,
          timeS + (timeS >= 150 ? agentsS : 0),
          timeS + (timeS >= shownAtS ? sendersS : 0),
          timeS);
      for (KeyedValue value : probe.store.read(rate, probe.nowUs + 1, probe.nowUs + 1).values()) {
        assertThat(100.0).isBetween(value.lo(), value.hi());
      }
      assertThat(probe.read(rate)).isNotEmpty();
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  private void push(int afterS, int agentsTimeS, int stampS, int trueTimeS) throws IOException {
    wallUs = agentsTimeS * 1_000_000L;
    pushAfter(afterS, "a", counter(CUMULATIVE, stampS, 100 * trueTimeS));
  }
}
