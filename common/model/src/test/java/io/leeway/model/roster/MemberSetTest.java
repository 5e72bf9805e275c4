package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Selector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberSetTest {
  private static final List<Selector> SELECTORS =
      Stream.of(
              "{}",
              "{site=\"1\"}",
              "{site=\"1\", pool=\"2\"}",
              "{pool=\"\"}",
              "{pool!=\"0\", site=\"3\"}",
              "{site=~\"0|2\"}",
              "{site=\"nowhere\"}")
          .map(Selector::parse)
          .toList();

  private int steps;
  private final RosterScanner scanner = new RosterScanner(() -> steps++);

  @Test
  void theEmptyRosterCanBeSharedByTheCoordinatorsOfOneProcess() throws Exception {
    Callable<Integer> coordinator =
        () ->
            IntStream.range(0, 200_000)
                .map(metric -> MemberSet.NONE.countingFor("m" + metric).members())
                .sum();
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try {
      for (Future<Integer> members : threads.invokeAll(Collections.nCopies(4, coordinator))) {
        assertThat(members.get()).isZero();
      }
    } finally {
      threads.shutdown();
    }
  }

  @Test
  void findsTheSameMembersFromAnyVersionAsASearchOfEverySource() {
    SplittableRandom random = new SplittableRandom(1);
    List<Roster> versions = new ArrayList<>(List.of(Roster.EMPTY));
    Map<Selector, MemberSet> carried = new HashMap<>();
    for (int version = 1; version <= 300; version++) {
      Roster latest = versions.get(version - 1);
      int zone = random.nextInt(Math.min(12, latest.zones().size() + 1));
      versions.add(latest.withZone(version, zone, "z" + zone, randomMembers(zone, random)));

      Roster asked = versions.get(random.nextInt(Math.max(0, version - 8), version + 1));
      for (Selector selector : SELECTORS) {
        MemberSet moved =
            scanner.findMembers(selector, asked, carried.getOrDefault(selector, MemberSet.NONE));
        carried.put(selector, moved);
        List<String> expected = searchEverySource(asked, selector);
        for (MemberSet scope : List.of(moved, scanner.findMembers(selector, asked))) {
          assertThat(askOfEachSource(scope)).isEqualTo(expected);
          assertThat(idsOf(scope)).isEqualTo(expected);
          assertThat(scope.members()).isEqualTo(expected.size());
        }
      }
    }
  }

  @Test
  void searchesOnlyTheZonesThatHaveTheRarestValueOrHaveChanged() {
    Roster roster = Roster.EMPTY;
    for (int zone = 0; zone < 500; zone++) {
      roster = roster.withZone(zone + 1, zone, "z" + zone, List.of(member("s" + zone, zone, "0")));
    }
    Selector first = Selector.parse("{pool=\"0\", site=\"7\"}");
    MemberSet scope = scanner.findMembers(first, roster);
    assertThat(steps).as("building the indexes shows progress").isGreaterThan(500);

    steps = 0;
    assertThat(scanner.findMembers(Selector.parse("{pool=\"0\", site=\"8\"}"), roster).members())
        .isOne();
    assertThat(steps).isOne();

    steps = 0;
    Roster changed = roster.withZone(501, 9, "z9", List.of(member("moved", 7, "0")));
    assertThat(scanner.findMembers(first, changed, scope).members()).isEqualTo(2);
    assertThat(steps)
        .as("for one zone, and the source that left it and the one that came")
        .isEqualTo(6);
  }

  @Test
  void aChangeInEveryZoneCostsASelectorOnlyTheSourcesThatItPicks() {
    Roster before = Roster.EMPTY;
    for (int zone = 0; zone < 500; zone++) {
      before = before.withZone(zone + 1, zone, "z" + zone, List.of(member("s" + zone, zone, "0")));
    }
    Roster after = before;
    for (int zone = 0; zone < 500; zone++) {
      after =
          after.withZone(
              501,
              zone,
              "z" + zone,
              List.of(member("s" + zone, zone, "0"), member("t" + zone, zone, "new" + zone)));
    }
    Selector everywhere = Selector.parse("{pool=\"0\"}");
    Selector gaining = Selector.parse("{pool=\"new7\"}");
    MemberSet known = scanner.findMembers(everywhere, before);
    assertThat(scanner.findMembers(gaining, after, scanner.findMembers(gaining, before)).members())
        .isOne();

    steps = 0;
    MemberSet moved = scanner.findMembers(everywhere, after, known);

    assertThat(steps).isZero();
    assertThat(idsOf(moved)).isEqualTo(searchEverySource(after, everywhere));
  }

  private static List<String> searchEverySource(Roster roster, Selector selector) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(
            member ->
                selector.matchers().stream()
                    .allMatch(matcher -> matcher.accepts(member.label(matcher.label()))))
        .map(Member::id)
        .toList();
  }

  private static List<String> askOfEachSource(MemberSet members) {
    List<String> ids = new ArrayList<>();
    for (Zone zone : members.roster().zones()) {
      for (Member member : zone.members()) {
        if (members.includesAny(
            zone.number(), BitSet.valueOf(new long[] {1L << zone.positionOf(member.id())}))) {
          ids.add(member.id());
        }
      }
    }
    return ids;
  }

  private static List<Member> randomMembers(int zone, SplittableRandom random) {
    return IntStream.range(0, random.nextInt(4))
        .mapToObj(
            i ->
                member(
                    zone + "-" + i,
                    random.nextInt(4),
                    random.nextInt(4) == 0 ? "" : "" + random.nextInt(3)))
        .toList();
  }

  private static Member member(String id, int site, String pool) {
    SortedMap<String, String> labels = new TreeMap<>(Map.of("site", "" + site));
    if (!pool.isEmpty()) {
      labels.put("pool", pool);
    }
    return new Member(id, labels);
  }

  private static List<String> idsOf(MemberSet scope) {
    return scope.slices().stream()
        .flatMap(
            slice ->
                IntStream.range(0, slice.positions().size())
                    .mapToObj(i -> slice.zone().member(slice.positions().get(i)).id()))
        .toList();
  }
}
