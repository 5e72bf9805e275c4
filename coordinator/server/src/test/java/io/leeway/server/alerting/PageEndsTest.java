package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds a page, and what releases it. Every page here began at 100 s. */
class PageEndsTest {
  private static final AlertDecision FIRING = new AlertDecision(AlertState.FIRING, Basis.ALL);
  private static final AlertDecision CLEAR = new AlertDecision(AlertState.CLEAR, Basis.ALL);
  private static final AlertDecision UNKNOWN = AlertDecision.UNKNOWN;

  private final AlertMessages messages = new AlertMessages(Map.of("monitor", "leeway"));
  private final AlertStates states =
      new AlertStates(new AlertingOptions(List.of(), Map.of(), Duration.ofDays(1)));
  private Map<String, AlertSnapshot.Entry> rankings = Map.of();
  private Episodes.OfQuery episodes = Episodes.OfQuery.NONE;
  private Roster roster = rosterOf("a", "b", "c");
  private int now = 110;

  @ParameterizedTest
  @CsvSource({
    // the group's label, the query's label when it paged, and the query's label now
    "team,          team,  team",
    "exported_team, team,  team",
    "team,          team,  owner",
    "team,          owner, team"
  })
  void aGroupHoldsItsOwnPageAndNoOtherHoweverItsLabelIsSpelt(String name, String then, String own) {
    String text = "max(load) by (" + name + ") > 90";
    StandingQuery before = query(text, Map.of(then, "ops"));
    AlertmanagerAlert silent = page(before, Map.of(name, "x", "app", "p"), Map.of());
    AlertmanagerAlert well = page(before, Map.of(name, "y", "app", "p"), Map.of());
    List<UnlistedAlerts.Others> others =
        List.of(
            new UnlistedAlerts.Others(new TreeMap<>(Map.of(name, "x")), result(UNKNOWN), false),
            new UnlistedAlerts.Others(new TreeMap<>(Map.of(name, "y")), result(CLEAR), false));

    see(query(text, Map.of(own, "ops")), result(UNKNOWN), List.of(), others);

    assertThat(changes(silent, well)).containsExactly(well.endingAt(at(now)));
  }

  @ParameterizedTest
  @CsvSource({"max(load) > 90, false, b", "max(load) > 90, true, a", "sum(load) > 90, true, a"})
  void aServerThatGoesMissingWhileAnAlertFiresIsNamedWhateverTheRankingShows(
      String text, boolean isRanked, @Nullable String atFault) {
    StandingQuery query = query(text, Map.of());
    if (isRanked) {
      rank(new Ranked("a", Map.of(), Range.exactly(900), null, 1, 1));
    }
    openEpisode();
    see(query, result(FIRING, "b", "c"), List.of(), List.of());

    Map<String, String> renewed = changes(page(query, Map.of(), Map.of())).get(0).annotations();

    assertThat(renewed).containsEntry("waiting_for", "b");
    assertThat(renewed.get("servers")).isEqualTo(atFault);
  }

  /** The ranking is of load, and older than the query. */
  @ParameterizedTest
  @CsvSource({"max(heat) > 90,", "max(load) > 80, a"})
  void aRankingOfAFormerExpressionBlamesNobodyAndIsDeleted(String text, @Nullable String named) {
    rank(new Ranked("a", Map.of(), Range.exactly(900), null, 1, 1));
    StandingQuery query = new StandingQuery("Hot", Query.parse(text), 3, 0, "", Metadata.NONE);
    AlertSnapshot snapshot = see(query, result(FIRING), List.of(), List.of());

    assertThat(changes().get(0).annotations().get("servers")).isEqualTo(named);

    ServerRankings registered = new ServerRankings();
    registered.changes(snapshot);
    now += 61;
    List<Command> later = registered.changes(see(query, result(FIRING), List.of(), List.of()));
    assertThat(later.contains(new Command.DeleteQuery("servers-of:Hot"))).isEqualTo(named == null);
  }

  @ParameterizedTest
  @CsvSource({"customer, 0", "pool, 1"})
  void noRankingIsAskedForGroupsOfSeries(String label, int rankings) {
    StandingQuery query = ofSeries("sum by (" + label + ") (lag) > 30");
    roster =
        Roster.EMPTY.withZone(
            1, 0, "ams", List.of(new Member("a", new TreeMap<>(Map.of("pool", "web")))));

    assertThat(new ServerRankings().changes(see(query, result(FIRING), List.of(), List.of())))
        .hasSize(rankings);
  }

  @ParameterizedTest
  @CsvSource({"c, 1", "b, 0"})
  void anEpisodeWithNoSeriesLeftEndsWhenItsServerIsRetiredUnlessAnotherHoldsIt(
      String missing, int ends) {
    StandingQuery query = ofSeries("max(lag) > 30");
    AlertmanagerAlert page = page(query, Map.of(), Map.of("servers", "a", "missing", "1 of 3: b"));
    openEpisode();
    see(query, noSeries(missing), List.of(), List.of());
    assertThat(states.changesShownBy(List.of(page))).isEmpty();

    roster = rosterOf("b", "c");
    see(query, noSeries(missing), List.of(), List.of());

    assertThat(states.changesShownBy(List.of(page))).hasSize(ends);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(load) * 100 > 9000",
        "90 < max(load)",
        "max(max by (site) (load)) > 90",
        "max(load) > 90 and sum(free) > 1"
      })
  void aMaximumWithinAFormulaNamesOnlyTheServersThatMayHaveIt(String text) {
    rank(
        new Ranked("a", Map.of(), Range.exactly(99), null, 1, 1),
        new Ranked("b", Map.of(), Range.exactly(10), null, 2, 2));
    see(query(text, Map.of()), result(FIRING), List.of(), List.of());

    assertThat(changes().get(0).annotations()).containsEntry("servers", "a");
  }

  @Test
  void aSeriesThatStaysUnknownIsToldOfWhileAnotherFires() {
    Answer.Group firing =
        new Answer.Group(new TreeMap<>(Map.of("instance", "a")), result(FIRING, "b"));
    Answer.Group silent =
        new Answer.Group(new TreeMap<>(Map.of("instance", "b")), result(UNKNOWN, "b"));
    Labels labels = Labels.of(firing.labels());
    Episode episode = Episode.after(null, firing.labels(), 100_000_000, Map.of());
    episodes = new Episodes.OfQuery(new TreeMap<>(Map.of(labels, episode)), new TreeMap<>());
    UnlistedAlerts unlisted = new UnlistedAlerts(List.of(silent), List.of());
    see(ofSeries("lag > 30"), result(FIRING, "b"), List.of(firing), unlisted);

    now += 100_000;
    see(ofSeries("lag > 30"), result(FIRING, "b"), List.of(firing), unlisted);

    assertThat(changes())
        .extracting(page -> page.labels().get("alertname"))
        .containsExactlyInAnyOrder("Hot", "LeewayAlertUnknown");
    assertThat(changes()).noneMatch(page -> page.annotations().containsKey("waiting_for"));
  }

  @ParameterizedTest
  @CsvSource({"900, 20, a", "900, 600, 'a, b'", "400, 300, 'a, b'"})
  void aSumNamesOnlyTheServersThatAreBeyondItsThresholdIfAnyIs(int a, int b, String named) {
    rank(
        new Ranked("a", Map.of(), Range.exactly(a), null, 1, 1),
        new Ranked("b", Map.of(), Range.exactly(b), null, 2, 2));
    see(query("sum(load) > 500", Map.of()), result(FIRING), List.of(), List.of());

    assertThat(changes().get(0).annotations()).containsEntry("servers", named);
  }

  /** Server c was missing all along. The exporter of a serves an empty page, or a is retired. */
  @ParameterizedTest
  @CsvSource({
    "max(lag) > 30,          '',       a",
    "lag > 30,               instance, a",
    "max by (db) (lag) > 30, db,       ''"
  })
  void aPageWithNoSeriesLeftEndsOnlyWhenItsServerIsRetired(
      String text, String label, String named) {
    StandingQuery query = ofSeries(text);
    Map<String, String> annotations = new TreeMap<>(Map.of("missing", "1 of 3: c"));
    annotations.putAll(named.isEmpty() ? Map.of() : Map.of("servers", named));
    AlertmanagerAlert page =
        page(query, label.isEmpty() ? Map.of() : Map.of(label, "a"), annotations);
    see(query, result(FIRING, "c"), List.of(), List.of());

    see(query, noSeries(), List.of(), List.of());
    assertThat(changes(page)).isEmpty();

    roster = rosterOf("b", "c");
    see(query, noSeries("c"), List.of(), List.of());
    assertThat(changes(page)).containsExactly(page.endingAt(at(now)));
  }

  @Test
  void retiringOneServerDoesNotEndAPageWhileAnotherThatMayBeAtFaultIsSilent() {
    StandingQuery query = ofSeries("max(lag) > 30");
    roster = rosterOf("b", "c");
    see(query, noSeries("b"), List.of(), List.of());

    AlertmanagerAlert page = page(query, Map.of(), Map.of("servers", "a"));

    assertThat(changes(page)).containsExactly(renewedWaitingFor("b", page));
  }

  @ParameterizedTest
  @CsvSource({"lag > 30, false", "lag > 60, true"})
  void changingItsTextReleasesTheDeadServersOfAQuery(String text, boolean ends) {
    StandingQuery before = ofSeries("lag > 30");
    AlertmanagerAlert page =
        page(before, Map.of("instance", "a"), Map.of("expression", before.query().toString()));
    Result rest = result(UNKNOWN, "a");

    see(
        ofSeries(text),
        rest,
        List.of(),
        List.of(new UnlistedAlerts.Others(new TreeMap<>(), rest, true)));

    assertThat(changes(page))
        .containsExactly(ends ? page.endingAt(at(now)) : renewedWaitingFor("a", page));
  }

  @Test
  void anAlertOfAQueryThatTheCoordinatorHasNeverSeenMayBeAnotherSystemsAndIsLeftAlone() {
    AlertmanagerAlert page = page(query("max(load) > 1", Map.of()), Map.of(), Map.of());
    now = 1_000;

    states.update(new AlertSnapshot("c1", null, at(now), Map.of(), Map.of(), roster));

    assertThat(changes(page)).isEmpty();
  }

  /** A coordinator that is catching up on the log may not have read the put that followed. */
  @Test
  void aDeletionEndsAPageOnlyOnceTheCatalogIsConfirmed() {
    StandingQuery query = query("max(load) > 1", Map.of());
    AlertmanagerAlert page = page(query, Map.of(), Map.of());
    see(query, result(UNKNOWN), List.of(), List.of());

    states.update(new AlertSnapshot("c1", null, at(now), Map.of(), Map.of(), roster));

    assertThat(Reconciler.changes(states, List.of(page), false, at(now))).isEmpty();
    assertThat(changes(page)).containsExactly(page.endingAt(at(now)));
  }

  @Test
  void aFloodOfUndecidedPagesOnlyDelaysAGroupThatGoesOnFiring() {
    StandingQuery query = ofSeries("max by (db) (lag) > 30");
    AlertmanagerAlert[] flood =
        IntStream.range(0, 1_000)
            .mapToObj(db -> page(query, Map.of("db", "d" + db), Map.of()))
            .toArray(AlertmanagerAlert[]::new);
    List<Answer.Group> groups =
        List.of(new Answer.Group(new TreeMap<>(Map.of("db", "real")), result(FIRING)));
    List<UnlistedAlerts.Others> others =
        List.of(new UnlistedAlerts.Others(new TreeMap<>(), result(UNKNOWN), false));
    see(query, result(FIRING), groups, others);
    assertThat(changes(flood)).isEmpty();

    now += 31;
    see(query, result(FIRING), groups, others);

    assertThat(changes(flood)).hasSize(1);
  }

  private AlertmanagerAlert renewedWaitingFor(String server, AlertmanagerAlert page) {
    return page.annotated("waiting_for", server).endingAt(at(now).plus(Reconciler.PAGE_VALIDITY));
  }

  /** It excuses server c. */
  private void openEpisode() {
    Map<String, Set<String>> excused = Map.of("load", Set.of("c"));
    Episode episode = Episode.after(null, new TreeMap<>(), 100_000_000, excused);
    episodes = new Episodes.OfQuery(new TreeMap<>(Map.of(Labels.NONE, episode)), new TreeMap<>());
  }

  private AlertSnapshot see(
      StandingQuery query,
      Result whole,
      List<Answer.Group> groups,
      List<UnlistedAlerts.Others> others) {
    return see(query, whole, groups, new UnlistedAlerts(List.of(), others));
  }

  private AlertSnapshot see(
      StandingQuery query, Result whole, List<Answer.Group> groups, UnlistedAlerts unlisted) {
    Answer answer = new Answer("Hot", 1, now * 1_000_000L, Long.MAX_VALUE, whole, groups, unlisted);
    Map<String, AlertSnapshot.Entry> alerts =
        Map.of("Hot", new AlertSnapshot.Entry(query, answer, episodes));
    AlertSnapshot snapshot = new AlertSnapshot("c1", null, at(now), alerts, rankings, roster);
    states.update(snapshot);
    return snapshot;
  }

  private void rank(Ranked... leaders) {
    Result ranked = result(null, null, List.of(leaders));
    Answer answer = new Answer("ranking", 2, 0, Long.MAX_VALUE, ranked, List.of());
    rankings =
        Map.of(
            "servers-of:Hot",
            new AlertSnapshot.Entry(
                new StandingQuery(
                    "servers-of:Hot", Query.parse("topk(10, load) within 5%"), 2, 0, ""),
                answer));
  }

  private List<AlertmanagerAlert> changes(AlertmanagerAlert... active) {
    return Reconciler.changes(states, List.of(active), true, at(now));
  }

  private AlertmanagerAlert page(
      StandingQuery query, Map<String, String> group, Map<String, String> annotations) {
    return new AlertmanagerAlert(messages.labels(query, group), annotations, at(100), at(100_000));
  }

  private Result noSeries(String... missing) {
    return result(UNKNOWN, Reason.NO_SERIES, List.of(), missing);
  }

  private Result result(AlertDecision decision, String... missing) {
    return result(decision, null, List.of(), missing);
  }

  private Result result(
      @Nullable AlertDecision decision,
      @Nullable Reason none,
      List<Ranked> ranking,
      String... missing) {
    List<MissingMembers.Part> parts = new ArrayList<>();
    for (String server : missing) {
      parts.add(
          new MissingMembers.Part(
              rosterOf(server).zones().get(0),
              Positions.only(0),
              Reason.SOURCE_SILENT,
              new Assumption("load", any -> Range.ALL)));
    }
    return new Result(
        none == null ? Status.WIDENED : Status.UNAVAILABLE,
        none == null ? new Range(1, 2) : null,
        1,
        new Coverage(roster.sources(), new MissingMembers(missing.length, parts), true, 0),
        none,
        null,
        true,
        null,
        null,
        null,
        ranking,
        decision);
  }

  private static StandingQuery query(String text, Map<String, String> labels) {
    return new StandingQuery("Hot", Query.parse(text), 1, 0, "", Metadata.of(labels, Map.of()));
  }

  private static StandingQuery ofSeries(String text) {
    Query query = Query.parse(text).withSchema(Schema.SERIES);
    return new StandingQuery("Hot", query, 1, 0, "", Metadata.NONE);
  }

  private static Roster rosterOf(String... servers) {
    List<Member> members = Stream.of(servers).map(id -> new Member(id, new TreeMap<>())).toList();
    return Roster.EMPTY.withZone(1, 0, "ams", members);
  }

  private static Instant at(int second) {
    return Instant.ofEpochSecond(second);
  }
}
