package io.leeway.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneSitesTest {
  private static final List<String> SITES =
      IntStream.range(0, 120).mapToObj("s%03d"::formatted).toList();
  private static final Fleet FLEET =
      new Fleet(
          SITES.stream().map(site -> new Server(site, 0, Map.of(Server.SITE, site))).toList());

  @Test
  void aSharedZoneStandsForEachOfItsSitesAndNoOther() {
    assertThat(new ZoneSites(FLEET, Zone.group(FLEET, 2)).of(List.of("s002-and-1")))
        .containsExactly("s002", "s003");
  }

  @Test
  void onlyAFullListStandsForTheZonesAfterIt() {
    ZoneSites sites = new ZoneSites(FLEET, Zone.group(FLEET, 1));

    assertThat(sites.of(SITES.subList(1, ZoneSites.MOST_NAMED))).hasSize(ZoneSites.MOST_NAMED - 1);
    assertThat(sites.of(SITES.subList(1, ZoneSites.MOST_NAMED + 1)))
        .isEqualTo(SITES.subList(1, SITES.size()));
  }
}
