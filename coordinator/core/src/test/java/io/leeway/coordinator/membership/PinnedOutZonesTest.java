package io.leeway.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinnedOutZonesTest {
  private static final List<Map<String, List<String>>> PINS =
      List.of(
          Map.of("site", List.of("ams"), "region", List.of("eu")),
          Map.of("site", List.of("fra", "ber"), "region", List.of("eu")),
          Map.of(),
          Map.of("site", List.of("nyc", "")),
          Map.of("region", List.of("us")),
          Map.of("id", List.of("a")),
          Map.of("site", List.of("ams")));

  private final CatalogReplica replica = new LoneReplica(Clock.SYSTEM).replica;
  private final ZonePins zonePins = new ZonePins();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(x)",
        "sum(x{site='ber'})",
        "sum(x{site='nowhere'})",
        "sum(x{site=''})",
        "sum(x{site!='ams', region='eu'})",
        "sum(x{site=~'a.*|fra'})",
        "sum(x{id='b', pool='p'})",
        "sum(x{site='fra'}) / sum(x{region='us'})"
      })
  void aZoneIsPinnedOutIfItsPinsAllowNoTermAMember(String text) {
    Expression expression = Query.parse(text + " within 1").expression();
    PinnedOutZones standing = new PinnedOutZones(expression, zonePins);
    for (int zone = 0; zone < PINS.size(); zone++) {
      Pins pins = new Pins(new TreeMap<>(PINS.get(zone)));
      List<Command> opening =
          List.of(
              new Command.Enrol("z" + zone, List.of()), new FleetChange.PinZone("z" + zone, pins));
      replica.onEntry(zone + 1L, LogEntry.encode(0, opening));

      assertThat(standing.in(replica.catalog()).get(zone))
          .isEqualTo(
              expression.terms().stream().noneMatch(term -> pins.allowsMemberOf(term.selector())));
      assertThat(new PinnedOutZones(expression, zonePins).in(replica.catalog()))
          .isEqualTo(standing.in(replica.catalog()));
    }
  }
}
