package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The doubt about a reading's time cancels between the rates of one page, and only those. */
class SharedSpanTest extends StoreFixture {
  private static final long READ_US = 20_000;

  @ParameterizedTest
  @CsvSource({"RATE, 10", "RATE, 300", "IRATE, 10", "INCREASE, 10", "INCREASE, 300"})
  void equalRisesGiveEqualRatesWheneverTheirWindowsBegan(
      WindowCall.Function function, int seconds) {
    ServerExpression all = sum(over(function, seconds));
    ServerExpression failed = sum(WindowCall.of(function, Y, Duration.ofSeconds(seconds)));
    ServerExpression percent =
        Binary.of(Operator.DIVIDE, Binary.of(Operator.MULTIPLY, new Constant(100), failed), all);
    ServerExpression others = Binary.of(Operator.SUBTRACT, all, failed);
    ServerExpression same = Binary.of(Operator.BOOL_EQUAL, all, failed);
    want(all);
    SplittableRandom random = new SplittableRandom(1);
    long calls = 0;
    for (int reading = 0; reading < 500; reading++) {
      if (reading == 17) {
        want(all, percent, others, same);
      }
      nowUs += 900_000;
      calls += random.nextInt(1, 100);
      feed.publish(
          scrapeOf("x k a " + calls, "x k b " + (700 + 2 * calls), "y " + 3 * calls),
          nowUs - READ_US,
          READ_US);
      if (reading > 400) {
        assertThat(read(percent)).isEqualTo("100.0");
        assertThat(read(others)).isEqualTo("0.0");
        assertThat(read(same)).isEqualTo("1.0");
        assertThat(valueOf(all).range().isExact() && function == RATE).isFalse();
      }
    }
  }

  @Test
  void theRatesOfTwoPagesKeepTheirOwnDoubts() {
    Feed other = store.addFeed(EXPORTER);
    ServerExpression ratio =
        Binary.of(Operator.DIVIDE, over(RATE, 10), WindowCall.of(RATE, Y, Duration.ofSeconds(10)));
    want(ratio);
    for (int second = 0; second < 12; second++) {
      nowUs += 1_000_000;
      feed.publish(scrapeOf("x " + second), nowUs - READ_US, READ_US);
      other.publish(scrapeOf("y " + second), nowUs - READ_US, READ_US);
    }
    assertHolds(ratio, 1.004);
    assertHolds(ratio, 0.9961);
  }
}
