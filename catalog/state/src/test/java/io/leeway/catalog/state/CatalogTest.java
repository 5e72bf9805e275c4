package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));
  private long nowUs = 1_000 * BEAT_US;

  CatalogTest() {
    apply(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
  }

  @Test
  void puttingTheSameQueryAgainMakesNoNewRevision() {
    long first = apply(put("q", "sum(load{a='1',b='2'}) within 1")).revision();

    assertThat(apply(put("q", "sum(load{b='2',a='1'}) width 2")).revision()).isEqualTo(first);
    assertThat(apply(put("q", "sum(load{a='1',b='2'}) within 2")).revision()).isGreaterThan(first);
  }

  @Test
  void aWriteThatArrivesAgainLateCannotUndoALaterOne() {
    Request original = new Request("key", put("q", "sum(load) within 1"));
    Outcome acknowledged = catalog.apply(original, nowUs);
    apply(new DeleteQuery("q"));

    assertThat(catalog.apply(original, nowUs)).isEqualTo(acknowledged);
    assertThat(catalog.queries()).isEmpty();
  }

  @Test
  void aQueryOfAnUnknownMetricChangesNothing() {
    Outcome outcome = apply(put("q", "sum(lod) within 1"));

    assertThat(outcome.kind()).isEqualTo(Kind.INVALID);
    assertThat(outcome.problem()).contains("lod", "[load]");
    assertThat(catalog.queries()).isEmpty();
  }

  @Test
  void aSourceCountsFromOneBeatUntilAnother() {
    long joinsUs = apply(enrol("ams", 1)).effectiveUs();
    nowUs += 5 * BEAT_US;
    long leavesUs = apply(new Retire(List.of("ams-0"))).effectiveUs();

    assertThat(sourcesAt(joinsUs - 1)).isZero();
    assertThat(sourcesAt(joinsUs)).isOne();
    assertThat(sourcesAt(leavesUs - 1)).isOne();
    assertThat(sourcesAt(leavesUs)).isZero();
  }

  @Test
  void anIdThatIsTakenIsNotEnrolledInASecondZone() {
    apply(enrol("ams", 1));
    apply(new Enrol("fra", enrol("ams", 1).members()));

    assertThat(catalog.rosters().latest().sources()).isOne();
    assertThat(requireNonNull(catalog.rosters().zoneOf("ams-0")).name()).isEqualTo("ams");
  }

  @Test
  void ofTwoThatEvictEachOtherTheFirstWins() {
    join("a", "b");
    apply(enrol("ams", 1));
    Evict ofA = evict("b", "a");
    apply(evict("a", "b"));

    assertThat(apply(ofA).kind()).isEqualTo(Kind.CONFLICT);
    assertThat(owners()).containsOnly("a");
  }

  @Test
  void anEvictionMovesOnlyTheZonesOfTheEvicted() {
    join("a", "b", "c");
    IntStream.range(0, 30).forEach(zone -> apply(enrol("z" + zone, 1 + zone)));
    List<String> before = owners();

    apply(evict("a", "c"));

    for (int zone = 0; zone < before.size(); zone++) {
      assertThat(owners().get(zone))
          .isIn(before.get(zone).equals("c") ? List.of("a", "b") : List.of(before.get(zone)));
    }
  }

  @Test
  void aSnapshotCarriesOnAsTheOriginalDoes() {
    join("a", "b");
    apply(enrol("ams", 3));
    Request keyed = new Request("key", put("q", "max(load{site=~'a.*'}) within 1% or 5"));
    catalog.apply(keyed, nowUs);
    Catalog restored =
        Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    for (Request next : List.of(keyed, new Request("", enrol("fra", 2)))) {
      assertThat(restored.apply(next, nowUs)).isEqualTo(catalog.apply(next, nowUs));
    }
    assertThat(restored.toSnapshot()).isEqualTo(catalog.toSnapshot());
  }

  @Test
  void aSourcesLimitsOutlastASnapshot() {
    Member limited =
        new Member("s", new TreeMap<>(), Limits.of(Map.of("load", 25.0)), MemberMetrics.ANY);
    apply(new Enrol("ams", List.of(limited)));

    Catalog restored =
        Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    assertThat(restored.rosters().latest().zones().get(0).members()).containsExactly(limited);
  }

  private Outcome apply(Command command) {
    return catalog.apply(new Request("", command), nowUs);
  }

  private void join(String... ids) {
    for (String id : ids) {
      apply(new Announce(id, id + ":1", id + ":2"));
      apply(new Activate(id));
    }
  }

  private Evict evict(String by, String target) {
    return new Evict(
        by, target, requireNonNull(catalog.placement().coordinator(target)).seenAt(), false);
  }

  private List<String> owners() {
    return catalog.rosters().latest().zones().stream()
        .map(zone -> requireNonNull(catalog.placement().ownerOf(zone.number())).id())
        .toList();
  }

  private int sourcesAt(long instantUs) {
    return requireNonNull(catalog.rosters().at(instantUs)).sources();
  }

  private static PutQuery put(String id, String text) {
    return new PutQuery(id, Query.parse(text));
  }

  private static Enrol enrol(String zone, int sources) {
    return new Enrol(
        zone,
        IntStream.range(0, sources)
            .mapToObj(i -> new Member(zone + "-" + i, new TreeMap<>()))
            .toList());
  }
}
