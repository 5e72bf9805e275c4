package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.DeclareHeap;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The peer has a heap of 64 MiB, in which a token has room for a few queries of 1,000 groups. */
class AdmissionTest {
  private static final long THREE_BEATS_US = 5_400 * MS;
  private static final List<String> FLEET =
      IntStream.range(0, 1_000).mapToObj(i -> "s" + i).toList();

  private final CoordinatorFixture rig = new CoordinatorFixture();
  private final CoordinatorApi coordinatorApi = rig.coordinator.coordinatorApi();

  AdmissionTest() {
    write("", new DeclareHeap(CoordinatorFixture.PEER, 64 << 20));
  }

  @Test
  void aTokenIsRefusedOnceItsQueriesCostTooMuchAndHindersNoOther() {
    enrolFleet();

    List<Outcome> outcomes = writeAtOnce(costly("greedy", 312));

    assertThat(outcomes).filteredOn(outcome -> outcome.kind() == Kind.DONE).hasSizeBetween(1, 8);
    assertThat(outcomes.get(311).problem()).contains("no room", "the token greedy");
    assertThat(write("", costly("modest", 1).get(0)).kind()).isEqualTo(Kind.DONE);
    rig.run(THREE_BEATS_US);
    assertThat(suspended()).isEmpty();
  }

  @Test
  void manyTokensTogetherCannotExceedTheCapacity() {
    enrolFleet();

    List<Outcome> outcomes =
        writeAtOnce(IntStream.range(0, 50).mapToObj(i -> costly("t" + i, 1).get(0)).toList());

    assertThat(outcomes.get(49).problem()).contains("no room", "the whole cluster");
  }

  @Test
  void aFullTokenCanStillChangeABoundOrReplaceAQuery() {
    enrolFleet();
    writeAtOnce(costly("greedy", 20));

    for (String text : List.of("count(load > 0) by (id) within 1", "max(load) by (id) within 1")) {
      Outcome outcome = write("", new PutQuery("greedy-0", Query.parse(text), "greedy"));
      assertThat(outcome.kind()).isEqualTo(Kind.DONE);
    }
  }

  @Test
  void anotherTokenCanChangeABoundInAFullCluster() {
    enrolFleet();
    writeAtOnce(IntStream.range(0, 50).mapToObj(i -> costly("t" + i, 1).get(0)).toList());
    write("", new DeclareHeap(CoordinatorFixture.PEER, 48 << 20));
    rig.run(THREE_BEATS_US);

    List<String> ids =
        coordinatorApi.catalog().queries().keySet().stream()
            .filter(id -> id.startsWith("t"))
            .toList();
    for (String owner : List.of("", "renewed")) {
      Query looser = Query.parse("count(load > 0) by (id) within " + (1 + owner.length()));
      for (String id : ids) {
        assertThat(write("", new PutQuery(id, looser, owner)).problem()).isEmpty();
      }
    }
  }

  @Test
  void theCostliestAreSuspendedWhileTheFleetIsTooLarge() {
    assertThat(writeAtOnce(costly("greedy", 312))).allMatch(done -> done.kind() == Kind.DONE);
    write("", new PutQuery("cheap", Query.parse("max(load) within 1"), "greedy"));

    enrolFleet();
    assertThat(suspended()).hasSizeBetween(304, 311).doesNotContain("first", "cheap");
    assertThat(write("", costly("modest", 1).get(0)).kind()).isEqualTo(Kind.DONE);

    write("", new Retire(FLEET.subList(2, FLEET.size())));
    rig.run(2 * THREE_BEATS_US);
    assertThat(suspended()).isEmpty();
  }

  @Test
  void aRestoreThatDoesNotFitIsKeptAndADeletionMakesRoom() {
    enrolFleet();
    List<StandingQuery> saved =
        costly("greedy", 312).stream()
            .map(put -> new StandingQuery(put.id(), put.query(), 1, 0, put.owner()))
            .toList();
    write("", new RestoreQueries(1, saved));
    rig.run(THREE_BEATS_US);
    int before = suspended().size();

    write("", new DeleteQuery("greedy-0"));
    rig.run(THREE_BEATS_US);

    assertThat(before).isBetween(304, 311);
    assertThat(suspended()).hasSize(before - 1);
  }

  @Test
  void theTextOfARefusedPutIsNotLogged() {
    long before = rig.loggedBytes;
    Query query = Query.parse("sum(unknown{site='" + "x".repeat(16_000) + "'}) within 1");

    assertThat(write("key", new PutQuery("q", query)).problem()).contains("may have at most");
    assertThat(rig.loggedBytes - before).isLessThan(200);
  }

  @Test
  void aValueThatNoServerCanHaveIsRefused() {
    Query query = Query.parse("sum(load{site='" + "x".repeat(101) + "'}) within 1");

    assertThat(write("", new PutQuery("q", query)).problem()).contains("site", "at most 100");
  }

  @Test
  void aRetryGetsTheOutcomeOfTheFirstTry() {
    enrolFleet();
    List<PutQuery> puts = costly("greedy", 20);
    Outcome accepted = write("accepted", puts.get(0));
    write("", new DeleteQuery(puts.get(0).id()));
    writeAtOnce(puts.subList(1, 19));

    assertThat(write("accepted", puts.get(0))).isEqualTo(accepted);
    assertThat(write("refused", puts.get(19)).kind()).isEqualTo(Kind.INVALID);
    write("", new DeleteQuery(puts.get(1).id()));
    write("", new DeleteQuery(puts.get(2).id()));
    assertThat(write("refused", puts.get(19)).problem()).contains("an earlier try");
  }

  /** Bug 6661. The rules have 60 windows on the agents, and ten sets of steps that they need. */
  @Test
  void theAgentsOwnLongWindowsTakeNoRoomFromNeededSteps() {
    write("", new DeclareHeap(CoordinatorFixture.PEER, 40 << 20));
    String ratio =
        "avg_or_zero_over_time(sum(rate(bad#[2m]))[_:1m]) / avg_or_zero_over_time(sum(rate(all#[2m]))[_:1m])";

    for (int slo = 0; slo < 5; slo++) {
      for (String length : List.of("30m", "1h", "2h", "6h", "1d", "3d")) {
        String rule = ratio.replace("#", "" + slo).replace("[_", "[" + length) + " > 0.01";
        assertThat(write("", new PutQuery("slo" + slo + length, Query.parse(rule), "")).kind())
            .isEqualTo(Kind.DONE);
      }
    }
  }

  private static List<PutQuery> costly(String owner, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new PutQuery(
                    owner + "-" + i,
                    Query.parse("count(load > " + i + ") by (id) within 0"),
                    owner))
        .toList();
  }

  private void enrolFleet() {
    write(
        "", new Enrol("fleet", FLEET.stream().map(id -> new Member(id, new TreeMap<>())).toList()));
    rig.run(THREE_BEATS_US);
  }

  private List<String> suspended() {
    return coordinatorApi.catalog().queries().values().stream()
        .filter(query -> coordinatorApi.latest(query).reason() == Reason.OVER_CAPACITY)
        .map(StandingQuery::id)
        .toList();
  }

  private Outcome write(String key, Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    coordinatorApi.submit(key, command, outcomes::add);
    rig.run(100 * MS);
    return outcomes.get(0);
  }

  /** The outcomes are in the order in which they came. */
  private List<Outcome> writeAtOnce(List<PutQuery> puts) {
    List<Outcome> outcomes = new ArrayList<>();
    puts.forEach(put -> coordinatorApi.submit("", put, outcomes::add));
    rig.run(100 * MS);
    return outcomes;
  }
}
