package io.leeway.agent.series.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private static final Range INEXACT = new Range(1, Math.nextUp(1.0));

  @Test
  void theFirstInexactValueKeepsBothEndsAndLeavesTheOthersAsTheyWere() {
    Values inexact = new Values(1);
    inexact.set(0, INEXACT);
    List<Consumer<Values>> writes =
        List.of(
            values -> values.set(0, INEXACT),
            values -> values.add(0, 1e-30, 1e-30),
            values -> values.copy(0, inexact, 0, 1));

    for (Consumer<Values> write : writes) {
      Values values = new Values(3);
      values.set(0, Range.exactly(1));
      values.set(1, Range.exactly(7));
      write.accept(values);

      assertThat(values.find(0)).isEqualTo(INEXACT);
      assertThat(values.find(1)).isEqualTo(Range.exactly(7));
      assertThat(values.find(2)).isNull();
    }
  }

  @Test
  void anExactValueReplacesBothEndsOfAnInexactOne() {
    Values exact = new Values(1);
    exact.set(0, Range.exactly(7));
    Values values = new Values(1);
    values.set(0, INEXACT);

    values.copy(0, exact, 0, 1);

    assertThat(values.find(0)).isEqualTo(Range.exactly(7));
  }
}
