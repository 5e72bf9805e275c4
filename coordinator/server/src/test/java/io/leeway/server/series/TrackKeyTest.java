package io.leeway.server.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TrackKeyTest {
  @Test
  void numberedQueriesWithNumberedGroupsSeldomCollide() {
    Set<Integer> hashes = new HashSet<>();
    for (int query = 0; query < 100; query++) {
      for (int group = 0; group < 1_000; group++) {
        hashes.add(new TrackKey(Map.of("query", "q" + query, "id", "s" + group)).hashCode());
      }
    }

    assertThat(hashes.size()).isGreaterThan(99_000);
  }

  @Test
  void keysWithOneHashCodeHaveAnOrder() {
    TrackKey first = new TrackKey(Map.of("query", "Aa"));
    TrackKey second = new TrackKey(Map.of("query", "BB"));

    assertThat(first).hasSameHashCodeAs(second).isLessThan(second);
  }
}
