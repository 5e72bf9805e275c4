package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that is not metered is predicted, and a query that would take too long is never begun. */
class SlowSearchTest {
  private static final long THREE_BEATS_US = 5_400 * MS;

  private final CoordinatorFixture rig = new CoordinatorFixture();
  private final CoordinatorApi coordinatorApi = rig.coordinator.coordinatorApi();

  @Test
  void selectorsThatAreEachAllowedAreRefusedTogether() {
    enrolFleet();

    assertThat(write(new PutQuery("one", sumOf(1, "sum(load{id=~'(.*){60}N'})"))).problem())
        .isEmpty();
    assertThat(write(new PutQuery("all", sumOf(16, "sum(load{id=~'(.*){60}N'})"))).problem())
        .contains("the selectors cost too much");
  }

  @Test
  void aLongFormulaOfManyGroupsIsRefused() {
    enrolFleet();

    assertThat(write(new PutQuery("ratio", sumOf(2, "sum by (pool) (load)"))).problem()).isEmpty();
    assertThat(write(new PutQuery("long", sumOf(16, "sum by (pool) (load) * N"))).problem())
        .contains("too long at each beat");
  }

  @Test
  void queriesThatWereCheapAreSuspendedWhenTheFleetGrows() {
    write(new PutQuery("patterns", sumOf(16, "sum(load{id=~'(.*){60}N'})")));
    write(new PutQuery("groups", sumOf(16, "sum by (pool) (load) * N")));
    write(new PutQuery("ordinary", sumOf(2, "sum(load{pool=~'pN.*', id!='s1'})")));

    enrolFleet();

    assertThat(List.of("patterns", "groups")).allMatch(this::isTooSlow);
    assertThat(List.of("ordinary", "first")).noneMatch(this::isTooSlow);
    assertThat(coordinatorApi.overview().queryMemory().suspendedQueries()).isEqualTo(2);
  }

  @Test
  void aTokensSearchesHaveAShareThatOthersDoNotDrawOn() {
    enrolFleet();
    // These fail at the first character, so the test need not wait for what they are charged.
    List<StandingQuery> saved = new ArrayList<>();
    for (int n = 100; n < 200; n++) {
      Query query = sumOf(1, "sum(load{id=~'x(.*){90}" + n + "'})");
      saved.add(new StandingQuery("q" + n, query, 1, 0, n < 199 ? "greedy" : "another"));
    }

    write(new RestoreQueries(1, saved));
    rig.run(THREE_BEATS_US);

    assertThat(List.of("q100", "q120", "q199")).noneMatch(this::isTooSlow);
    assertThat(List.of("q160", "q198")).allMatch(this::isTooSlow);
  }

  @Test
  void patternsThatOnlyAnOlderVersionAcceptedAreReadAndSuspendedAndCanBeDeleted() {
    Query old = Query.parseStored("sum(load{pool!~`(?i)" + "\\PL|".repeat(97) + "`}) within 1");

    write(new RestoreQueries(1, List.of(new StandingQuery("old", old, 1, 0, ""))));
    rig.run(THREE_BEATS_US);

    assertThat(isTooSlow("old")).isTrue();
    assertThat(write(new DeleteQuery("old")).problem()).isEmpty();
    assertThat(coordinatorApi.overview().queryMemory().suspendedQueries()).isZero();
  }

  private static Query sumOf(int terms, String term) {
    return Query.parse(
        IntStream.rangeClosed(1, terms)
                .mapToObj(n -> term.replace("N", "" + n))
                .collect(joining(" + "))
            + " within 1");
  }

  private void enrolFleet() {
    List<Member> members =
        IntStream.range(0, 3_000)
            .mapToObj(n -> new Member("s" + n, new TreeMap<>(Map.of("pool", "p" + n % 500))))
            .toList();
    write(new Enrol("fleet", members));
    rig.run(THREE_BEATS_US);
  }

  private boolean isTooSlow(String id) {
    StandingQuery query = requireNonNull(coordinatorApi.catalog().queries().get(id));
    return coordinatorApi.latest(query).reason() == Reason.TOO_SLOW;
  }

  private Outcome write(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    coordinatorApi.submit("", command, outcomes::add);
    rig.run(100 * MS);
    return outcomes.get(0);
  }
}
