package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Selector;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StandingSelectorsTest {
  private static final List<Selector> SELECTORS =
      Stream.of(
              "{}",
              "{site='1'}",
              "{site='1', pool='2'}",
              "{pool=''}",
              "{pool!='0', site='3'}",
              "{site=~'0|2'}",
              "{site='2', pool!~'1'}",
              "{site=~'1', pool=~'0|2|2'}",
              "{pool=~'1|'}",
              "{site=~'nowhere|3', pool='1'}",
              "{site='nowhere'}")
          .map(Selector::parse)
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private int steps;
  private final RosterScanner scanner = new RosterScanner(() -> steps++);

  @Test
  void eachHasTheMembersThatASearchOfEverySourceFinds() {
    List<Roster> versions = new ArrayList<>(List.of(Roster.EMPTY));
    Map<Selector, MemberSetCache> caches = new HashMap<>();
    for (int version = 1; version <= 2_000; version++) {
      versions.add(changeAtRandom(versions.get(version - 1)));
      Selector toggled = SELECTORS.get(random.nextInt(SELECTORS.size()));
      if (random.nextInt(4) == 0 && caches.containsKey(toggled)) {
        scanner.release(requireNonNull(caches.remove(toggled)));
      } else {
        caches.computeIfAbsent(toggled, scanner::retain);
      }
      Roster asked = versions.get(random.nextInt(Math.max(0, version - 8), version + 1));
      for (Selector selector : SELECTORS) {
        MemberSetCache cache = caches.get(selector);
        if (cache != null && random.nextInt(4) > 0) {
          MemberSet found = cache.resolve(asked);
          check(found, selector, (zone, member) -> true);
          check(
              found.countingFor("gpu"),
              selector,
              (zone, member) ->
                  member.metrics().includes("gpu") && !zone.maintenance().containsKey(member.id()));
        }
      }
    }
  }

  @Test
  void aSelectorThatNobodyAsksAboutLetsOldRostersGo() {
    Roster roster = Roster.EMPTY.withZone(1, 0, "z", List.of(member("s", "0", "7")));
    MemberSetCache idle = scanner.retain(Selector.parse("{site='1'}"));
    MemberSetCache busy = scanner.retain(Selector.parse("{site='2'}"));
    idle.resolve(roster);
    busy.resolve(roster);
    roster = roster.withZone(2, 1, "y", List.of(member("t", "1", "7")));
    WeakReference<Roster> old = new WeakReference<>(roster);
    for (int version = 3; version < 50; version++) {
      busy.resolve(roster);
      roster = roster.withZone(version, 2, "x", List.of(member("u" + version, "2", "7")));
    }

    for (int tries = 0; tries < 5 && old.get() != null; tries++) {
      System.gc();
    }

    assertThat(old.get()).isNull();
    assertThat(idle.resolve(roster).members()).isOne();
  }

  @Test
  void noZoneIsSearchedForALabelThatNoServerHas() {
    Roster roster = Roster.EMPTY.withZone(1, 0, "z", List.of(member("s", "0", "7")));

    assertThat(scanner.findMembers(Selector.parse("{customer='c'}"), roster).members()).isZero();
    assertThat(steps).isZero();
    assertThat(scanner.findMembers(Selector.parse("{customer=''}"), roster).members()).isOne();
  }

  /** Bug 1510: each such put searched every zone, for a tenth of a second at a million servers. */
  @Test
  void listedValuesAreLookedUpAsEqualitiesAre() {
    Roster roster = Roster.EMPTY;
    for (int zone = 0; zone < 200; zone++) {
      roster =
          roster.withZone(zone + 1, zone, "z" + zone, List.of(member("s" + zone, "" + zone, "7")));
    }
    scanner.findMembers(Selector.parse("{site='0', pool='7'}"), roster);
    Selector listing = Selector.parse("{site=~'3|150', pool=~'7'}");

    steps = 0;
    assertThat(scanner.stepsToSearch(listing, roster)).isZero();
    assertThat(scanner.findMembers(listing, roster).members()).isEqualTo(2);

    assertThat(steps).isOne();
  }

  @Test
  void aPatternInALargeFleetFindsAndCostsTheSameAsInEachZone() {
    Roster roster = Roster.EMPTY;
    for (int zone = 0; zone < 600; zone++) {
      roster =
          roster.withZone(zone + 1, zone, "z" + zone, List.of(member("s" + zone, "" + zone, "7")));
    }
    for (int change = 0; change < 100; change++) {
      roster = changeAtRandom(roster);
      Selector selector = Selector.parse("{site=~'" + change % 4 + ".?', pool=~'[0-7]'}");

      check(scanner.findMembers(selector, roster), selector, (zone, member) -> true);
      assertThat(scanner.stepsToSearch(selector, roster))
          .isEqualTo(new RosterScanner(() -> {}).stepsToSearch(selector, roster));
    }
  }

  @Test
  void aChangeIsShownOnlyToTheSelectorsThatPickItsServer() {
    List<Member> members =
        IntStream.range(0, 1_000).mapToObj(pool -> member("s" + pool, "0", "" + pool)).toList();
    Roster before = Roster.EMPTY.withZone(1, 0, "z", members);
    List<MemberSetCache> byPool =
        IntStream.range(0, 1_000)
            .mapToObj(pool -> scanner.retain(Selector.parse("{site='0', pool='" + pool + "'}")))
            .toList();
    byPool.forEach(cache -> cache.resolve(before));
    Zone grown =
        before
            .zones()
            .get(0)
            .next(2, new TreeMap<>(Map.of("a", member("a", "0", "7"))), new BitSet(), Map.of());
    Roster after = before.withZones(2, List.of(grown));

    steps = 0;
    assertThat(byPool.stream().mapToInt(cache -> cache.resolve(after).members()).sum())
        .isEqualTo(1_001);

    assertThat(steps).as("for one zone and one selector").isEqualTo(2);
    assertThat(scanner.touchedBetween(before, after)).containsExactly(byPool.get(7));
    assertThat(scanner.touchedBetween(before.zones().get(0), grown)).containsExactly(byPool.get(7));
  }

  private static void check(MemberSet found, Selector selector, BiPredicate<Zone, Member> counts) {
    List<Member> expected =
        found.roster().zones().stream()
            .flatMap(zone -> zone.members().stream().filter(member -> counts.test(zone, member)))
            .filter(
                member ->
                    selector.matchers().stream()
                        .allMatch(matcher -> matcher.accepts(member.label(matcher.label()))))
            .toList();
    assertThat(
            found.slices().stream()
                .flatMap(slice -> slice.positions().stream().mapToObj(slice.zone()::member)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(found.members()).isEqualTo(expected.size());
  }

  /** Slots are given out again at once here, which the catalog would not do. */
  private Roster changeAtRandom(Roster roster) {
    int number = random.nextInt(Math.min(5, roster.zones().size() + 1));
    Zone zone = roster.versionOf(Zone.empty(number, "z" + number));
    SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      String id = number + "-" + random.nextInt(8);
      String pool = random.nextInt(4) == 0 ? "" : "" + random.nextInt(3);
      MemberMetrics metrics = MemberMetrics.of(List.of(random.nextInt(8) == 0 ? "load" : "gpu"));
      changes.put(
          id,
          random.nextBoolean()
              ? null
              : member(id, "" + random.nextInt(4), pool).withMetrics(metrics));
    }
    long version = roster.version() + 1;
    Map<String, Long> maintenance = Map.of(number + "-" + random.nextInt(24), 1L);
    return roster.withZones(
        version, List.of(zone.next(version, changes, new BitSet(), maintenance)));
  }

  private static Member member(String id, String site, String pool) {
    return new Member(
        id,
        new TreeMap<>(pool.isEmpty() ? Map.of("site", site) : Map.of("site", site, "pool", pool)));
  }
}
