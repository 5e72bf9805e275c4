package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.expression.SeriesSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the store says after an input, or the store itself, has been out of action. */
class OutageTest extends StoreFixture {
  private boolean isOutOfMemory;

  @Test
  void anOffsetThatFallsInAnOutageIsUnknown() {
    SeriesSelector earlier = new SeriesSelector("x", List.of(), Duration.ofSeconds(60));
    want(earlier);
    for (int second = 1; second < 100; second++) {
      if (second > 10 && second < 20) {
        nowUs += 1_000_000;
      } else {
        scrape("x " + second);
      }
      if (second >= 72 && second <= 78) {
        assertThat(read(earlier)).isEqualTo("INPUT_FAILED");
      }
    }
    assertThat(read(earlier)).isEqualTo("39.0");
  }

  @Test
  void anEvaluationThatFailsHalfWayLeavesNothingBehind() {
    feed.close();
    feed = store.addFeed(EXPORTER.withOnly(this::mayHave));
    want("x", "y");
    scrape("x 1", "y 1");
    isOutOfMemory = true;
    assertThatThrownBy(() -> scrape("x 2", "y 2", "y new series 2"))
        .isInstanceOf(OutOfMemoryError.class);

    isOutOfMemory = false;
    scrape("x 3", "y 3");
    assertThat(read("x")).isEqualTo("3.0");
    assertThat(read("y")).isEqualTo("3.0");
  }

  private boolean mayHave(String metric) {
    if (isOutOfMemory && metric.equals("y")) {
      throw new OutOfMemoryError("planted");
    }
    return true;
  }
}
