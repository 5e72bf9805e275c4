package io.leeway.model.formula;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialBucketsTest {
  @Test
  void aBucketThatAnotherServerMayLackIsInDoubt() {
    assertThat(certainOf(bucket("1", 1, 1), bucket("2", 1, 2), bucket("+Inf", 1, 2)))
        .doesNotContain("1");
  }

  @Test
  void twoSpellingsOfAnEdgeDoNotHideThatThereAreTwoServers() {
    assertThat(
            certainOf(
                bucket("1", 1, 1), bucket("+Inf", 1, 1), bucket("2", 1, 1), bucket("Inf", 1, 1)))
        .containsExactly("+Inf", "Inf");
  }

  private static KeyedValue bucket(String edge, int surely, int possibly) {
    return new KeyedValue(Key.of(edge), 5, 5, surely, possibly);
  }

  private static List<String> certainOf(KeyedValue... buckets) {
    KeyedSummary summary = new KeyedSummary(List.of(buckets), null);
    return HistogramQuantile.doubtPartialBuckets(summary, List.of("le")).listed().stream()
        .filter(bucket -> bucket.surely() > 0)
        .map(bucket -> bucket.key().values().get(0))
        .toList();
  }
}
