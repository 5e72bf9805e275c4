package io.leeway.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryBudgetTest {
  private static final int ZONES = 40;
  private static final Capacity SMALL = new Capacity(8 << 20, 2);
  private static final List<String> SHAPES =
      List.of(
          "sum(m{pool='p%d'}) within 1",
          "max(m{pool!='p%d'}) by (pool) within 1",
          "count(m > %d) by (id) within 0",
          "sum(m{pool=~'p%d.*'}) by (pool) / sum(n) by (pool) within 1");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void oneThatHasJustStartedAgreesWithOneThatSawEveryChange(long seed) {
    Random random = new Random(seed);
    Map<String, StandingQuery> queries = new TreeMap<>();
    QueryBudget veteran =
        new QueryBudget(SMALL, new RosterScanner(Progress.IGNORED), Progress.IGNORED);
    Roster roster = Roster.EMPTY;
    for (int step = 1; step <= 400; step++) {
      int zone = step <= ZONES ? step - 1 : random.nextInt(ZONES);
      roster = roster.withZone(step, zone, "z" + zone, members(zone, random));
      StandingQuery query = someQuery(random);
      queries.put(query.id(), query);
      veteran.put(query);
      String deleted = "q" + random.nextInt(200);
      queries.remove(deleted);
      veteran.remove(deleted);
      veteran.review(List.of(roster));
    }

    QueryBudget newcomer =
        new QueryBudget(SMALL, new RosterScanner(Progress.IGNORED), Progress.IGNORED);
    newcomer.review(List.of(roster));
    List<StandingQuery> shuffled = new ArrayList<>(queries.values());
    Collections.shuffle(shuffled, random);
    shuffled.forEach(newcomer::put);
    newcomer.review(List.of(roster));

    assertThat(veteran.use().suspendedQueries()).isBetween(1, queries.size() - 1);
    assertThat(veteran.use().usedBytes()).isLessThanOrEqualTo(veteran.use().capacityBytes());
    assertThat(newcomer.use()).isEqualTo(veteran.use());
    assertThat(queries.keySet()).allMatch(id -> newcomer.serves(id) == veteran.serves(id));
  }

  @Test
  void aCrowdOfAlertsOnOneSharedTermWeighsLittleBesideRankingsOfTheSameServers() {
    QueryBudget budget =
        new QueryBudget(
            new Capacity(1L << 30, 1), new RosterScanner(Progress.IGNORED), Progress.IGNORED);
    Roster roster = Roster.EMPTY;
    for (int zone = 0; zone < ZONES; zone++) {
      roster =
          roster.withZone(
              zone + 1, zone, "z" + zone, List.of(new Member("s" + zone, new TreeMap<>())));
    }
    budget.review(List.of(roster));
    Query alert = Query.parse("sum(rate(sent{customer='c1'}[10s])) > 5").sharing("customer");
    Query ranking = Query.parse("topk(5, sum by (customer) (rate(sent[10s]))) within 1%");
    budget.put(new StandingQuery("alert", alert, 1, 0, "team"));
    budget.put(new StandingQuery("ranking", ranking, 1, 0, "team"));

    assertThat(budget.weightOf("ranking")).isGreaterThan(20 * budget.weightOf("alert"));
  }

  private static StandingQuery someQuery(Random random) {
    String text = SHAPES.get(random.nextInt(SHAPES.size())).formatted(random.nextInt(12));
    return new StandingQuery(
        "q" + random.nextInt(100), Query.parse(text), 1, 0, "token" + random.nextInt(3));
  }

  private static List<Member> members(int zone, Random random) {
    return IntStream.range(0, random.nextInt(10))
        .mapToObj(
            i ->
                new Member(zone + "-" + i, new TreeMap<>(Map.of("pool", "p" + random.nextInt(12)))))
        .toList();
  }
}
