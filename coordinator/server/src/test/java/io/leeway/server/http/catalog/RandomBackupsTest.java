package io.leeway.server.http.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.catalog.state.OriginChange;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.OutlierMarks.Change;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.RandomCommands;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever users have written, its backup restores to the same state. */
class RandomBackupsTest {
  private static final int SEEDS = 60;
  private static final int COMMANDS = 150;
  private static final List<Mark> UNHEARD =
      List.of(Mark.UNCHECKED_ABOVE, Mark.UNCHECKED_BELOW, Mark.UNHEARD_ABOVE, Mark.UNHEARD_BELOW);
  private static final long NOW_US = 1_800_000_000_000_000L;

  /** So early that no maintenance window in a backup has ended. */
  private static final long RESTORED_AT_US = NOW_US / 2;

  @Test
  void aBackupRestoresToTheSameState() throws IOException {
    for (long seed = 1; seed <= SEEDS; seed++) {
      LoneReplica original = newCluster();
      RandomCommands commands = new RandomCommands(seed, () -> NOW_US);
      for (int step = 0; step < COMMANDS; step++) {
        commit(original, commands.ofUsers(), NOW_US);
        commit(original, commands.profiles(), NOW_US);
      }
      byte[] saved = save(original);

      LoneReplica restored = newCluster();
      for (Command command : Json.read(new ByteArrayInputStream(saved), Backup.class).commands()) {
        assertThat(commit(restored, command, RESTORED_AT_US).problem())
            .as("seed " + seed)
            .isEmpty();
      }

      assertThat(withoutRevisionOrMarks(save(restored)))
          .as("seed " + seed)
          .isEqualTo(withoutRevisionOrMarks(saved));
      assertThat(marksIn(save(restored))).as("seed " + seed).isEqualTo(marksAfterRestoring(saved));
    }
  }

  @Test
  void damagedProfilesAreRefusedByName() throws IOException {
    ObjectNode json = (ObjectNode) Json.read(new String(save(newCluster()), UTF_8));
    json.set("profiles", Json.read("{\"records\": \"AQ\", \"servers\": [[\"a\"]]}"));
    Backup backup = Json.read(new ByteArrayInputStream(Json.write(json)), Backup.class);

    assertThatThrownBy(backup::commands).hasMessageContaining("profiles are damaged");
  }

  @Test
  void aRestoreKeepsWhoHadTheSeriesOfAnAbsentLast() throws IOException {
    LoneReplica original = newCluster();
    commit(original, new Command.Enrol("z", List.of(new Member("a", new TreeMap<>()))), NOW_US);
    ProfileRecord retired =
        ProfileRecord.of(Profile.EMPTY.withGauges(List.of("load"))).retired(new TreeMap<>(), 5);
    RecordProfiles.Builder profiles = new RecordProfiles.Builder(any -> false);
    profiles.add("z", "gone", retired);
    commit(original, profiles.build(/* isRestore= */ false), NOW_US);
    Query rule = Query.parse("absent(leader == 1)");
    commit(original, new Command.PutQuery("q", rule, "", Metadata.NONE), NOW_US);
    StandingQuery put = requireNonNull(original.replica.catalog().queries().get("q"));
    Page row = Page.none(new TreeMap<>()).waiting(7, 7, Page.Waited.NOTHING).naming(List.of("a"));
    commit(original, new PageChange.Write(List.of(PageChange.Row.of(put, row))), NOW_US);

    LoneReplica restored = newCluster();
    Json.read(new ByteArrayInputStream(save(original)), Backup.class)
        .commands()
        .forEach(command -> commit(restored, command, NOW_US));

    Catalog catalog = restored.replica.catalog();
    Zone zone = requireNonNull(catalog.rosters().homeOf("a"));
    assertThat(catalog.profiles().of(zone).retired()).isEqualTo(Map.of("gone", retired));
    assertThat(catalog.pages().of("q").values())
        .extracting(Page::phase, Page::servers)
        .containsExactly(tuple(Page.Phase.WAITING, List.of("a")));
  }

  @Test
  void aRestoredSourceKeepsTheSaltOfItsKey() throws IOException {
    Member salted = new Member("a", new TreeMap<>(), Limits.NONE, MemberMetrics.ANY, 1L << 52);
    LoneReplica original = newCluster();
    commit(original, new Command.Enrol("z", List.of(salted)), NOW_US);

    Backup backup = Json.read(new ByteArrayInputStream(save(original)), Backup.class);

    assertThat(backup.zones().get(0).members()).containsExactly(salted);
  }

  @Test
  void aRestoredSourceKeepsItsSeries() throws IOException {
    Member member =
        new Member("a", new TreeMap<>(), Limits.NONE, MemberMetrics.of(List.of()).withInputs(true));
    LoneReplica original = newCluster();
    commit(original, new Command.Enrol("z", List.of(member)), NOW_US);

    Backup backup = Json.read(new ByteArrayInputStream(save(original)), Backup.class);

    assertThat(backup.zones().get(0).members()).containsExactly(member);
  }

  @Test
  void aSourceThatWasHeardOutsideItsRangeIsNotAssumedInsideItAfterARestore() throws IOException {
    Command declare = new Command.DeclareMetric(new Metric("load", "", 0, 100, 1));
    LoneReplica original = newCluster();
    commit(original, declare, NOW_US);
    commit(original, new Command.Enrol("z", List.of(new Member("a", new TreeMap<>()))), NOW_US);
    Change heard = new Change("a", new BitSet(), aboveIn(0));
    commit(original, new FleetChange.MarkOutliers(List.of(heard)), NOW_US);

    LoneReplica restored = newCluster();
    commit(restored, new Command.DeclareMetric(new Metric("first", "", 0, 1, 1)), NOW_US);
    Json.read(new ByteArrayInputStream(save(original)), Backup.class)
        .commands()
        .forEach(command -> commit(restored, command, NOW_US));

    BitSet expected = aboveIn(1);
    UNHEARD.forEach(mark -> expected.set(mark.bitFor(1)));
    assertThat(restored.replica.catalog().fleet().outliers().of("a")).isEqualTo(expected);
  }

  @Test
  void aBackupGrowsLittleWhileAFleetHasYetToBeHeardUnderNewRanges() throws IOException {
    LoneReplica original = newCluster();
    List<Member> fleet =
        IntStream.range(0, 1_200).mapToObj(n -> new Member("s" + n, new TreeMap<>())).toList();
    commit(original, new Command.Enrol("z", fleet), NOW_US);
    int bytesBefore = save(original).length;

    for (int metric = 0; metric < 10; metric++) {
      commit(original, new Command.DeclareMetric(new Metric("m" + metric, "", 0, 100, 1)), NOW_US);
    }
    byte[] saved = save(original);
    LoneReplica restored = newCluster();
    Json.read(new ByteArrayInputStream(saved), Backup.class)
        .commands()
        .forEach(command -> commit(restored, command, NOW_US));

    assertThat(saved.length).isLessThan(2 * bytesBefore);
    for (Member member : fleet) {
      assertThat(restored.replica.catalog().fleet().outliers().of(member.id()))
          .isNotNull()
          .isEqualTo(original.replica.catalog().fleet().outliers().of(member.id()));
    }
  }

  @Test
  void aRetiredSourceOfAnEarlierReleaseKeepsItsOwnLabelsAndLimitsThroughALoad() throws IOException {
    LoneReplica restored = withRetiredSourceOfVersion5();

    Member listed = new Member("a", new TreeMap<>(Map.of("site", "ams")));
    commit(restored, new FleetChange.Expect(List.of(listed)), NOW_US);

    Member entry = requireNonNull(restored.replica.catalog().rosters().member("a"));
    assertThat(entry.labels()).isEqualTo(Map.of("site", "ams", "rack", "r1"));
    assertThat(entry.limits().byMetric()).isEqualTo(Map.of("load", 5_000.0));
  }

  @Test
  void theInventoryStillSaysWhereSuchASourceIsExpected() throws IOException {
    Member expected = withRetiredSourceOfVersion5().replica.catalog().fleet().inventory().get("a");

    assertThat(requireNonNull(expected).labels()).containsEntry("site", "ams");
  }

  /** Version 5 saved a retired source's whole entry as the inventory's own. */
  private static LoneReplica withRetiredSourceOfVersion5() throws IOException {
    ObjectNode backup = (ObjectNode) Json.read(new String(save(newCluster()), UTF_8));
    backup.set(
        "inventory",
        Json.read(
            """
            [{"id": "a", "labels": {"site": "ams", "rack": "r1"},
              "limits": {"load": 5000}, "metrics": ["load"]}]"""));
    LoneReplica restored = newCluster();
    Json.read(new ByteArrayInputStream(Json.write(backup)), Backup.class)
        .commands()
        .forEach(command -> commit(restored, command, NOW_US));
    return restored;
  }

  @Test
  void openPagesAreBackBeforeTheirQueryAndASecondRestoreReopensNone() throws IOException {
    LoneReplica original = withPages();
    List<Page> saved = openPagesOf(original);
    List<Command> commands =
        Json.read(new ByteArrayInputStream(save(original)), Backup.class).commands();

    LoneReplica restored = newCluster();
    for (Command command : commands) {
      assertThat(restored.replica.catalog().queries().isEmpty())
          .isEqualTo(!(command instanceof OriginChange.FinishRestore));
      assertThat(commit(restored, command, NOW_US).problem()).isEmpty();
    }
    assertThat(saved).hasSize(301);
    assertThat(openPagesOf(restored)).isEqualTo(saved);

    commit(restored, new Command.PutQuery("hot", Query.parse("max(load) > 2")), NOW_US);
    commands.forEach(command -> commit(restored, command, NOW_US));
    assertThat(openPagesOf(restored)).isEmpty();
  }

  @Test
  void thePagesOfARestoreThatBrokeOffPassToNoOtherQuery() throws IOException {
    LoneReplica restored = newCluster();
    Json.read(new ByteArrayInputStream(save(withPages())), Backup.class).commands().stream()
        .filter(command -> !(command instanceof Command.RestoreQueries))
        .forEach(command -> commit(restored, command, NOW_US));

    commit(restored, new Command.PutQuery("hot", Query.parse("max(load) > 2")), NOW_US);

    assertThat(openPagesOf(restored)).isEmpty();
  }

  @Test
  void aRestoredSourceIsNotAssumedInRangeUntilItIsHeard() throws IOException {
    LoneReplica original = newCluster();
    commit(original, new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)), NOW_US);
    commit(original, new Command.Enrol("z", List.of(new Member("a", new TreeMap<>()))), NOW_US);

    LoneReplica restored = newCluster();
    Json.read(new ByteArrayInputStream(save(original)), Backup.class)
        .commands()
        .forEach(command -> commit(restored, command, NOW_US));

    BitSet marks = restored.replica.catalog().fleet().outliers().of("a");
    assertThat(marks).isNotNull();
    assertThat(requireNonNull(marks).stream())
        .contains(Mark.UNCHECKED_ABOVE.bitFor(0), Mark.UNCHECKED_BELOW.bitFor(0));
  }

  private static LoneReplica withPages() {
    LoneReplica cluster = newCluster();
    commit(cluster, new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)), NOW_US);
    Query alert = Query.parse("max(load) by (site) > 1 tolerate 2 missing");
    commit(cluster, new Command.PutQuery("hot", alert), NOW_US);
    StandingQuery query = requireNonNull(cluster.replica.catalog().queries().get("hot"));
    Excused dead = Excused.of(Set.of("dead"));
    List<Range> values =
        Arrays.asList(null, new Range(0.1, 0.3), new Range(2, Double.POSITIVE_INFINITY));
    List<PageChange.Row> rows = new ArrayList<>();
    for (int site = 0; site < 300; site++) {
      rows.add(
          PageChange.Row.of(
              query,
              Page.none(new TreeMap<>(Map.of("site", "s" + site)))
                  .opened(7, site % 2 == 0 ? dead : Excused.NOBODY, 5)
                  .valued(values.get(site % values.size()))));
    }
    rows.add(PageChange.Row.of(query, Page.none(Page.OVERFLOW).opened(9, dead, 5)));
    commit(cluster, new PageChange.Write(rows), NOW_US);
    return cluster;
  }

  private static List<Page> openPagesOf(LoneReplica cluster) {
    return cluster.replica.catalog().pages().of("hot").values().stream()
        .filter(page -> page.phase() == Page.Phase.OPEN)
        .map(page -> page.stored(0, page.excused(), page.number()))
        .toList();
  }

  private static BitSet aboveIn(int metric) {
    BitSet marks = new BitSet();
    marks.set(Mark.ABOVE.bitFor(metric));
    marks.set(Mark.WAS_ABOVE.bitFor(metric));
    return marks;
  }

  private static LoneReplica newCluster() {
    LoneReplica cluster = new LoneReplica(Clock.SYSTEM);
    commit(cluster, new Command.Announce("c", "c:1", "c:2"), NOW_US);
    return cluster;
  }

  private static Outcome commit(LoneReplica cluster, Command command, long stampUs) {
    List<Outcome> outcomes = new ArrayList<>();
    cluster.replica.submit("", command, outcomes::add);
    if (outcomes.isEmpty()) {
      cluster.replica.poll(stampUs);
      int index = cluster.appended.size();
      cluster.replica.onEntry(index, cluster.appended.get(index - 1));
    }
    return outcomes.get(0);
  }

  private static byte[] save(LoneReplica cluster) {
    return Json.write(Backup.of(cluster.replica.catalog(), 1, NOW_US).get());
  }

  private static JsonNode withoutRevisionOrMarks(byte[] backup) {
    return ((ObjectNode) Json.read(new String(backup, UTF_8)))
        .without(List.of("revision", "outliers"));
  }

  private record Marked(String source, String metric, Mark mark) {}

  private static Set<Marked> marksIn(byte[] backup) throws IOException {
    Set<Marked> all = new HashSet<>();
    for (var saved : Json.read(new ByteArrayInputStream(backup), Backup.class).outliers) {
      for (String source : saved.sources()) {
        saved
            .marks()
            .forEach(
                (metric, marks) ->
                    marks.forEach(mark -> all.add(new Marked(source, metric, mark))));
      }
    }
    return all;
  }

  /** Every server that an agent has spoken for gains the marks of one that has yet to be heard. */
  private static Set<Marked> marksAfterRestoring(byte[] backup) throws IOException {
    Set<Marked> all = marksIn(backup);
    JsonNode json = Json.read(new String(backup, UTF_8));
    List<JsonNode> sources = new ArrayList<>();
    json.path("zones").forEach(zone -> zone.path("sources").forEach(sources::add));
    json.path("retired").forEach(sources::add);
    json.path("inventory").forEach(sources::add);
    for (JsonNode source : sources) {
      for (JsonNode metric : json.path("metrics")) {
        UNHEARD.forEach(
            mark ->
                all.add(
                    new Marked(source.path("id").asText(), metric.path("name").asText(), mark)));
      }
    }
    return all;
  }
}
