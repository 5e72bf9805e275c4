package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A histogram gains one value of 50 every 5 s, but for one of -50 at 150 s. */
class OtlpFallingSumTest extends OtlpFixture {
  @Test
  void aNegativeValueIsNoResetOfTheSum() throws IOException {
    ServerExpression ofSum = rateOf("wait_sum", 10);
    ServerExpression ofCount = rateOf("wait_count", 5);
    probe.want(ofSum, ofCount);
    int count = 0;
    int sum = 0;
    for (int timeS = 100; timeS <= 190; timeS += 5) {
      count++;
      sum += timeS == 150 ? -50 : 50;
      pushAfter(
          5,
          "a",
          """
          {'name':'wait','histogram':{'aggregationTemporality':%d,'dataPoints':[
            {'timeUnixNano':'%d000000000','count':%d,'sum':%d}]}}
          """
              .formatted(CUMULATIVE, timeS, count, sum));
      if (timeS >= 130) {
        assertThat(probe.read(ofSum))
            .matches(timeS == 150 || timeS == 155 ? "[A-Z_]+|0\\.0" : "[A-Z_]+|10\\.0");
        assertThat(probe.read(ofCount)).startsWith("0.");
      }
    }
    assertThat(probe.read(ofSum)).isEqualTo("10.0");
  }
}
