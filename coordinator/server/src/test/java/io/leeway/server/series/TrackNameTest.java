package io.leeway.server.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The history keeps the tracks of one query in a hash table, by their names. */
class TrackNameTest {
  @Test
  void numberedGroupsSeldomCollide() {
    Set<Integer> hashes = new HashSet<>();
    for (int rack = 0; rack < 100; rack++) {
      for (int id = 0; id < 1_000; id++) {
        hashes.add(
            TrackName.ofGroup(new TreeMap<>(Map.of("rack", "r" + rack, "id", "s" + id)))
                .hashCode());
      }
    }

    assertThat(hashes.size()).isGreaterThan(99_000);
  }

  @Test
  void namesWithOneHashCodeHaveAnOrder() {
    TrackName first = TrackName.ofGroup(Map.of("site", "Aa"));
    TrackName second = TrackName.ofGroup(Map.of("site", "BB"));

    assertThat(first).hasSameHashCodeAs(second).isLessThan(second);
  }
}
