package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Unknown;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingsEncoderTest {
  /** Each edition stands for an encoding of the whole report, which the lease has to wait for. */
  @Test
  void aReportThatIsFarTooLargeIsCutDownAtOnceAndKeepsItsSmallestExpressions() {
    Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
    for (long id = 0; id < 250; id++) {
      readings.put(id, groups(400));
    }
    readings.put(250L, groups(1));

    EncodedReadings encoded = new ReadingsEncoder().encode(readings);

    assertThat(encoded.edition()).isEqualTo(1);
    assertThat(encoded.size())
        .isBetween(EncodedReadings.MAX_BYTES * 9 / 10, EncodedReadings.MAX_BYTES);
    Map<Long, ExpressionReading> read =
        Decoded.of(Objects.requireNonNull(new ReadingsDecoder().accept(encoded)));
    assertThat(read)
        .hasSize(251)
        .containsEntry(250L, groups(1))
        .containsValue(groups(400))
        .containsValue(ExpressionReading.unknown(Unknown.TOO_MANY_KEYS));
  }

  @Test
  void keysAreSpeltAgainAfterALongOutageButNotAfterAShortOne() {
    for (int beats : new int[] {5, 50}) {
      ReadingsEncoder encoder = new ReadingsEncoder();
      encoder.encode(Map.of(1L, groups(200)));
      for (int beat = 0; beat < beats; beat++) {
        encoder.encode(Map.of(1L, ExpressionReading.unknown(Unknown.INPUT_FAILED)));
      }
      assertThat(encoder.encode(Map.of(1L, groups(200))).hasNewNames()).isEqualTo(beats == 50);
    }
  }

  private static ExpressionReading groups(int count) {
    return ExpressionReading.of(
        IntStream.range(0, count)
            .mapToObj(i -> KeyedValue.of(new Key(List.of("g" + i)), i, i))
            .toList());
  }
}
