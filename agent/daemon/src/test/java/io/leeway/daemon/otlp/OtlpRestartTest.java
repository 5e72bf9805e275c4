package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application restarts under the same resource. */
class OtlpRestartTest extends OtlpFixture {
  /** Bug 6030. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void anExponentialHistogramKeepsNothingOfTheEarlierProcess(int idleS) throws IOException {
    ServerExpression rate = rateOf("wait", 10);
    ServerExpression all = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("wait"));
    probe.want(rate, all);
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      String depth = gauge(timeS, "mail", 1);
      if (timeS <= 130) {
        pushAfter(5, "a", depth, startedAt(1, exponential(timeS, 0, 0, "0,1000")));
      } else if (timeS <= 130 + idleS) {
        pushAfter(5, "a", depth);
      } else {
        pushAfter(5, "a", depth, startedAt(132 + idleS, exponential(timeS, 0, 0, "10")));
      }
      assertThat(probe.read(rate)).as("at %d s", timeS).matches("[A-Z_]*|0\\.0|1\\.0");
    }
    assertThat(probe.read(rate)).isEqualTo("0.0");
    assertThat(probe.read(all)).isEqualTo("10.0");
  }

  @Test
  void aBucketThatReachesItsOldCountAtOnceDoesNotSeemIdle() throws IOException {
    ServerExpression rate = rateOf("wait", 10);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", startedAt(1, exponential(timeS, 0, 0, "10,1000")));
    }
    for (int timeS = 135; timeS <= 140; timeS += 5) {
      pushAfter(5, "a", startedAt(132, exponential(timeS, 0, 0, "10")));
      assertThat(probe.read(rate)).matches("[A-Z_]+|1\\.0");
    }
  }

  /** Bug 6035. An SDK dates the first data point of a callback's total from its own time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTotalThatIsDatedFromItsFirstPointShowsARestart(boolean keepsCrashing) throws IOException {
    ServerExpression rate = rateOf("hits_total", 10);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", startedAt(100, counter(CUMULATIVE, timeS, 5)));
    }
    assertThat(probe.read(rate)).isEqualTo("0.0");

    for (int timeS = 135; timeS <= 170; timeS += 5) {
      pushAfter(5, "a", startedAt(keepsCrashing ? timeS : 135, counter(CUMULATIVE, timeS, 5)));
      if (keepsCrashing || timeS <= 140) {
        assertThat(probe.read(rate)).as("at %d s", timeS).matches("[A-Z_]+");
      }
    }
    assertThat(probe.read(rate)).matches(keepsCrashing ? "[A-Z_]+" : "0\\.0");
  }

  @Test
  void aSenderThatNeverKnowsItsStartIsNotTakenToRestart() throws IOException {
    ServerExpression rate = rateOf("hits_total", 10);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS, counter(CUMULATIVE, timeS, timeS)));
    }
    assertThat(probe.read(rate)).isEqualTo("1.0");
  }
}
