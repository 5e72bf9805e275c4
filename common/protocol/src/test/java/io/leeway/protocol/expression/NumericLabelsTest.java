package io.leeway.protocol.expression;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NumericLabelsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1.0",
    "100.00, 100.0",
    "-0, 0.0",
    ".50, 0.5",
    "-2.5, -2.5",
    "1.0E-4, 0.0001",
    "0.000025, 2.5e-05",
    "1e5, 100000.0",
    "1048576, 1.048576e+06",
    "1.0E10, 1e+10",
    "inf, +Inf",
    "-Infinity, -Inf",
    "1e999, 1e999",
    "1d, 1d",
    "max, max"
  })
  void aNumberIsSpeltAsPrometheusStoresIt(String written, String stored) {
    assertThat(NumericLabels.normalize(written)).isEqualTo(stored);
    assertThat(NumericLabels.normalize(stored)).isEqualTo(stored);
  }
}
