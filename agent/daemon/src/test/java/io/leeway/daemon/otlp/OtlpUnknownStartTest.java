package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A sender that does not know when a total started dates it from its own first data point. */
class OtlpUnknownStartTest extends OtlpFixture {
  @Test
  void theSecondDataPointOfASequenceIsNoRestart() throws IOException {
    ServerExpression rate = rateOf("wait", 10);
    probe.want(rate);
    for (int timeS = 100; timeS <= 190; timeS += 5) {
      String point = with("'count':" + 100 * timeS, exponential(timeS, 0, 0, "" + 100 * timeS));
      pushAfter(5, "a", startedAt(timeS < 150 ? 100 : 150, point));
      assertThat(probe.read(rate)).matches("[A-Z_]+|100\\.0");
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }
}
