package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the queries that were stored while a count of none was 0 in a comparison. */
class ZeroCountsTest {
  /** COUNT stands for each count that must be renamed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COUNT(load > 5) < 2 for 10s tolerate 1 missing",
        "COUNT by (site) (up == 1) == 0",
        "COUNT(up == 1) / count(up) <= 0.5",
        "COUNT(a > 1) + COUNT(b > 1) > 0",
        "count(up) - COUNT(up == 1) > bool 0 within 0",
        "COUNT(sum by (site) (load) > 5) < 1 or count(load > 9) > 0",
        "sum(COUNT by (site) (a > 1 and b > 1)) < 2",
        "count(load > 5) within 0",
        "count(load > 5) >= 1",
        "100 * count(up == 0) / count(up) > 10",
        "min(count by (site) (up == 1)) < 2",
        "up < on (instance) count by (instance) (disk == 1)"
      })
  void onlyTheCountsWhoseZeroMatteredAreRenamed(String text) {
    Query converted = Query.parse(text.replace("COUNT", "count")).keepingZeros();

    assertThat(converted).isEqualTo(Query.parse(text.replace("COUNT", "count_or_zero")));
    assertThat(converted.keepingZeros()).isSameAs(converted);
  }
}
