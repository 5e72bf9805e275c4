package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the sets of positions against a plain map by id, while servers come, go and move. */
class LostServersTest {
  private static final int SERVERS = 20;

  private final Random random = new Random(1);
  private final Zone[] zones = {Zone.empty(0, "a"), Zone.empty(1, "b"), Zone.empty(2, "c")};

  @Test
  void aServerKeepsTheZoneThatItWasLostFromForAsLongAsItIsMissing() {
    LostServers lost = new LostServers();
    Map<String, Zone> expected = new HashMap<>();
    for (int beat = 0; beat < 5_000; beat++) {
      Zone[] before = zones.clone();
      random.ints(random.nextInt(4), 0, SERVERS).forEach(server -> change("s" + server));
      Map<Zone, Positions> missing = new LinkedHashMap<>();
      Map<String, Zone> ifNewlyLost = new HashMap<>();
      for (Zone zone : zones) {
        double share = random.nextInt(3) / 2.0;
        for (int at :
            zone.occupied().stream().filter(any -> random.nextDouble() < share).toArray()) {
          missing.merge(zone, Positions.only(at), Positions::with);
          ifNewlyLost.put(zone.member(at).id(), before[zone.number()]);
        }
      }
      expected.keySet().retainAll(ifNewlyLost.keySet());
      ifNewlyLost.forEach(expected::putIfAbsent);
      boolean hasRoster = random.nextInt(10) > 0;

      lost.follow(
          missing, number -> hasRoster ? zones[number] : null, zone -> before[zone.number()]);

      for (int server = 0; server < SERVERS; server++) {
        LostServers.Loss loss = lost.find("s" + server, zones[server % zones.length]);
        assertThat(loss == null ? null : loss.before()).isSameAs(expected.get("s" + server));
      }
    }
  }

  /** Retires a server, or gives it new labels in any zone. */
  private void change(String id) {
    int home = random.nextInt(zones.length + 1);
    Member member = new Member(id, new TreeMap<>(Map.of("pool", "p" + random.nextInt(3))));
    for (Zone zone : zones) {
      if (zone.number() == home || zone.positionOf(id) >= 0) {
        SortedMap<String, @Nullable Member> changes = new TreeMap<>();
        changes.put(id, zone.number() == home ? member : null);
        zones[zone.number()] = zone.next(zone.version() + 1, changes, new BitSet(), Map.of());
      }
    }
  }
}
