package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.datagram.Limits;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four sites of 1,000 sources, and so a budget of 24,000 extra reports a beat. */
class QueryLimitsTest {
  private static final long NOW_US = 1_800_000_000;

  private Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));

  QueryLimitsTest() {
    apply(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
    List.of("a", "b", "c", "d").forEach(site -> apply(enrol(site)));
  }

  @Test
  void oneQueryMayTakeHalfOfThePollingBudget() {
    assertThat(put("q", "sum(load) within 1 every 450ms").kind()).isEqualTo(Kind.DONE);

    Outcome refused = put("q", "sum(load) within 1 every 440ms");

    assertThat(refused.kind()).isEqualTo(Kind.INVALID);
    assertThat(refused.problem()).contains("28000", "12000", "make \"every\" longer");
    assertThat(catalog.queries().values()).singleElement().asString().contains("450ms");
  }

  @Test
  void theBudgetIsSharedAndADeletionGivesItBack() {
    List.of("a", "b", "c").forEach(site -> assertThat(pollFast(site).kind()).isEqualTo(Kind.DONE));
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    assertThat(pollFast("d").problem()).contains("7000", "21000", "24000");
    apply(new DeleteQuery("a"));
    assertThat(pollFast("d").kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void theNewestQueriesAreSlowedWhenTheirMembersJoinAndResumeWhenThereIsRoom() {
    List<String> sites = List.of("w", "x", "y", "z", "zz");
    sites.forEach(site -> assertThat(pollFast(site).kind()).isEqualTo(Kind.DONE));
    assertThat(catalog.slowedQueries()).isEmpty();

    sites.forEach(site -> apply(enrol(site)));

    // Four take 28,000 of the 29,000 reports, which leaves one extra instant for the fifth.
    assertThat(catalog.slowedQueries()).isEqualTo(Map.of("zz", 2));
    apply(new DeleteQuery("w"));
    assertThat(catalog.slowedQueries()).isEmpty();
  }

  @Test
  void sitesThatGrowDoNotSlowASmallQueryOfAnother() {
    List<String> sites = List.of("v", "w", "x", "y");
    sites.forEach(this::pollFast);
    apply(enrol("small", 100));
    put("zz", "sum(load{site='small'}) within 1 every 250ms");

    sites.forEach(site -> apply(enrol(site)));

    assertThat(catalog.slowedQueries()).containsOnlyKeys("y");
  }

  /** A server that lacks a label may have it on its series of the metric, and so is polled. */
  @Test
  void aQueryThatComesToBeReadAsSeriesPaysForAllWhoArePolled() {
    assertThat(pollFast("a").kind()).isEqualTo(Kind.DONE);

    apply(
        new Enrol(
            "e",
            IntStream.range(0, 1_000)
                .mapToObj(
                    n ->
                        new Member(
                            "e" + n,
                            new TreeMap<>(),
                            Limits.NONE,
                            MemberMetrics.of(List.of()).withInputs(true)))
                .toList()));

    assertThat(catalog.slowedQueries()).isEqualTo(Map.of("a", 4));
  }

  @Test
  void whatPollsNothingMoreIsLetIn() {
    List.of("a", "b", "c").forEach(this::pollFast);

    assertThat(put("same", "max(load{site='a'}) within 1 every 250ms").kind()).isEqualTo(Kind.DONE);
    assertThat(put("slow", "max(load) within 1 every 10s").kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void aRegularExpressionIsChargedForEveryValueThatItMustTry() {
    String costly = "sum(load{%1$s=~'(.?){95}x', %1$s!~'(.?){95}y'}) within 1";

    assertThat(put("q", costly.formatted("id")).problem()).contains("cost too much", "a|b|c");
    assertThat(put("q", costly.formatted("site")).kind()).isEqualTo(Kind.DONE);
    assertThat(put("q", "sum(load{id=~'a1.*'}) within 1").kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void aTokenThatHasUsedItsQuotaHindersNoOther() {
    Query query = Query.parse("sum(load) within 1");
    for (int number = 0; number < Queries.MAX_PER_OWNER; number++) {
      apply(new PutQuery("q" + number, query, "greedy"));
    }
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    assertThat(apply(new PutQuery("more", query, "greedy")).problem()).contains("greedy", "10000");
    assertThat(apply(new PutQuery("q0", Query.parse("max(load) within 1"), "greedy")).kind())
        .isEqualTo(Kind.DONE);
    assertThat(apply(new PutQuery("other", query, "modest")).kind()).isEqualTo(Kind.DONE);
    apply(new DeleteQuery("q1"));
    assertThat(apply(new PutQuery("more", query, "greedy")).kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void aTokenThatHasUsedItsQuotaCanStillChangeTheBoundOfAnothersQuery() {
    apply(new Command.Announce("c", "c:1", "c:2"));
    Query query = Query.parse("sum(load) within 1");
    for (int number = 0; number < Queries.MAX_PER_OWNER; number++) {
      apply(new PutQuery("q" + number, query, "greedy"));
    }
    apply(new PutQuery("other", query, "modest"));
    Query looser = Query.parse("sum(load) within 2");

    Outcome outcome = apply(new PutQuery("other", looser, "greedy"));

    assertThat(catalog.queries())
        .containsEntry(
            "other", new StandingQuery("other", looser, outcome.revision(), NOW_US, "modest"));
  }

  @Test
  void aRestoredQueryWaitsForTheRestoredRoster() {
    StandingQuery saved = new StandingQuery("q", Query.parse("sum(load) within 1"), 70, 0, "");

    apply(new RestoreQueries(90, List.of(saved)));

    long sinceUs = catalog.rosters().latestStartUs();
    assertThat(sinceUs).isGreaterThan(NOW_US);
    assertThat(catalog.queries().values())
        .containsExactly(new StandingQuery("q", saved.query(), 70, sinceUs, ""));
    assertThat(put("next", "max(load) within 1").revision()).isGreaterThan(90);
  }

  @Test
  void oneTokenLeavesSomeOfThePollingBudgetToOthers() {
    for (String site : List.of("a", "b", "c")) {
      apply(
          new PutQuery(
              site, Query.parse("sum(load{site='" + site + "'}) within 1 every 250ms"), "greedy"));
    }
    Command refusedEarlier =
        new PutQuery("d", Query.parse("sum(load{site='d'}) within 1 every 250ms"));
    assertThat(
            catalog.apply(new Request(WriteKey.unchecked(""), refusedEarlier, 10), NOW_US).kind())
        .isEqualTo(Kind.INVALID);

    assertThat(pollFast("d").kind()).isEqualTo(Kind.DONE);
    assertThat(catalog.slowedQueries()).containsOnlyKeys("c");
  }

  @Test
  void aSelectorCountsOnceTowardsItsTokensShareOfPolling() {
    for (String site : List.of("a", "b", "c")) {
      apply(
          new PutQuery(
              site, Query.parse("sum(load{site='" + site + "'}) within 1 every 250ms"), "greedy"));
    }
    for (String aggregate : List.of("sum", "max", "min", "avg")) {
      put(aggregate, aggregate + "(load{site='d'}) within 1 every 450ms");
    }

    assertThat(put("z", "sum(load{site=~'d|e'}) within 1 every 360ms").kind()).isEqualTo(Kind.DONE);
    assertThat(catalog.slowedQueries()).containsOnlyKeys("c");
  }

  @Test
  void aListInBracketsThatVersion10RefusedIsRefusedAtEveryReplay() {
    apply(enrol("e", 10_000));
    String selector = "{id=~'(a1|" + "x".repeat(300) + ")'}";

    for (Command command :
        List.of(
            new PutQuery("q", Query.parse("sum(load" + selector + ") within 1")),
            new FleetChange.StartMaintenance(
                "w", List.of(), Selector.parseStored(selector), 60_000_000, ""))) {
      assertThat(catalog.apply(new Request(WriteKey.unchecked(""), command, 10), NOW_US).problem())
          .contains("cost too much");
      assertThat(apply(command).kind()).isEqualTo(Kind.DONE);
    }
  }

  private Outcome pollFast(String site) {
    return put(site, "sum(load{site='" + site + "'}) within 1 every 250ms");
  }

  private Outcome put(String id, String text) {
    return apply(new PutQuery(id, Query.parse(text)));
  }

  private Outcome apply(Command command) {
    return catalog.apply(new Request("", command), NOW_US);
  }

  private static Enrol enrol(String site) {
    return enrol(site, 1_000);
  }

  private static Enrol enrol(String site, int sources) {
    return new Enrol(
        site,
        IntStream.range(0, sources)
            .mapToObj(number -> new Member(site + number, new TreeMap<>(Map.of("site", site))))
            .toList());
  }
}
