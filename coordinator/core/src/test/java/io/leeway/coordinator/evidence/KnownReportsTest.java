package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.ScriptedRelay.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.LastReported;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Follows last reports from an owner's session, over a link, to the results of a peer. */
class KnownReportsTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long NOW_US = 10 * BEAT_US;

  private final List<Member> servers =
      IntStream.range(0, 4).mapToObj(n -> new Member("s" + n, new TreeMap<>())).toList();
  private final Roster roster = Roster.EMPTY.withZone(1, 0, "ams", servers);
  private final Zone zone = roster.zones().get(0);
  private final ResolvedTerm neverAsked = Fixtures.resolve("topk(5, sum by (app) (errors))");
  private final ResolvedTerm byApp = Fixtures.resolve("topk(5, sum by (app) (requests))");
  private final long question = byApp.questions().apply(zone).key();
  private final ScriptedRelay relay = new ScriptedRelay(roster, 0);
  private final LastReportStore peer = new LastReportStore("peer", frame -> {});
  private final LastReportStore owner = new LastReportStore("owner", this::deliver);

  @Test
  void theMissingAddUpByKeyAndCountItsHolders() {
    tell(report("s0", "db", 5), report("s1", "db", 7), report("s2", "web", 1));

    LastReported last = known(NOW_US).of(byApp, missing(Reason.SOURCE_SILENT, false, 0, 1, 3));

    assertThat(last.values().listed()).containsExactly(new KeyedValue(Key.of("db"), 12, 12, 2, 2));
    assertThat(countWithoutReport(last)).isOne();
    assertThat(last.pending()).isZero();
  }

  @Test
  void aSumIsKeptUntilAReportChanges() {
    tell(report("s0", "db", 5));
    MissingMembers missing = missing(Reason.SOURCE_SILENT, false, 0);
    LastReported first = known(NOW_US).of(byApp, missing);

    assertThat(first.values()).isSameAs(known(NOW_US + BEAT_US).of(byApp, missing).values());

    tell(report("s0", "db", 6));
    assertThat(known(NOW_US).of(byApp, missing).values().range(0)).isEqualTo(Range.exactly(6));
  }

  @Test
  void aReportIsPendingWhileItIsPacedOrItsServerIsAwaited() {
    tell(LastReport.pending("s0"), LastReport.of("s1", new TreeMap<>()));

    LastReported last = known(NOW_US).of(byApp, missing(Reason.SOURCE_SILENT, true, 0, 1, 2));

    assertThat(last.pending()).isEqualTo(2);
    assertThat(countWithoutReport(last)).isOne();
  }

  /** The server may still have been at fault at the earlier instant, and recovered since. */
  @Test
  void aValueDoesNotCountForAnInstantBeforeItsOwn() {
    tell(report("s0", "db", 5));

    assertThat(valueOfFirstAt(BEAT_US - 1)).isNull();
    assertThat(valueOfFirstAt(BEAT_US)).isNotNull();
  }

  @Test
  void keysThatAServerCouldNotHaveGivenAreNoReport() {
    KeyedValue odd = KeyedValue.of(Key.of("db", "and", "more"), 1, 1);
    tell(LastReport.of("s0", new TreeMap<>(Map.of(question, new LastValue(1, 1, List.of(odd))))));

    assertThat(valueOfFirstAt(NOW_US)).isNull();
    assertThat(countWithoutReport(known(NOW_US).of(byApp, missing(Reason.SOURCE_SILENT, false, 0))))
        .isOne();
  }

  @Test
  void aSilentZoneGoesByItsLastTallyAndTheReportsThatThatLacked() {
    int number = relay.add(byApp, Slack.NONE);
    tell(report("s0", "db", 5));
    LocalEvidence evidence = new LocalEvidence(0, roster);
    evidence.add(relay.say(0, true, update(number, List.of(KeyedValue.of(Key.of("web"), 3, 3)))));
    owner.onEvidence(requireNonNull(evidence.zone(0)));
    owner.onBeatClosed(0, any -> true);
    peer.onCovered("owner", 0, 0);
    MissingMembers all = missing(Reason.ZONE_SILENT, false, 0, 1, 2, 3);
    assertThat(uncovered(BEAT_US).of(byApp, all).pending()).isEqualTo(4);

    owner.onBeatClosed(BEAT_US, any -> true);

    LastReported last = uncovered(NOW_US).of(byApp, all);
    assertThat(last.values().listed())
        .extracting(KeyedValue::key)
        .containsExactlyInAnyOrder(Key.of("web"), Key.of("db"));
    assertThat(last.pending() + countWithoutReport(last)).isZero();
    assertThat(last.byServer().valueOf(zone, "s0")).isNull();
    assertThat(countWithoutReport(uncovered(NOW_US).of(neverAsked, all))).isEqualTo(4);
  }

  @Test
  void lastTalliesAreThoseOfTheLatestBeatThatHadThem() {
    int first = relay.add(byApp, Slack.NONE);
    int second = relay.add(neverAsked, Slack.NONE);
    List<KeyedValue> older =
        List.of(KeyedValue.of(Key.of("db"), 1, 1), KeyedValue.of(Key.of("web"), 2, 2));
    List<KeyedValue> newer = List.of(KeyedValue.of(Key.of("web"), 3, 3));
    LocalEvidence before = new LocalEvidence(0, roster);
    before.add(relay.say(0, true, update(first, older), update(second, older)));
    LocalEvidence after = new LocalEvidence(BEAT_US, roster);
    after.add(relay.say(BEAT_US, true, update(first, newer)));
    ZoneEvidence latest = requireNonNull(after.zone(0));

    deliver(LastTallies.of(0, NOW_US, List.of(requireNonNull(before.zone(0)), latest)));

    LastTallies told = requireNonNull(peer.silentZones().get(0)).tallies();
    assertThat(told.keys()).containsExactlyInAnyOrder(Key.of("db"), Key.of("web"));
    assertThat(told.valueOf(LastTallies.Asked.of(latest.subject(first))))
        .isEqualTo(KeyedSummary.of(latest.tallies().unpack(first), 0));
    assertThat(told.valueOf(askedOf(neverAsked)))
        .isEqualTo(KeyedSummary.of(requireNonNull(before.zone(0)).tallies().unpack(second), 0));
  }

  @Test
  void aMalformedTallyIsNoTally() {
    LastTallies.Tally ofNoKey =
        new LastTallies.Tally(Bytes.of(new byte[] {1, 0}), 1, Positions.NONE);

    deliver(new LastTallies(0, BEAT_US, List.of(), Map.of(askedOf(byApp), ofNoKey)));

    MissingMembers all = missing(Reason.ZONE_SILENT, false, 0, 1, 2, 3);
    assertThat(countWithoutReport(uncovered(NOW_US).of(byApp, all))).isEqualTo(4);
  }

  private LastTallies.Asked askedOf(ResolvedTerm term) {
    return LastTallies.Asked.of(term.subjectOf(zone, Positions.of(zone.occupied())));
  }

  @Test
  void aZoneWhoseTalliesNeverComeStopsBeingPending() {
    peer.onCovered("owner", 0, 0);

    LastReported last =
        uncovered(AnswerTimes.LAST_TALLY_US).of(byApp, missing(Reason.ZONE_SILENT, false, 0, 1));

    assertThat(last.pending()).isZero();
    assertThat(countWithoutReport(last)).isEqualTo(2);
  }

  private static int countWithoutReport(LastReported last) {
    return last.withoutReport().stream().mapToInt(some -> some.sources().size()).sum();
  }

  @Test
  void aGreetingReplacesWhatItsSenderSaidBeforeItsRestart() {
    tell(report("s0", "db", 5));

    new LastReportStore("owner", frame -> {}).greeting("peer").forEach(this::deliver);
    assertThat(valueOfFirstAt(NOW_US)).isNull();

    owner.greeting("peer").forEach(this::deliver);
    assertThat(valueOfFirstAt(NOW_US)).isNotNull();
  }

  @Test
  void aMalformedValueIsNoReport() {
    WireWriter out = new WireWriter();
    new LastReports.Changes(List.of(report("s0", "db", 5)), List.of()).write(out);
    byte[] bytes = out.toBytes();
    // The value's last number now runs on beyond its end.
    bytes[bytes.length - 2] = (byte) 0x80;

    tell(WireReader.decode(ByteBuffer.wrap(bytes), LastReports.Changes::read).told().get(0));

    assertThat(valueOfFirstAt(NOW_US)).isNull();
    assertThat(countWithoutReport(known(NOW_US).of(byApp, missing(Reason.SOURCE_SILENT, false, 0))))
        .isOne();
  }

  @Test
  void onlyTheReportsOfServersInMaintenanceCountAsSuch() {
    tell(report("s0", "db", 5), report("s1", "web", 7));
    Roster resting = roster.withZone(2, 0, "ams", servers, Map.of("s1", Long.MAX_VALUE));

    assertThat(known(NOW_US).inMaintenance(byApp, resting).listed())
        .containsExactly(KeyedValue.of(Key.of("web"), 7, 7));
  }

  private @Nullable LastValue valueOfFirstAt(long instantUs) {
    return known(instantUs).of(byApp, MissingMembers.NONE).byServer().valueOf(zone, "s0");
  }

  private LastReport report(String server, String app, double value) {
    LastValue last = new LastValue(BEAT_US, 1, List.of(KeyedValue.of(Key.of(app), value, value)));
    return LastReport.of(server, new TreeMap<>(Map.of(question, last)));
  }

  private void tell(LastReport... reports) {
    relay.session.apply(
        relay
            .digest(0, true, relay.everyone(), List.of())
            .withLastReports(new LastReports.Changes(List.of(reports), List.of())));
    owner.onDigest(relay.session);
  }

  private void deliver(Frame sent) {
    Frame frame =
        CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(CoordinatorFrames.WIRE.encode(sent)));
    if (frame instanceof ReportChanges changes) {
      peer.onChanges("owner", changes);
    } else {
      peer.onTallies("owner", (LastTallies) frame);
    }
  }

  private KnownReports known(long instantUs) {
    BitSet zones = new BitSet();
    zones.set(0);
    return new KnownReports(
        instantUs, List.of(new KnownReports.Told(zones, peer.of("owner"))), peer);
  }

  private KnownReports uncovered(long instantUs) {
    return new KnownReports(instantUs, List.of(), peer);
  }

  private MissingMembers missing(Reason reason, boolean awaited, int... positions) {
    BitSet set = new BitSet();
    IntStream.of(positions).forEach(set::set);
    Part part =
        new Part(
            zone,
            Positions.of(set),
            reason,
            byApp.assuming(any -> Range.ALL),
            awaited,
            false,
            false,
            false,
            false);
    return new MissingMembers(positions.length, List.of(part));
  }
}
