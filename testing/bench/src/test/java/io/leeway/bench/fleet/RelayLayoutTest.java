package io.leeway.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.bench.fleet.RelayLayout.Seat;
import io.leeway.workload.Fleet;
import io.leeway.workload.Server;
import io.leeway.workload.Zone;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RelayLayoutTest {
  private static final int FIRST_PORT = 1_000;

  @Property(tries = 100)
  void everyRelayHasItsOwnPortAndAZonesTwoAreApart(
      @ForAll @IntRange(min = 1, max = 40) int zones,
      @ForAll @IntRange(min = 2, max = 7) int hosts) {
    int ports = RelayLayout.portsPerHost(zonesOfOne(zones), hosts);
    RelayLayout layout = layout(zones, hosts);

    List<Seat> seats =
        IntStream.range(0, hosts).boxed().flatMap(i -> layout.seatsOfHost(i).stream()).toList();

    assertThat(seats).hasSize(2 * zones).map(Seat::address).doesNotHaveDuplicates();
    assertThat(seats).allMatch(seat -> seat.address().getPort() < FIRST_PORT + ports);
    assertThat(layout.seatsOfZone(zones - 1)).map(Seat::host).doesNotHaveDuplicates();
  }

  @Example
  void eachHalfOfTheFleetIsServedByItsOwnHalfOfTheProcesses() {
    RelayLayout layout = layout(20, 8);

    for (int zone = 0; zone < 20; zone++) {
      assertThat(layout.seatsOfZone(zone)).map(seat -> seat.host() / 4).containsOnly(zone / 10);
    }
  }

  private static List<Zone> zonesOfOne(int zones) {
    return IntStream.range(0, zones).mapToObj(i -> new Zone("z" + i, List.of(i))).toList();
  }

  @Test
  void onANetworkAZoneHasTwoProcessesOfItsOwnRegion() {
    Fleet fleet =
        new Fleet(
            IntStream.range(0, 12)
                .mapToObj(
                    i -> new Server("s" + i, 0, Map.of("region", i % 3 == 0 ? "east" : "west")))
                .toList());
    List<String> regions = List.of("west", "west", "west", "west", "east", "east");
    List<InetSocketAddress> hosts =
        Collections.nCopies(6, new InetSocketAddress("127.0.0.1", 20_000));

    RelayLayout layout = RelayLayout.inRegions(fleet, zonesOfOne(12), hosts, regions);

    for (int zone = 0; zone < 12; zone++) {
      String region = fleet.server(zone).region();
      assertThat(layout.seatsOfZone(zone))
          .extracting(Seat::host)
          .hasSize(2)
          .doesNotHaveDuplicates()
          .allMatch(host -> regions.get(host).equals(region));
    }
    assertThat(IntStream.range(0, 6).mapToObj(layout::seatsOfHost))
        .allMatch(seats -> seats.size() == 4);
  }

  private static RelayLayout layout(int zones, int hosts) {
    return new RelayLayout(
        zonesOfOne(zones),
        IntStream.range(0, hosts)
            .mapToObj(i -> new InetSocketAddress("127.0.0." + (i + 1), FIRST_PORT))
            .toList());
  }
}
