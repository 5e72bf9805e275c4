package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Adopt;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Drain;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.Command.Measure;
import io.leeway.catalog.state.Command.Move;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thirty zones of one size, which all begin at coordinator a. */
class PlacementTest {
  private static final int ZONES = 30;
  private static final long SECOND_US = 1_000_000;

  private Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));
  private long nowUs;

  PlacementTest() {
    join("a");
    IntStream.range(0, ZONES).forEach(zone -> apply(new Enrol("z" + zone, List.of())));
  }

  @Test
  void aNewcomerTakesAFairShareAndADrainGivesItBack() {
    join("b");
    settle();
    assertThat(share("b")).isBetween(13, 15);

    apply(new Drain("b", true));
    settle();
    assertThat(owners()).containsOnly("a");
    assertThat(apply(new Drain("a", true)).kind()).isEqualTo(Kind.CONFLICT);
  }

  @Test
  void zonesGoToTheNearestEvenIfTheLoadsThenDiffer() {
    join("b");
    measure("a", zone -> zone < 9 ? 0 : 150);
    measure("b", zone -> zone < 9 ? 150 : 0);
    settle();

    assertThat(owners().subList(0, 9)).containsOnly("a");
    assertThat(owners().subList(9, ZONES)).containsOnly("b");
  }

  @Test
  void aCoordinatorThatIsALittleNearerToEveryZoneDoesNotGetThemAll() {
    join("b");
    measure("a", zone -> 0);
    measure("b", zone -> 30);
    settle();

    assertThat(share("b")).isBetween(9, 13);
  }

  @Test
  void anEvictionGivesEachZoneToItsSuccessorAndSpreadsThem() {
    join("b", "c", "d");
    settle();
    List<String> expected =
        zones().stream()
            .map(catalog.placement()::of)
            .map(zone -> zone.owner().equals("a") ? zone.successor() : zone.owner())
            .toList();

    evict("a");

    assertThat(owners()).isEqualTo(expected);
    assertThat(List.of(share("b"), share("c"), share("d"))).allMatch(n -> 8 <= n && n <= 12);
  }

  @Test
  void anEvictionGivesNoZoneToACoordinatorFromWhichOneWasJustAdopted() {
    adoptAZoneFromC();
    int before = share("c");
    nowUs += 25 * SECOND_US;
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    evict("a");

    assertThat(share("c")).isEqualTo(before);
    assertThat(owners()).containsOnly("b", "c");
  }

  @Test
  void anOlderAdoptionDoesNotKeepOtherZonesFromTheirSuccessor() {
    adoptAZoneFromC();
    int before = share("c");
    nowUs += 31 * SECOND_US;

    evict("a");

    assertThat(share("c")).isGreaterThan(before);
  }

  @Test
  void anAdoptionFromACoordinatorThatHadFailedIsNotHeldAgainstIt() {
    adoptAZoneFromC();
    evict("c");
    join("c");

    evict("a");

    assertThat(share("c")).isPositive();
  }

  @Test
  void theLastCoordinatorGetsEveryZoneEvenIfOneWasJustAdoptedFromIt() {
    adoptAZoneFromC();

    evict("b");
    evict("a");

    assertThat(owners()).containsOnly("c");
  }

  @Test
  void anOwnerThatOneZoneCouldNotReachTakesNoOthersForAWhile() {
    adoptAZoneFromC();
    measure("c", zone -> 0);
    List.of("a", "b").forEach(id -> measure(id, zone -> 300));
    int before = share("c");

    settle();
    assertThat(share("c")).isEqualTo(before);

    nowUs += CatalogTimes.AVOIDED_BY_ALL_US + SECOND_US;
    settle();
    assertThat(share("c")).isGreaterThan(before);
  }

  @Test
  void anAdoptedZoneIsNotMovedBackAndIsAdoptedAgainOnlyAfterLongerAndLongerWaits() {
    join("b");
    assertThat(apply(new Adopt("b", "a", 0)).kind()).isEqualTo(Kind.DONE);
    measure("a", zone -> 0);
    measure("b", zone -> 300);
    settle();
    assertThat(owners().get(0)).isEqualTo("b");

    int adoptions = 0;
    for (int second = 0; second < 100; second++) {
      nowUs += SECOND_US;
      String owner = owners().get(0);
      Outcome outcome = apply(new Adopt(owner.equals("a") ? "b" : "a", owner, 0));
      adoptions += outcome.kind() == Kind.DONE ? 1 : 0;
    }
    assertThat(adoptions).isEqualTo(5);
  }

  @Test
  void aCoordinatorThatKeepsBeingEvictedWaitsLongerForZones() {
    for (int time = 0; time < 4; time++) {
      join("b");
      evict("b");
    }
    join("b");

    nowUs += 20 * SECOND_US;
    settle();
    assertThat(share("b")).isZero();
    nowUs += 5 * SECOND_US;
    settle();
    assertThat(share("b")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void movesProposedInAnyOrderNeverLeadBack(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> ids = List.of("a", "b", "c", "d");
    join("b", "c", "d");
    ids.forEach(id -> measure(id, zone -> random.nextInt(60)));
    Set<List<String>> seen = new HashSet<>(Set.of(owners()));

    for (int attempt = 0; attempt < 2_000; attempt++) {
      Move move = new Move(ids.get(random.nextInt(ids.size())), List.of(random.nextInt(ZONES)));
      if (apply(move).kind() == Kind.DONE) {
        assertThat(seen.add(owners())).isTrue();
      }
    }

    assertThat(catalog.placement().plannedMoves(zones(), nowUs)).isEmpty();
  }

  @Test
  void theRunningTotalsOfLoadsChooseAsTotalsMadeAfreshWould() {
    Random random = new Random(1);
    List<String> ids = List.of("a", "b", "c", "d");
    join("b", "c", "d");
    for (int turn = 0; turn < 500; turn++) {
      int zone = random.nextInt(ZONES);
      String by = ids.get(random.nextInt(ids.size()));
      nowUs += SECOND_US;
      apply(
          new Enrol("z" + random.nextInt(ZONES), List.of(new Member("s" + turn, new TreeMap<>()))));
      Command command =
          random.nextBoolean()
              ? new Move(by, List.of(zone))
              : new Adopt(by, owners().get(zone), zone);
      Placement afresh = Placement.read(WireReader.ofTrusted(bytesOf(catalog.placement())));

      afresh.apply(command, zones(), new RosterHistory.Effect(0, nowUs, 0), nowUs);
      apply(command);

      assertThat(bytesOf(catalog.placement())).isEqualTo(bytesOf(afresh));
    }
  }

  private static byte[] bytesOf(Placement placement) {
    WireWriter out = new WireWriter();
    placement.write(out);
    return out.toBytes();
  }

  private void adoptAZoneFromC() {
    join("b", "c");
    settle();
    assertThat(apply(new Adopt("b", "c", owners().indexOf("c"))).kind()).isEqualTo(Kind.DONE);
  }

  private void settle() {
    for (int round = 0; round < ZONES; round++) {
      Map<Integer, String> plan = catalog.placement().plannedMoves(zones(), nowUs);
      plan.forEach((zone, target) -> apply(new Move(target, List.of(zone))));
    }
    assertThat(catalog.placement().plannedMoves(zones(), nowUs)).isEmpty();
  }

  private void join(String... ids) {
    for (String id : ids) {
      apply(new Announce(id, id + ":1", id + ":2"));
      apply(new Activate(id));
    }
  }

  private void evict(String id) {
    long seenAt = requireNonNull(catalog.placement().coordinator(id)).seenAt();
    String by =
        Stream.of("a", "b", "c")
            .filter(other -> !other.equals(id) && catalog.placement().isActive(other))
            .findFirst()
            .orElseThrow();
    apply(new Evict(by, id, seenAt, /* takeover= */ false));
  }

  private void measure(String id, IntUnaryOperator roundTripMs) {
    apply(
        new Measure(
            id,
            IntStream.range(0, ZONES)
                .mapToObj(zone -> new Measure.Distance(zone, roundTripMs.applyAsInt(zone)))
                .toList()));
  }

  private Outcome apply(Command command) {
    return catalog.apply(new Request("", command), nowUs);
  }

  private int share(String id) {
    return Collections.frequency(owners(), id);
  }

  private List<String> owners() {
    return zones().stream().map(zone -> catalog.placement().of(zone).owner()).toList();
  }

  private List<Zone> zones() {
    return catalog.rosters().latest().zones();
  }
}
