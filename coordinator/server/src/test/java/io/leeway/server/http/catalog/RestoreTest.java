package io.leeway.server.http.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.StepSources;
import io.leeway.catalog.state.WriteKey;
import io.leeway.model.membership.RunId;
import io.leeway.model.metric.Metric;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore is one act, which gives back all that decides an answer, whatever the size. */
class RestoreTest {
  private static final long NOW_US = 1_800_000_000_000_000L;
  private static final long HOUR_US = 3_600_000_000L;
  private static final long CLUSTER = 1_700_000_000_000L;
  private static final HistoryId NEW_CATALOG = new HistoryId(1_800_000_000_000L, 0);

  private final Lone original = new Lone(NOW_US);
  private final Lone restored = new Lone(NOW_US + HOUR_US);

  RestoreTest() {
    original.commit(new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)));
  }

  /** A catalog that applies each command at once. */
  private static final class Lone {
    final LoneReplica lone = new LoneReplica(Clock.SYSTEM);
    final long stampUs;
    int keys;

    Lone(long stampUs) {
      this.stampUs = stampUs;
      commit(new Command.Announce("c", "c:1", "c:2"));
    }

    Catalog catalog() {
      return lone.replica.catalog();
    }

    Outcome commit(Command command) {
      return commit(WriteKey.unchecked(""), command);
    }

    Outcome commit(WriteKey key, Command command) {
      List<Outcome> outcomes = new ArrayList<>();
      lone.replica.submit(key, command, outcomes::add);
      if (outcomes.isEmpty()) {
        lone.replica.poll(stampUs);
        lone.replica.onEntry(lone.appended.size(), lone.appended.get(lone.appended.size() - 1));
      }
      return outcomes.get(0);
    }

    byte[] save(long unnamed) {
      return Json.write(Backup.of(catalog(), unnamed, stampUs).get());
    }

    /** Returns the problem of the first command that fails, or nothing. */
    String restore(byte[] backup) throws IOException {
      return run(Backup.read(new ByteArrayInputStream(backup)).commands());
    }

    String run(List<Command> commands) {
      for (Command command : commands) {
        WriteKey key = new WriteKey("k" + keys++, WriteKey.Check.PART, catalog().writeSequence());
        String problem = commit(key, command).problem();
        if (!problem.isEmpty()) {
          return problem;
        }
      }
      return "";
    }
  }

  @Test
  void theRightBackupNamesTheClusterAfterOneThatBroughtNothing() throws IOException {
    original.commit(new Command.PutQuery("q", Query.parse("sum(load) within 1")));
    restored.commit(enrol(1));
    assertThat(restored.restore(restored.save(NEW_CATALOG.foundedAtMs()))).isEmpty();

    assertThat(restored.restore(original.save(CLUSTER))).isEmpty();

    restored.lone.replica.onSnapshot(99, restored.catalog().toSnapshot());
    assertThat(restored.catalog().origin().clusterIn(NEW_CATALOG)).isEqualTo(CLUSTER);
    assertThat(Backup.of(restored.catalog(), 5, NOW_US).get().cluster).isEqualTo(CLUSTER);
  }

  @Test
  void aSecondBackupIsNotMixedWithTheFirst() throws IOException {
    original.commit(enrol(2));
    byte[] older = original.save(CLUSTER);
    original.commit(new Command.Retire(List.of("s1")));
    assertThat(restored.restore(older)).isEmpty();
    restored.lone.replica.onSnapshot(99, restored.catalog().toSnapshot());

    assertThat(restored.restore(original.save(CLUSTER))).contains("another backup", "empty");
    assertThat(restored.restore(older)).isEmpty();
  }

  @Test
  void aRestoreThatBrokeOffIsUnfinishedUntilItIsRepeated() throws IOException {
    original.commit(new Command.PutQuery("q", Query.parse("sum(load) within 1")));
    List<Command> all = Backup.read(new ByteArrayInputStream(original.save(CLUSTER))).commands();

    restored.run(all.subList(0, all.size() - 1));
    assertThat(restored.catalog().origin().isRestoring()).isTrue();

    restored.run(all);
    assertThat(restored.catalog().origin().isRestoring()).isFalse();
    assertThat(restored.catalog().origin().restoredAtUs()).isEqualTo(restored.stampUs);
    assertThat(restored.catalog().origin().savedAtUs()).isEqualTo(NOW_US);
  }

  @Test
  void aBackupSaysWhetherARestoreWasUnfinished() throws IOException {
    original.commit(new Command.PutQuery("q", Query.parse("sum(load) within 1")));
    List<Command> all = Backup.read(new ByteArrayInputStream(original.save(CLUSTER))).commands();

    restored.run(all.subList(0, 2));
    byte[] partial = restored.save(CLUSTER);
    restored.run(all);

    assertThat(partial).asString(UTF_8).contains("\"partly_restored\":true");
    assertThat(Backup.read(new ByteArrayInputStream(partial)).queries()).isEmpty();
    assertThat(restored.save(CLUSTER)).asString(UTF_8).doesNotContain("partly_restored");
  }

  @Test
  void stepsKeepTheirDateAndNoneIsMadeBeforeTheRestoredRosterCounts() throws IOException {
    original.commit(enrol(2));
    for (int minutes = 1; minutes < 30; minutes++) {
      String text = "max_over_time(sum(load)[%dm:5s]) within 1".formatted(minutes);
      original.commit(new Command.PutQuery("q" + (100 + minutes), Query.parse(text)));
    }

    assertThat(restored.restore(original.save(CLUSTER))).isEmpty();

    assertThat(StepSources.beginningOf(hiddenIn(restored)))
        .isEqualTo(StepSources.beginningOf(hiddenIn(original)));
    assertThat(hiddenIn(restored).sinceUs())
        .isGreaterThan(restored.stampUs)
        .isEqualTo(restored.catalog().rosters().latestStartUs());
  }

  @Test
  void automaticRetirementsStayUnconfirmedUnlessTheirServersHaveReturned() throws IOException {
    original.commit(enrol(400));
    List<RunId> silent = List.of(RunId.anyOf("s0"), RunId.anyOf("s1"));
    original.commit(new FleetChange.RetireSilent(silent, NOW_US + HOUR_US));
    assertThat(original.catalog().fleet().retirements().unconfirmed()).hasSize(2);
    restored.commit(enrol(1));

    assertThat(restored.restore(original.save(CLUSTER))).isEmpty();

    assertThat(restored.catalog().fleet().retirements().unconfirmed()).isEqualTo(Map.of("s1", "z"));
  }

  @Test
  void pagesThatExcuseOneZoneSaveItsListOnce() throws IOException {
    original.commit(new Command.PutQuery("hot", Query.parse("max(load) by (site) > 1")));
    StandingQuery query = requireNonNull(original.catalog().queries().get("hot"));
    Excused zone = Excused.of(IntStream.range(0, 1_500).mapToObj(n -> "silent" + n).toList());
    original.commit(
        new PageChange.Write(
            IntStream.range(0, 500)
                .mapToObj(n -> Page.none(new TreeMap<>(Map.of("site", "s" + n))).opened(7, zone, 5))
                .map(page -> PageChange.Row.of(query, page))
                .toList()));

    byte[] backup = original.save(CLUSTER);

    assertThat(backup.length).isLessThan(100_000);
    assertThat(restored.restore(backup)).isEmpty();
    assertThat(restored.catalog().pages().of("hot").values())
        .hasSize(500)
        .allMatch(page -> page.excused().equals(zone));
  }

  @Test
  void aPageOfFormat3KeepsItsOwnList() throws IOException {
    String backup =
        """
        {"format": 3, "revision": 1, "settings": {"lease_ms": 2000, "retire_after_ms": 0},
         "metrics": [], "zones": [],
         "queries": [{"id": "hot", "query": "max(load) > 1", "revision": 1, "owner": ""}],
         "pages": [{"query": "hot", "owner": "", "groups": [{"labels": {}, "fired_us": 7,
           "excused": ["dead"], "members": 2, "servers": [], "number": 0}]}]}""";

    assertThat(restored.restore(backup.getBytes(UTF_8))).isEmpty();

    assertThat(restored.catalog().pages().of("hot").values())
        .map(Page::excused)
        .containsExactly(Excused.of(List.of("dead")));
  }

  @Test
  void profilesThatAreLongerThanATextOfJsonComeBackFromEitherFormat() throws IOException {
    original.commit(enrol(600));
    for (int server = 0; server < 600; server++) {
      String prefix = "m" + server + "_";
      RecordProfiles.Builder one = new RecordProfiles.Builder(any -> false);
      List<String> names = IntStream.range(0, 7_500).mapToObj(n -> prefix + n).toList();
      one.add("z", "s" + server, ProfileRecord.of(Profile.EMPTY.withGauges(names)));
      original.commit(one.build(/* isRestore= */ false));
    }
    byte[] backup = original.save(CLUSTER);
    assertThat(backup.length).isGreaterThan(21_000_000);

    // A reader with Jackson's default limits takes it, as an earlier command line is.
    JsonNode json = new ObjectMapper().readTree(backup);
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    for (JsonNode piece : json.at("/profiles/records")) {
      joined.writeBytes(piece.binaryValue());
    }
    ((ObjectNode) json.path("profiles")).put("records", joined.toByteArray());

    for (byte[] file : List.of(backup, Json.write(json))) {
      Lone fresh = new Lone(NOW_US);
      assertThat(fresh.restore(file)).isEmpty();
      assertThat(fresh.catalog().profiles().bytes())
          .isEqualTo(original.catalog().profiles().bytes());
    }
  }

  @Test
  void aBackupThatFillsTheHeapIsRefusedAndOneThatOnlyMakesGarbageIsNot() throws IOException {
    original.commit(enrol(2_000));
    byte[] backup = original.save(CLUSTER);
    long heap = 4L * backup.length;
    long[] used = {heap};

    assertThatThrownBy(
            () ->
                Backup.read(
                    new HeapGuard(
                        new ByteArrayInputStream(backup), heap, 0.4, () -> used[0], () -> {})))
        .hasMessageStartingWith("the backup does not fit in a heap");
    Backup read =
        Backup.read(
            new HeapGuard(
                new ByteArrayInputStream(backup), heap, 0.4, () -> used[0], () -> used[0] = 0));
    assertThat(read.zones().get(0).sources()).hasSize(2_000);
  }

  private static StandingQuery hiddenIn(Lone cluster) {
    Catalog catalog = cluster.catalog();
    return requireNonNull(catalog.queries().get(catalog.stepSources().ids().get(0)));
  }

  private static Command enrol(int servers) {
    return new Command.Enrol(
        "z",
        IntStream.range(0, servers).mapToObj(n -> new Member("s" + n, new TreeMap<>())).toList());
  }
}
