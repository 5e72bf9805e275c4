package io.leeway.catalog.state;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.RecordEpisodes.Change;
import io.leeway.catalog.state.RecordEpisodes.Lifting;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.RosterScanner;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpisodesTest {
  private final RosterScanner scanner = new RosterScanner(() -> {});
  private final Catalog catalog = new Catalog(scanner);
  private long nowUs;

  @BeforeEach
  void putAlerts() {
    apply(new Announce("c1", "c1:1", "c1:2"));
    apply(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
    apply(new PutQuery("Hot", Query.parse("max(load) > 9")));
    apply(new PutQuery("Other", Query.parse("max(load) > 8")));
  }

  @Test
  void anEndThatWasDecidedOnAnOlderVersionIsIgnored() {
    Episode first = episode("ams");
    record("Hot", first, first.excusing(Map.of()), first.endedAt(200));

    assertThat(open("Hot")).containsExactly(first.excusing(Map.of()));
  }

  @Test
  void aSnapshotHasTheOpenAndTheEnded() {
    record("Hot", episode("ams"), episode(""), episode("").endedAt(200));

    Catalog copy = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(copy.episodes().of("Hot")).isEqualTo(catalog.episodes().of("Hot"));
    assertThat(copy.episodes().of("Hot").ended()).hasSize(1);
    assertThat(open("Hot")).hasSize(1);
  }

  @Test
  void aFiringDatesOnlyItsOwnGroupsAndItsMarkOutlastsAnOlderLiftingAndASnapshot() {
    record("Hot", episode("ams"), episode("fra"));
    OverflowScope scope = OverflowScope.of(List.of(), BitSet.valueOf(new long[] {1}));
    FiringMark first = new FiringMark(7, 1, 200, scope);
    FiringMark second = new FiringMark(7, 2, 300, scope);
    long sinceUs = change("Hot", episode("ams")).sinceUs();
    List<Long> ams = List.of(Firing.hashOf(episode("ams").group()));

    for (FiringMark mark : List.of(first, second)) {
      Firing firing = new Firing("Hot", sinceUs, mark.firedUs(), ams, mark);
      apply(new RecordEpisodes(List.of(), List.of(firing), List.of()));
    }
    apply(new RecordEpisodes(List.of(), List.of(), List.of(new Lifting("Hot", first))));

    assertThat(open("Hot")).extracting(Episode::lastFiredUs).containsExactly(300L, 100L);
    assertThat(Catalog.fromSnapshot(catalog.toSnapshot(), scanner).episodes().marksOf("Hot"))
        .containsExactly(second);
    apply(new RecordEpisodes(List.of(), List.of(), List.of(new Lifting("Hot", second))));
    assertThat(catalog.episodes().marksOf("Hot")).isEmpty();
  }

  @Test
  void anEpisodeOutlastsAPutOfTheSameTextWithOtherSavings() {
    record("Hot", episode("ams"));
    Change late = change("Hot", episode("fra"));

    apply(new PutQuery("Hot", Query.parse("max(load) > 9").withSchema(Schema.SERIES)));
    apply(new RecordEpisodes(List.of(late)));

    assertThat(open("Hot")).hasSize(2);
  }

  @Test
  void anEpisodeOutlastsANewBoundButNotANewConditionOrItsQuery() {
    record("Hot", episode("ams"));
    record("Other", episode("ams"));
    Change late = change("Hot", episode("fra"));

    apply(new PutQuery("Hot", Query.parse("max(load) > 9 within 1%")));
    assertThat(open("Hot")).hasSize(1);

    apply(new PutQuery("Hot", Query.parse("max(load) > 50")));
    apply(new RecordEpisodes(List.of(late)));
    apply(new DeleteQuery("Other"));
    assertThat(open("Hot")).isEmpty();
    assertThat(open("Other")).isEmpty();
  }

  @Test
  void aFloodTakesNoRoomFromAnotherQueryAndItsOldestEndsAreForgotten() {
    IntStream.range(0, 10_000)
        .forEach(site -> record("Hot", episode("e" + site), episode("e" + site).endedAt(site)));
    IntStream.range(0, 3_000).forEach(site -> record("Hot", episode("s" + site)));
    record("Other", episode("ams"));

    assertThat(open("Hot")).hasSize(Episodes.MAX_OPEN_PER_QUERY);
    assertThat(open("Other")).hasSize(1);
    assertThat(catalog.episodes().of("Hot").ended())
        .hasSizeLessThan(5_000)
        .containsKey(episode("e9999").labels());
  }

  @Test
  void listsOfTheExcusedCrowdOutNoEpisode() {
    Set<String> dead =
        IntStream.range(0, 600).mapToObj("cache-%05d.example.net"::formatted).collect(toSet());
    for (int app = 0; app < 1_000; app++) {
      TreeMap<String, String> group = new TreeMap<>(Map.of("app", "a" + app));
      record("Hot", Episode.after(null, group, 100, Map.of("load", dead)));
    }

    assertThat(open("Hot"))
        .hasSize(1_000)
        .allMatch(episode -> episode.omitsExcused() == episode.excused().isEmpty())
        .anyMatch(episode -> !episode.omitsExcused());
    assertThat(Catalog.fromSnapshot(catalog.toSnapshot(), scanner).episodes().of("Hot"))
        .isEqualTo(catalog.episodes().of("Hot"));
  }

  @Test
  void everyQueryHasRoomForItsOverflowThoughNotForEveryList() {
    Set<String> dead =
        IntStream.range(0, 2_000).mapToObj("cache-%05d.example.net"::formatted).collect(toSet());
    Episode overflow = Episode.after(null, new TreeMap<>(), 100, Map.of("load", dead));
    for (int query = 0; query < 20; query++) {
      apply(new PutQuery("Q" + query, Query.parse("max(load) > 9")));
      recordOverflow("Q" + query, overflow);
    }
    assertThat(catalog.episodes().of("Q0").openOverflow()).isEqualTo(overflow);
    assertThat(catalog.episodes().of("Q19").openOverflow()).isEqualTo(overflow.omittingExcused());

    recordOverflow("Q0", overflow.endedAt(200, overflow.excused()));
    recordOverflow("Q0", overflow.excusing(Map.of()));
    recordOverflow("Hot", overflow);
    Catalog copy = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(copy.episodes().of("Hot").openOverflow()).isEqualTo(overflow);
    assertThat(copy.episodes().of("Q0").overflow())
        .isEqualTo(overflow.endedAt(200).omittingExcused());
  }

  @Test
  void anOverflowStandsForEveryGroupOnceItsMembersAreDividedOtherwise() {
    OverflowScope scope = OverflowScope.NONE.dividedBy(List.of("site"));
    scope.open().set(scope.slotOf(Map.of("site", "ams")));
    Episode overflow = Episode.after(null, new TreeMap<>(), 100, Map.of());
    Episodes.OfQuery recorded =
        new Episodes.OfQuery(new TreeMap<>(), new TreeMap<>(), overflow, scope);
    Query bySite = Query.parse("max(load) by (site) > 9");
    Query byRack = Query.parse("max(load) by (rack) > 9");

    assertThat(recorded.overflowOf(bySite, Map.of("site", "ams"))).isEqualTo(overflow);
    assertThat(recorded.overflowOf(bySite, Map.of("site", "fra"))).isNull();
    assertThat(recorded.overflowOf(byRack, Map.of("rack", "r1"))).isEqualTo(overflow);
  }

  private void recordOverflow(String id, Episode overflow) {
    StandingQuery query = Objects.requireNonNull(catalog.queries().get(id));
    BitSet open = new BitSet();
    open.set(0, overflow.isOpen());
    OverflowScope scope = new OverflowScope(List.of(), open, new BitSet());
    apply(new RecordEpisodes(List.of(Change.ofOverflow(query, overflow, scope))));
  }

  private static Episode episode(String site) {
    Map<String, Set<String>> excused = Map.of("load", Set.of("dead"));
    return Episode.after(null, new TreeMap<>(Map.of("site", site)), 100, excused);
  }

  private Collection<Episode> open(String query) {
    return catalog.episodes().of(query).open().values();
  }

  private void record(String query, Episode... episodes) {
    for (Episode episode : episodes) {
      apply(new RecordEpisodes(List.of(change(query, episode))));
    }
  }

  private Change change(String query, Episode episode) {
    return Change.of(Objects.requireNonNull(catalog.queries().get(query)), episode);
  }

  private void apply(Command command) {
    catalog.apply(new Request("", command), ++nowUs);
  }
}
