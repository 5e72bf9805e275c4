package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.Notice;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.Scale;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnswerTextTest {
  @Test
  void showsOnlyTheDigitsThatMatter() {
    assertThat(AnswerText.interval(1_234_567.89, 1_259_000.01)).isEqualTo("[1234567, 1259001]");
    assertThat(AnswerText.interval(0.123456, 0.623456)).isEqualTo("[0.123, 0.624]");
    assertThat(AnswerText.interval(40, 40)).isEqualTo("[40, 40]");
    assertThat(AnswerText.interval(8810.6396484375, 8810.6396484375))
        .isEqualTo("[8810.639, 8810.64]");
  }

  @Test
  void aSpikeIsShortenedTowardsWhatIsCertain() {
    assertThat(spike(5.015999794006348, null)).isEqualTo("at least 5.015999 on s1");
    assertThat(spike(null, 5.015000794006348)).isEqualTo("at most 5.015001 on s1");
    assertThat(spike(1_234_567.8, null)).isEqualTo("at least 1234567 on s1");
  }

  @Test
  void aServersLabelsCannotWriteEscapesToTheTerminal() {
    Map<String, String> labels = Map.of("path", "\u001b[2J\u009b\nbounded");

    assertThat(AnswerText.spike(new Notice("q", "s1", 0, 0, 1.0, null, labels, null, null)))
        .isEqualTo("path=\"\\u001b[2J\\u009b\\u000abounded\" at least 1 on s1");
  }

  @Property
  void thePrintedIntervalHoldsTheRealOne(
      @ForAll @DoubleRange(min = -1e9, max = 1e9) @Scale(9) double lo,
      @ForAll @DoubleRange(min = 0, max = 1e6) @Scale(9) double width) {
    String[] ends = AnswerText.interval(lo, lo + width).replaceAll("[\\[\\]]", "").split(", ");

    assertThat(Double.parseDouble(ends[0])).isLessThanOrEqualTo(lo);
    assertThat(Double.parseDouble(ends[1])).isGreaterThanOrEqualTo(lo + width);
  }

  private static String spike(@Nullable Double lo, @Nullable Double hi) {
    return AnswerText.spike(new Notice("q", "s1", 0, 0, lo, hi, Map.of(), null, 1L));
  }
}
