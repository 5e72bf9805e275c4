package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.old.OldCatalog;
import io.leeway.catalog.old.OldQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are what earlier commits wrote, and must never be made again. */
class ConversionTest {
  private static final long NOW_US = 1_800_000_000_000_000L;

  private final List<byte[]> log = new ArrayList<>();

  /** Some entries, and the snapshot that their own release made after them. */
  private record Stretch(List<byte[]> entries, byte[] snapshot) {}

  @ParameterizedTest
  @ValueSource(strings = {"/random-logs-5f83fb2f.gz", "/unsteady-logs-5f83fb2f.gz"})
  void aReplayGivesWhatTheOldReleaseMadeOfTheSameRandomLog(String file) throws IOException {
    byte[] all;
    try (InputStream in = new GZIPInputStream(open(file))) {
      all = in.readAllBytes();
    }
    List<List<Stretch>> logs =
        WireReader.decode(
            ByteBuffer.wrap(all), in -> in.list(one -> one.list(ConversionTest::readStretch)));
    assertThat(logs).isNotEmpty();
    int withOwners = 0;
    for (List<Stretch> stretches : logs) {
      OldCatalog fromStart = new OldCatalog();
      OldCatalog fromSnapshot = new OldCatalog();
      for (Stretch stretch : stretches) {
        stretch.entries().forEach(fromStart::apply);
        stretch.entries().forEach(fromSnapshot::apply);
        OldCatalog expected = OldCatalog.fromSnapshot(stretch.snapshot());

        String where =
            "log %d, stretch %d".formatted(logs.indexOf(stretches), stretches.indexOf(stretch));
        assertSame(fromSnapshot, expected, where);
        assertSame(fromStart, expected, where);
        for (OldCatalog replayed : List.of(fromSnapshot, fromStart)) {
          if (replayed.cluster().tenures().isPresent() && expected.hasRecords()) {
            assertThat(replayed.cluster().tenures())
                .as(where)
                .isEqualTo(expected.cluster().tenures());
            withOwners++;
          }
        }
        fromSnapshot = expected;
      }
    }
    assertThat(withOwners).isGreaterThan(10 * logs.size());
  }

  private static Stretch readStretch(WireReader in) {
    return new Stretch(in.list(WireReader::bytes), in.bytes());
  }

  private static void assertSame(OldCatalog replayed, OldCatalog expected, String where) {
    List<Function<OldCatalog, Object>> parts =
        List.of(
            old -> old.metrics().declared(),
            old -> old.queries().all().stream().map(OldQuery::text).toList(),
            old -> old.fleet().enrolled().values().stream().map(Converter::membersOf).toList(),
            old -> old.fleet().retired(),
            old -> old.windows().all().stream().map(it -> it.name() + " " + it.untilUs()).toList(),
            OldCatalog::writeSequence,
            OldCatalog::revision,
            old ->
                Converter.convert(old, NOW_US, new RosterScanner(Progress.IGNORED)).toSnapshot());
    parts.forEach(
        part -> assertThat(part.apply(replayed)).as(where).isEqualTo(part.apply(expected)));
  }

  /** The entry holds one command of each kind. */
  @Test
  void readsALogWrittenByCommitFa388a0() throws IOException {
    log.add(fixture("entry"));

    assertHoldsTheFixture(convert(start()).replica.catalog());
  }

  @Test
  void readsASnapshotWrittenByCommitFa388a0() throws IOException {
    Node node = new Node();
    node.replica.onSnapshot(0, fixture("snapshot"));
    Catalog catalog = convert(node).replica.catalog();

    assertHoldsTheFixture(catalog);
    assertHoldsTheFixture(
        Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED)));
  }

  @Test
  void anOldCatalogIsNeverTakenForAnEmptyOne() throws IOException {
    log.add(fixture("entry"));
    Node node = start();
    List<Integer> queriesSeen = new ArrayList<>();
    node.replica.whenCurrent(isCurrent -> queriesSeen.add(node.replica.catalog().queries().size()));
    node.replica.poll(NOW_US);

    convert(node).replica.onCurrent(2);

    assertThat(queriesSeen).containsExactly(2);
    assertThat(node.replica.catalog().rosters().at(NOW_US)).isNull();
    assertThat(node.replica.catalog().readInstants().latestUs("total", NOW_US)).isEqualTo(NOW_US);
  }

  @Test
  void coordinatorsThatConvertAtOnceAgree() throws IOException {
    log.add(fixture("entry"));
    Node first = start();
    Node second = start();

    log.addAll(List.of(second.proposeCut(NOW_US + 9_000_000), first.proposeCut(NOW_US)));

    assertThat(first.catchUp().toSnapshot()).isEqualTo(second.catchUp().toSnapshot());
    assertThat(first.snapshots.get(0)).isEqualTo(second.snapshots.get(0));
    assertHoldsTheFixture(first.catchUp());
  }

  @Test
  void aCrashBeforeTheCutOrBeforeItsSnapshotLosesNothing() throws IOException {
    log.add(fixture("entry"));
    byte[] lateCut = start().proposeCut(NOW_US - 9_000_000);
    Node converter = convert(start());
    log.add(lateCut);

    Node fromSnapshot = new Node();
    fromSnapshot.read = 2;
    fromSnapshot.replica.onSnapshot(2, converter.snapshots.get(0));

    assertHoldsTheFixture(start().catchUp());
    assertThat(start().catchUp().toSnapshot())
        .isEqualTo(converter.catchUp().toSnapshot())
        .isEqualTo(fromSnapshot.catchUp().toSnapshot());
  }

  @Test
  void anOldCoordinatorsWriteCountsBeforeTheCutAndNotAfterIt() throws IOException {
    log.add(fixture("entry"));
    Node node = start();

    log.addAll(List.of(oldDeletion("lowest"), node.proposeCut(NOW_US), oldDeletion("total")));

    assertThat(node.catchUp().queries()).containsOnlyKeys("total");
    assertThat(start().catchUp().queries()).containsOnlyKeys("total");
  }

  @Test
  void nobodyIsPagedForAnAlertThatMayHaveFiredUntilItDoes() {
    Page row = Converter.presumedPagesOf(Query.parse("max(m) > 9 tolerate 1 missing")).get(0);

    assertThat(row.isActive()).isTrue();
    assertThat(row.isSent()).isFalse();
    assertThat(row.moved(Page.Phase.CLOSING, NOW_US).isSent()).isFalse();
    assertThat(row.opened(NOW_US, Excused.NOBODY, 1).isSent()).isTrue();
    assertThat(Converter.presumedPagesOf(Query.parse("max(m) > 9"))).isEmpty();
  }

  @Test
  void aCatalogOfALaterVersionIsRefused() {
    byte[] entry =
        new WireWriter()
            .fixed64(0)
            .signed(0)
            .unsigned(1)
            .text("")
            .octet(Versions.STORED + 1)
            .toBytes();

    assertThatThrownBy(() -> new Node().replica.onEntry(1, entry))
        .hasMessageContaining("upgrade this process");
    assertThatThrownBy(() -> new Node().replica.onSnapshot(1, new byte[] {Versions.STORED + 1}))
        .hasMessageContaining("upgrade this process");
  }

  @Test
  void anAlertOnEachServersSeriesKeepsItsGroupsAndItsCounts() {
    for (String alert :
        List.of("max by (%s) (queue{pool=\"by (id)\"}) > 90", "count by (%s) (queue > 15) < 1")) {
      String text = alert + " tolerate 1 missing series ()";

      assertThat(Converter.queryOf(text.formatted("id")))
          .isEqualTo(Query.parseStored(text.formatted("instance")));
    }
    assertThat(Converter.queryOf("max by (id) (memory) > 90 series (id)"))
        .isEqualTo(Query.parseStored("max by (id) (memory) > 90 series ()"));
    assertThat(Converter.queryOf("max by (id) (load) > 90"))
        .isEqualTo(Query.parseStored("max by (id) (load) > 90"));
  }

  @Test
  void aPagesGroupTakesTodaysSpellingOfNumbers() {
    assertThat(Converter.groupOf(new TreeMap<>(Map.of("le", "1", "quantile", "1", "rack", "1"))))
        .isEqualTo(Map.of("le", "1.0", "quantile", "1.0", "rack", "1"));
  }

  private static byte[] oldDeletion(String query) {
    WireWriter entry = new WireWriter().fixed64(0).signed(0).unsigned(1);
    return entry.text("").octet(1).octet(2).text(query).toBytes();
  }

  private static void assertHoldsTheFixture(Catalog catalog) {
    assertThat(catalog.queries()).containsOnlyKeys("total", "lowest");
    StandingQuery total = requireNonNull(catalog.queries().get("total"));
    assertThat(total.query())
        .hasToString(Query.parse("sum(load{site=~'a.*'}) within 1% every 1s").toString());
    assertThat(total.revision()).isEqualTo(11);
    assertThat(total.owner()).isEqualTo("ops");
    assertThat(catalog.revision()).isGreaterThan(54);
    assertThat(catalog.settings().timetable().leaseUs()).isEqualTo(4_000_000);
    assertThat(catalog.settings().retireAfterUs()).isEqualTo(60_000_000);
    assertThat(catalog.placement().coordinators())
        .map(CoordinatorEntry::id)
        .containsExactly("c1", "c2");

    assertThat(catalog.rosters().latest().metrics().get(0).max()).isEqualTo(100);
    assertThat(catalog.rosters().sources()).isEqualTo(2);
    assertThat(List.of("a1", "b1")).allMatch(catalog.rosters()::isEnrolled);
  }

  private Node start() {
    Node node = new Node();
    node.catchUp();
    return node;
  }

  private Node convert(Node node) {
    log.add(node.proposeCut(NOW_US));
    node.catchUp();
    return node;
  }

  private final class Node extends LoneReplica {
    final List<byte[]> snapshots = new ArrayList<>();
    int read;

    Node() {
      super(Clock.SYSTEM);
    }

    @Override
    public void compact(long index, byte[] snapshot) {
      snapshots.add(snapshot);
    }

    byte[] proposeCut(long stampUs) {
      replica.onCurrent(1);
      replica.poll(stampUs);
      return appended.get(0);
    }

    Catalog catchUp() {
      while (read < log.size()) {
        replica.onEntry(read + 1, log.get(read++));
      }
      return replica.catalog();
    }
  }

  private static byte[] fixture(String name) throws IOException {
    try (InputStream in = open("/catalog-fa388a0/" + name)) {
      return in.readAllBytes();
    }
  }

  private static InputStream open(String resource) {
    return requireNonNull(ConversionTest.class.getResourceAsStream(resource));
  }
}
