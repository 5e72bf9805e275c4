package io.leeway.coordinator.share;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  private final IntList zones = IntArrayList.toList(IntStream.range(0, 100).map(n -> n * n));

  @Test
  void everyZoneIsAsLikelyHoweverItsNumberLies() {
    int[] drawn = new int[zones.size()];
    new Random(1).longs(100_000).forEach(seed -> drawn[zones.indexOf(Homes.draw(zones, seed))]++);

    assertThat(IntStream.of(drawn)).allMatch(times -> 850 < times && times < 1_150);
  }

  @Test
  void fewHomesMoveWhenAZoneLosesItsLastMember() {
    IntList fewer = new IntArrayList(zones);
    fewer.removeInt(40);

    assertThat(
            new Random(1)
                .longs(10_000)
                .filter(seed -> Homes.draw(zones, seed) != Homes.draw(fewer, seed))
                .count())
        .isLessThan(600);
  }
}
