package io.leeway.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneTest {
  @Test
  void smallSitesShareAZoneAndNoSiteIsSplit() {
    List<String> sites = List.of("a", "big", "b", "big", "big", "c", "big", "c", "d");
    Fleet fleet =
        new Fleet(
            IntStream.range(0, sites.size())
                .mapToObj(i -> new Server("s" + i, 0, Map.of("site", sites.get(i))))
                .toList());

    assertThat(Zone.group(fleet, 3))
        .containsExactly(
            new Zone("big", List.of(1, 3, 4, 6)),
            new Zone("a-and-2", List.of(0, 2, 5, 7)),
            new Zone("d", List.of(8)));
  }

  @Test
  void smallSitesShareAZoneOnlyWithinTheirRegion() {
    List<String> regions = List.of("east", "west", "east", "west");
    Fleet fleet =
        new Fleet(
            IntStream.range(0, regions.size())
                .mapToObj(
                    i -> new Server("s" + i, 0, Map.of("site", "p" + i, "region", regions.get(i))))
                .toList());

    assertThat(Zone.groupByRegion(fleet, 2))
        .containsExactly(new Zone("p0-and-1", List.of(0, 2)), new Zone("p1-and-1", List.of(1, 3)));
  }
}
