package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One honest sender, which gives its process and its start time, changes its connection. */
class OtlpConnectionsTest extends OtlpFixture {
  @Test
  void aSenderThatNeverKeepsItsConnectionHasARate() throws IOException {
    assertThat(rateAt(230, timeS -> timeS)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatReconnectsNowAndThenHasARate() throws IOException {
    assertThat(rateAt(230, timeS -> timeS / 15)).isEqualTo("100.0");
  }

  /** A collector may do this when two of its exports overlap. */
  @Test
  @ExpectedToFail("Bug 836: one request by a second connection looks like a second sender")
  void aSenderThatUsesASecondConnectionOnceKeepsItsRate() throws IOException {
    assertThat(rateAt(230, timeS -> timeS == 200 ? 2 : 1)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatUsedASecondConnectionOnceHasARateAWindowLater() throws IOException {
    assertThat(rateAt(300, timeS -> timeS == 200 ? 2 : 1)).isEqualTo("100.0");
  }

  private String rateAt(int endS, IntUnaryOperator connectionAt) throws IOException {
    ServerExpression rate = rateOf("hits_total", 60);
    probe.want(rate);
    for (int timeS = 100; timeS <= endS; timeS += 5) {
      connection = connectionAt.applyAsInt(timeS);
      pushAfter(5, "a", startedAt(1, counter(CUMULATIVE, timeS, 100 * timeS)));
    }
    return probe.read(rate);
  }
}
