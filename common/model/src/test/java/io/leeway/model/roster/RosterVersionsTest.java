package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Versions share what they have worked out, which must be what each would find by itself. */
class RosterVersionsTest {
  /** Among these, "Aa" and "BB" have the same hash, and the last has the hash of a vacant slot. */
  private static final List<String> IDS =
      IntStream.range(0, 40)
          .mapToObj(n -> n < 3 ? List.of("Aa", "BB", "f5a5a608").get(n) : "s" + n)
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void eachIsLikeACopyThatHasInheritedNothing() {
    List<Roster> versions = new ArrayList<>(List.of(Roster.EMPTY));
    for (int version = 1; version <= 1_500; version++) {
      versions.add(changeAtRandom(versions.get(version - 1)));
      if (random.nextInt(4) == 0) {
        Roster asked = versions.get(random.nextInt(Math.max(0, version - 12), version + 1));
        compareWithACopy(asked);
        Roster other = versions.get(random.nextInt(version));
        assertThat(asked.zonesUnlike(other))
            .containsExactly(
                IntStream.range(0, 200).filter(n -> asked.zone(n) != other.zone(n)).toArray());
      }
    }
    assertThat(versions.get(1_500).zones()).hasSize(130);
  }

  @Test
  void namesThatAnEarlierVersionFindsLateServeTheLaterOnes() {
    Roster first = Roster.EMPTY.withZone(1, 0, "z", List.of(member("a", "pool", "load")));
    SortedMap<String, @Nullable Member> joining = new TreeMap<>();
    joining.put("b", member("b", "pool", "load"));
    Zone grown = first.zones().get(0).next(2, joining, new BitSet(), Map.of());
    Roster second = first.withZones(2, List.of(grown));

    assertThat(first.commonNames()).isSameAs(second.commonNames());
  }

  private static void compareWithACopy(Roster roster) {
    WireWriter out = new WireWriter();
    RosterCodec.write(roster, out);
    Roster copy = WireReader.decode(ByteBuffer.wrap(out.toBytes()), RosterCodec::read);

    assertThat(roster.sources()).isEqualTo(copy.sources());
    assertThat(roster.labelNames()).isEqualTo(copy.labelNames());
    assertThat(roster.anyoneDeclares("gpu")).isEqualTo(copy.anyoneDeclares("gpu"));
    assertThat(roster.zonesExcluding("load")).isEqualTo(copy.zonesExcluding("load"));
    assertThat(numbersOf(roster.zonesWithMaintenance()))
        .isEqualTo(numbersOf(copy.zonesWithMaintenance()));
    assertThat(numbersOf(roster.zonesOfUnenrolled()))
        .isEqualTo(numbersOf(copy.zonesOfUnenrolled()));
    for (Zone zone : roster.zones().stream().limit(3).toList()) {
      Zone fresh = copy.zones().get(zone.number());
      assertThat(zone.byValueOf("pool")).isEqualTo(fresh.byValueOf("pool"));
      assertThat(zone.labelNames()).isEqualTo(fresh.labelNames());
      for (String id : IDS) {
        assertThat(zone.positionOf(id))
            .isEqualTo(
                zone.occupied().stream()
                    .filter(slot -> zone.member(slot).id().equals(id))
                    .findAny()
                    .orElse(-1));
      }
    }
  }

  private static List<Integer> numbersOf(List<Zone> zones) {
    return zones.stream().map(Zone::number).toList();
  }

  private Roster changeAtRandom(Roster roster) {
    int count = roster.zones().size();
    int number =
        count < 130 && random.nextInt(5) == 0
            ? count
            : random.nextInt(Math.max(1, random.nextBoolean() ? count : Math.min(count, 3)));
    String name = (number % 50 == 1 ? Zone.NOT_ENROLLED : "z") + number;
    SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    for (int left = random.nextInt(3); left > 0; left--) {
      String id = IDS.get(random.nextInt(IDS.size()));
      boolean isOdd = !name.startsWith(Zone.NOT_ENROLLED) && random.nextInt(100) == 0;
      changes.put(
          id,
          random.nextInt(4) == 0
              ? null
              : member(id, isOdd ? "rack" : "pool", isOdd ? "gpu" : "load"));
    }
    changes.replaceAll(
        (id, one) -> one != null && name.startsWith(Zone.NOT_ENROLLED) ? one.opened() : one);
    long version = roster.version() + 1;
    Map<String, Long> resting = random.nextInt(10) == 0 ? Map.of("s7", 1L) : Map.of();
    Zone zone = roster.versionOf(Zone.empty(number, name));
    return roster.withZones(version, List.of(zone.next(version, changes, new BitSet(), resting)));
  }

  private Member member(String id, String label, String gauge) {
    return new Member(id, new TreeMap<>(Map.of(label, "" + random.nextInt(3))))
        .withMetrics(MemberMetrics.of(List.of(gauge)));
  }
}
