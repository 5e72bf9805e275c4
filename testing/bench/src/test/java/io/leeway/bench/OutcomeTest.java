package io.leeway.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.judge.Figures;
import io.leeway.workload.judge.Verdict;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  @Test
  void aWriteThatIsPutOffForLongFailsTheRun() {
    assertThat(failuresWithAckAfter(29)).isEmpty();
    assertThat(failuresWithAckAfter(31)).singleElement().asString().contains("acknowledged");
  }

  private static List<String> failuresWithAckAfter(double seconds) {
    Figures figures =
        new Figures(
            1,
            0,
            0,
            0,
            null,
            null,
            new Figures.WhileMissing(
                null, null, null, null, new TreeMap<>(), null, null, null, null, null),
            null,
            new Figures.Seconds(0.1, 0.1, 0.1),
            new Figures.Seconds(0.1, 0.1, seconds),
            null,
            0,
            new Figures.Traffic(0, 0, 0, 0, 0, 0, new Figures.Peak(0, 0)),
            0,
            0,
            0,
            List.of());
    Verdict verdict = new Verdict("calm", Map.of(), List.of(), figures, null);
    return Outcome.of(verdict, List.of(), null).failures();
  }
}
