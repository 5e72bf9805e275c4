package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cumulative exponential histogram counts 100 a second, and widens its zero bucket at 150 s. */
class OtlpZeroBucketTest extends OtlpFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsThatMoveToTheZeroBucketAreNoReset(boolean hasStart) throws IOException {
    ServerExpression rate = rateOf("wait", 10);
    ServerExpression all = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("wait"));
    probe.want(rate, all);
    for (int timeS = 100; timeS <= 170; timeS += 5) {
      int moved = timeS < 150 ? 0 : 3;
      String point =
          with(
              "'count':%d,'zeroCount':%d,'zeroThreshold':%d"
                  .formatted(100 * timeS + 3, moved, timeS < 150 ? 0 : 2),
              exponential(timeS, 0, 0, (3 - moved) + "," + 100 * timeS));
      pushAfter(5, "a", hasStart ? startedAt(1, point) : point);
      assertThat(probe.read(rate)).matches("[A-Z_]+|100\\.0");
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
    assertThat(probe.read(all)).isEqualTo("17003.0");
  }
}
