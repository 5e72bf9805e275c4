package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterRequestFloodTest {
  private final LoneReplica lone = new LoneReplica(new ManualClock());
  private final CatalogReplica replica = lone.replica;
  private final RosterUpdater rosterUpdater =
      new RosterUpdater(replica, thing -> false, (runs, onTheirWay) -> true, 0);
  private int entriesApplied;

  @Test
  void aRelayThatAppliesWithoutEndDoesNotCrowdOutAnotherZone() {
    List.of("greedy", "modest").forEach(this::open);
    for (int number = 0; number < 60_000; number++) {
      apply("greedy", "g" + number, 0);
    }
    apply("modest", "m", 0);
    apply("greedy", "later", 1_000_000);

    replica.poll(0);
    replica.onEntry(3, lone.appended.get(2));

    assertThat(replica.catalog().rosters().zoneOf("m")).isNotNull();
    assertThat(replica.catalog().rosters().zoneOf("later")).isNotNull();
    assertThat(replica.catalog().rosters().latest().sources()).isEqualTo(202);
  }

  @Test
  void aRelayThatAppliesWithLongLabelsPutsLimitedBytesInTheLog() {
    SortedMap<String, String> labels = new TreeMap<>();
    IntStream.range(0, 12).forEach(label -> labels.put("l" + label, "x".repeat(100)));
    for (int repeat = 0; repeat < 200; repeat++) {
      labels.put("repeat", String.valueOf(repeat));
      propose("greedy", applications("g", 300, labels), at(0));
      applyAllEntries();
    }

    assertThat(lone.appended.stream().mapToInt(entry -> entry.length).sum())
        .isBetween(30 << 20, 33 << 20);
  }

  @Test
  void anApplicationThatNoAgentCouldHaveMadeIsIgnored() {
    List<String> names = IntStream.range(0, 33).mapToObj(n -> "g" + n).toList();
    List<String> longNames = names.stream().skip(1).map(name -> name.repeat(30)).toList();
    List<Member> joining =
        List.of(
            member("many", MemberMetrics.of(names)),
            member("former", new MemberMetrics(false, List.of(), List.of("g"))),
            member("long", MemberMetrics.of(longNames)),
            member("honest", MemberMetrics.of(names.subList(0, 32))));

    propose("z", joining, at(0));
    applyAllEntries();

    assertThat(replica.catalog().rosters().latest().zones())
        .flatMap(Zone::members)
        .map(Member::id)
        .containsExactly("honest");
  }

  @Test
  void aZoneWhoseSourcesShareNoNamesFillsUpSoonerAndHindersNoOther() {
    for (int from = 0; from < 14_000; from += 1_000) {
      for (String zone : List.of("odd", "even")) {
        List<Member> joining =
            IntStream.range(from, from + 1_000)
                .mapToObj(n -> heavy(zone + n, zone.equals("odd") ? "x" + n : "x"))
                .toList();
        propose(zone, joining, at(0));
        applyAllEntries();
      }
    }

    List<Zone> zones = replica.catalog().rosters().latest().zones();
    assertThat(zones.get(0).size()).isBetween(9_000, 12_000);
    assertThat(zones.get(1).size()).isEqualTo(14_000);
  }

  @Test
  void manyZonesTogetherCannotFillTheHeapAndASmallOneStillGrows() {
    replica.submit("", new Command.Announce("c", "c:1", "c:2"), outcome -> {});
    replica.submit("", new Command.DeclareHeap("c", 24 << 20), outcome -> {});
    apply("modest", "first", 0);
    for (int from = 0; from < 1_000; from += 50) {
      for (String zone : List.of("a", "b", "c", "d", "e", "f")) {
        List<Member> joining =
            IntStream.range(from, from + 50).mapToObj(n -> heavy(zone + n, zone + n)).toList();
        propose(zone, joining, at(0));
        applyAllEntries();
      }
    }
    apply("modest", "later", 0);
    applyAllEntries();

    // Each takes about 6 kB, so the 6,000 that applied would take more than the whole heap.
    assertThat(replica.catalog().rosters().latest().sources()).isBetween(600, 1_000);
    assertThat(replica.catalog().rosters().zoneOf("later")).isNotNull();
  }

  @Test
  void oneZoneCannotCrowdTheRoster() {
    replica.submit("", new Command.Announce("c", "c:1", "c:2"), outcome -> {});
    replica.submit("", new Command.DeclareHeap("c", 24 << 20), outcome -> {});
    for (String zone : List.of("greedy", "honest")) {
      for (int from = 0; from < (zone.equals("greedy") ? 1_000 : 400); from += 50) {
        List<Member> joining =
            IntStream.range(from, from + 50).mapToObj(n -> heavy(zone + n, zone + n)).toList();
        propose(zone, joining, at(0));
        applyAllEntries();
      }
    }

    assertThat(replica.catalog().rosters().latest().zones().get(1).size()).isEqualTo(400);
  }

  @Test
  void thePackagedHeapTakesSixtyThousandServersThatShareNoValues() {
    replica.submit("", new Command.Announce("c", "c:1", "c:2"), outcome -> {});
    replica.submit("", new Command.DeclareHeap("c", (2L << 30) * 9 / 10), outcome -> {});
    for (int from = 0; from < 60_000; from += 1_000) {
      List<Member> joining = new ArrayList<>();
      for (int n = from; n < from + 1_000; n++) {
        SortedMap<String, String> labels = new TreeMap<>();
        for (int label = 0; label < 16; label++) {
          labels.put("l" + label, label + "-of-the-server-" + n);
        }
        joining.add(new Member("s" + n, labels));
      }
      String zone = from < 20_000 ? "largest" : "z" + from;
      propose(zone, joining, at(0));
      applyAllEntries();
    }

    assertThat(replica.catalog().rosters().latest().zones())
        .noneMatch(Zone::isOfUnenrolled)
        .flatMap(Zone::members)
        .hasSize(60_000);
  }

  @Test
  void aSourceThatAppliesAgainIsProposedOnce() {
    for (int repeat = 0; repeat < 5; repeat++) {
      propose("z", applications("s", 100, new TreeMap<>()), at(0));
    }
    applyAllEntries();

    // The first command opened the zone.
    assertThat(lone.commandsApplied).isEqualTo(2);
  }

  @Test
  void aWholeFleetThatAppliesAtOnceIsEnrolledALittleAtATime() {
    IntStream.range(0, 50).forEach(zone -> open("z" + zone));
    for (int round = 1; round <= 10; round++) {
      for (int zone = 0; zone < 50; zone++) {
        propose("z" + zone, applications(zone + "-", 200, new TreeMap<>()), at(0));
      }
      replica.poll(0);
      assertThat(lone.appended).hasSize(entriesApplied + 1);
      byte[] entry = lone.appended.get(entriesApplied);
      replica.onEntry(++entriesApplied, entry);

      assertThat(replica.catalog().rosters().latest().sources()).isEqualTo(round * 1_000);
    }
    assertThat(replica.poll(0))
        .as("no claim is left to be written again")
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aLargeEntryIsGivenLongerBeforeItIsAppendedAgain() {
    apply("z", "first", 0);
    long smallUs = replica.poll(0);
    replica.onEntry(++entriesApplied, lone.appended.get(1));

    propose("z", applications("s", 1_000, new TreeMap<>(Map.of("rack", "x".repeat(50)))), at(0));

    assertThat(replica.poll(0)).isGreaterThan(smallUs + 1_000_000);
  }

  /** Proposes a run of each member, in a zone that is opened if need be. */
  private void propose(String zone, List<Member> joining, TimeFix now) {
    open(zone);
    rosterUpdater.propose(
        requireNonNull(replica.catalog().rosters().zoneNamed(zone)),
        joining.stream().map(this::claimOf).toList(),
        now);
  }

  private RunClaim claimOf(Member member) {
    long recorded = replica.catalog().fleet().runs().of(member.id()).number();
    return new RunClaim(member, member.fingerprint().low() >>> Integer.SIZE, recorded, 0, false);
  }

  private void open(String zone) {
    if (replica.catalog().rosters().zoneNamed(zone) == null) {
      rosterUpdater.open(zone);
      applyAllEntries();
    }
  }

  private static List<Member> applications(
      String prefix, int count, SortedMap<String, String> labels) {
    return IntStream.range(0, count)
        .mapToObj(number -> new Member(prefix + number, labels))
        .toList();
  }

  /** Has as many labels and gauges as an agent may, whose names all begin with a prefix. */
  private static Member heavy(String id, String prefix) {
    List<String> names = IntStream.range(0, 32).mapToObj(n -> prefix + "_" + n).toList();
    SortedMap<String, String> labels = new TreeMap<>();
    names.subList(0, 24).forEach(name -> labels.put(name + "l", name + "v"));
    return new Member(id, labels).withMetrics(MemberMetrics.of(names));
  }

  private static Member member(String id, MemberMetrics metrics) {
    return new Member(id, new TreeMap<>()).withMetrics(metrics);
  }

  private void applyAllEntries() {
    while (replica.poll(0) != Long.MAX_VALUE) {
      byte[] entry = lone.appended.get(entriesApplied++);
      replica.onEntry(entriesApplied, entry);
    }
  }

  private void apply(String zone, String id, long nowUs) {
    List<Member> joining = List.of(new Member(id, new TreeMap<>()));
    propose(zone, joining, at(nowUs));
  }

  private static TimeFix at(long nowUs) {
    return new TimeFix(nowUs, new TimeInterval(nowUs, nowUs));
  }
}
