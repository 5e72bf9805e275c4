package io.leeway.coordinator.terms;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TermRegistryTest {
  private final TermRegistry registry = Fixtures.registry();

  @Test
  void aQueryThatIsOverItsTokensTimeHereIsStillSummarisedForThePeersThatAnswerIt() {
    LiveQuery newest = overfillOneTokensTime();

    assertThat(registry.isTooSlow(newest)).isTrue();
    assertThat(newest.groupsIn(Roster.EMPTY)).isEmpty();
    assertThat(newest.terms()).hasSize(1).isSubsetOf(registry.terms());
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1642: one search of the roster is not divided among turns",
      withExceptions = AssertionError.class)
  void aNewQuerysSearchHoldsTheThreadNoLongerThanAnEvaluationMay() {
    Roster roster = Roster.EMPTY;
    for (int zone = 0; zone < 6; zone++) {
      List<Member> members =
          IntStream.range(10_000 * zone, 10_000 * (zone + 1))
              .mapToObj(n -> new Member("web-%05d".formatted(n), new TreeMap<>()))
              .toList();
      roster = roster.withZone(zone + 1, zone, "z" + zone, members);
    }
    registry.admit(roster);
    Query sum = Query.parse("sum(m{id=~'(web|api|cache)-[0-9]+(-canary)?'}) within 1");
    long steps =
        registry.scanner().stepsToSearch(sum.expression().terms().get(0).selector(), roster);

    LiveQuery query = registry.put(new StandingQuery("q", sum, 1, 0, "team"));

    assertThat(query.isSuspended() ? 0 : steps).isLessThan(1_000_000);
  }

  /** Returns the token's newest query. */
  private LiveQuery overfillOneTokensTime() {
    registry.admit(Roster.EMPTY);
    List<LiveQuery> queries = IntStream.range(0, 7).mapToObj(this::putCostly).toList();
    registry.keepOnly(List.of(Roster.EMPTY));
    return queries.get(queries.size() - 1);
  }

  private LiveQuery putCostly(int number) {
    Query sum = Query.parse("sum(m%d) within 1".formatted(number));
    LiveQuery query = registry.put(new StandingQuery("q" + number, sum, 1, number, "team"));
    WorkMeter meter = WorkMeter.unlimited();
    meter.charge(800_000);
    registry.time().record(query.standing(), meter);
    return query;
  }
}
