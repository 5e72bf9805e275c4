package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window or an offset is of the time that was asked for, although few samples are kept. */
class WindowEndsTest extends StoreFixture {
  @ParameterizedTest
  @CsvSource({"30, 1, 0", "300, 1, 0", "1800, 1, 4", "1800, 100, 29", "86400, 1, 169"})
  void anOffsetHoldsTheValueOfItsOwnTime(int offsetS, int count, int widest) {
    ServerExpression then = sum(ago(offsetS));
    want(then);
    for (int second = 0; second < offsetS + 2_000; second++) {
      int clock = second;
      scrape(
          IntStream.range(0, count)
              .mapToObj(k -> "x k " + k + " " + (k == 0 ? clock : 0))
              .toArray(String[]::new));
      if (second > offsetS) {
        assertHolds(then, second - offsetS);
        assertThat(valueOf(then).range().width()).isLessThanOrEqualTo(widest);
      } else if (second < offsetS - 1) {
        assertThat(read(then)).isEqualTo("WINDOW_FILLING");
      }
    }
  }

  @Test
  void aShortWindowUnderALongOffsetMissesNoSpike() {
    ServerExpression peak =
        WindowCall.of(WindowCall.Function.MAX_OVER_TIME, ago(18_000), Duration.ofSeconds(10));
    want(peak);
    for (int second = 0; second < 20_000; second++) {
      scrape("x " + (second % 100 == 0 ? 1_000 : 0));
      if (second > 18_020) {
        assertHolds(peak, second % 100 < 10 ? 1_000 : 0);
      }
    }
  }

  @Test
  void aLongOffsetIsUnknownOnlyWhileItFallsInAGap() {
    want(ago(7_200));
    for (int second = 0; second < 8_000; second++) {
      if (500 < second && second < 510) {
        nowUs += 1_000_000;
      } else {
        scrape("x 1");
      }
      if (second > 7_200) {
        boolean isInGap = 7_701 < second && second < 7_709;
        assertThat(read(ago(7_200))).isEqualTo(isInGap ? "INPUT_FAILED" : "1.0");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"MAX_OVER_TIME, 199", "MAX_OVER_TIME, 200", "MAX_OVER_TIME, 220", "CHANGES, 220"})
  void aSampleBesideAGapStaysForAsLongAsTheWindow(WindowCall.Function function, int eventS) {
    ServerExpression window = over(function, 120);
    want(window);
    for (int second = 0; second < 400; second++) {
      if (200 < second && second < 220) {
        nowUs += 1_000_000;
        continue;
      }
      boolean isRaised =
          function == WindowCall.Function.CHANGES ? second >= eventS : second == eventS;
      scrape("x " + (isRaised ? 1 : 0));
      int ageS = second - eventS;
      if (ageS >= 0 && Math.abs(ageS - 120) > 2) {
        assertThat(read(window)).as("after %d s", ageS).isEqualTo(ageS < 120 ? "1.0" : "0.0");
      }
    }
  }

  private static SeriesSelector ago(int seconds) {
    return new SeriesSelector("x", List.of(), Duration.ofSeconds(seconds));
  }
}
