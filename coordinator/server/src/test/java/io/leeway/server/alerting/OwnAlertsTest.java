package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.ScriptedEvidence;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OwnAlertsTest {
  private static final Query QUERY = Query.parse("max(rate(m[5m])) > 1 for 2m");
  private static final MissingMembers.Part SILENT = ScriptedEvidence.silent("b");

  private OwnAlerts ownAlerts =
      new OwnAlerts(new AlertMessages(Map.of(), () -> ""), Duration.ofMinutes(1));
  private List<RestingHolders> resting = List.of();
  private List<AlertSnapshot.Subquery> subqueries = List.of();
  private Roster roster = Roster.EMPTY;
  private Set<String> unheardZones = Set.of(SILENT.zone().name());
  private boolean isCutOff;
  private int second;
  private @Nullable String problem;

  @Test
  void fortyAlertsWithOneCauseAreOneAlertThoughABeatHasAnother() {
    Map<String, String> one =
        Map.of("alertname", "LeewayAlertUnknown", "severity", "warning", "reason", "source_silent");

    assertThat(raisedWhileUnknown(Reason.SOURCE_SILENT, 180)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.SOURCE_SILENT, 5)).containsExactly(one);
    assertThat(raisedWhileUnknown(Reason.ZONE_SILENT, 2)).containsExactly(one);
  }

  @Test
  void aDarkZoneIsOneAlertAndTheWaitsThatFollowItAreNone() {
    assertThat(raisedWhileUnknown(Reason.ZONE_SILENT, 600))
        .containsExactly(
            Map.of(
                "alertname",
                "LeewayZoneSilent",
                "severity",
                "critical",
                "zone",
                SILENT.zone().name()));
    assertThat(raisedWhileUnknown(Reason.TOO_WIDE, 120)).isEmpty();
  }

  @Test
  void aRegionOfWhichNothingIsHeardIsOneAlertForAllItsZones() {
    for (String zone : List.of("ams", "fra", "iad", "sjc")) {
      int number = roster.zones().size();
      Member server =
          new Member(zone + 1, new TreeMap<>(Map.of("region", number < 2 ? "eu" : "us")));
      roster = roster.withZone(number + 1, number, zone, List.of(server), Map.of());
    }
    unheardZones = Set.of("ams", "fra", "iad");
    Map<String, AlertSnapshot.Entry> alerts = new HashMap<>();
    for (String zone : unheardZones) {
      Query query = Query.parse("max(load{site=\"%s\"}) > 1".formatted(zone));
      Zone dark =
          roster.zones().stream().filter(one -> one.name().equals(zone)).findAny().orElseThrow();
      alerts.put(
          zone,
          Snapshots.entry(
              new StandingQuery(zone, query, 1, 0, ""),
              unknownWithout(dark, Reason.ZONE_SILENT),
              List.of()));
    }

    assertThat(raisedWhile(alerts, 600))
        .containsExactlyInAnyOrder(
            Map.of("alertname", "LeewayZoneSilent", "severity", "critical", "region", "eu"),
            Map.of("alertname", "LeewayZoneSilent", "severity", "critical", "zone", "iad"));
  }

  @Test
  void insideARegionThatIsCutOffTheOnlyAlertIsOfTheCut() {
    problem = "it is cut off";
    isCutOff = true;

    assertThat(raisedWhileUnknown(Reason.CATALOG_UNCONFIRMED, 60)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.CATALOG_UNCONFIRMED, 600))
        .containsExactly(Map.of("alertname", "LeewayCatalogUnreachable", "severity", "critical"));
  }

  @Test
  void aDarkZoneIsOneAlertThoughOthersWereOverdueAlready() {
    raisedWhileUnknown(Reason.SOURCE_SILENT, 200);

    assertThat(raisedWhileUnknown(Reason.ZONE_SILENT, 600))
        .extracting(labels -> labels.getOrDefault("reason", labels.get("alertname")))
        .containsExactlyInAnyOrder("source_silent", "LeewayZoneSilent");
  }

  @Test
  void aZoneThatKeepsDroppingOutIsAnAlertToo() {
    Set<Map<String, String>> raised = new HashSet<>();
    for (int spell = 0; spell < 30; spell++) {
      raised.addAll(raisedWhileUnknown(Reason.TOO_WIDE, 7));
      raised.addAll(raisedWhileUnknown(Reason.ZONE_SILENT, 2));
    }
    assertThat(raised).extracting(labels -> labels.get("reason")).containsExactly("zone_silent");
  }

  @Test
  void aWindowThatFillsWithinAMinuteIsNoAlertAndNorIsTheWaitAfterIt() {
    assertThat(raisedWhileUnknown(Reason.WARMING_UP, 40)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.SOURCE_SILENT, 2)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.WARMING_UP, 18)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.TOO_WIDE, 120)).isEmpty();
  }

  /** Bug 5559. */
  @Test
  void theWaitAfterARepairOpensNoSecondAlert() {
    assertThat(raisedWhileUnknown(Reason.VALUE_UNKNOWN, 200)).hasSize(1);

    assertThat(raisedWhileUnknown(Reason.TOO_WIDE, 125))
        .extracting(labels -> labels.get("reason"))
        .containsExactly("value_unknown");
    assertThat(raisedWhileUnknown(Reason.TOO_WIDE, 20))
        .extracting(labels -> labels.get("reason"))
        .contains("too_wide");
  }

  /** A silent zone has an alert of its own, and a late source's answer is as good as any. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ZONE_SILENT", "SOURCE_LATE"})
  void anAlertThatStaysUnknownIsAnAlertWhateverTheReason(Reason reason) {
    assertThat(raisedWhileUnknown(reason, 180)).isEmpty();
    assertThat(raisedWhileUnknown(reason, 5))
        .extracting(labels -> labels.get("reason"))
        .containsExactly(reason.name().toLowerCase(Locale.ROOT));
  }

  /** Beyond a list of 100, the series of the servers that reported are read in turns. */
  @ParameterizedTest
  @CsvSource({"1, false, 1", "100, false, 1", "100, true, 0"})
  void oneServersPageDoesNotHideThatARuleIsBlindToOthers(
      int firing, boolean tolerated, int alerts) {
    StandingQuery query = new StandingQuery("disk", Query.parse("used > 90"), 1, 0, "");
    Result blind = unknownWithout(SILENT.zone(), Reason.OVER_LIMIT);
    Result rest = blind.withCoverage(new Coverage(3, blind.coverage().missing(), tolerated, 0));
    Result fires = rest.withAlert(Snapshots.FIRING);
    Answer answer =
        new Answer(
            "disk",
            1,
            0,
            Long.MAX_VALUE,
            fires,
            Collections.nCopies(
                firing, new Answer.Group(new TreeMap<>(Map.of("instance", "a")), fires)),
            new UnlistedAlerts(
                List.of(), List.of(new UnlistedAlerts.Others(new TreeMap<>(), rest))));

    assertThat(raisedWhile(Map.of("disk", new AlertSnapshot.Entry(query, answer, List.of())), 70))
        .hasSize(alerts);
  }

  @ParameterizedTest
  @EnumSource(names = {"ZONE_SILENT", "SOURCE_SILENT"})
  void aCoordinatorThatWasCutOffGoesOnWithWhatItHadRaised(Reason reason) {
    Set<Map<String, String>> before = raisedWhileUnknown(reason, 200);
    Map<String, AlertSnapshot.Entry> unconfirmed =
        fortyWith(Result.unavailable(Reason.CATALOG_UNCONFIRMED).withAlert(AlertDecision.UNKNOWN));
    raisedWhile(unconfirmed, 2);
    problem = "it is cut off";
    raisedWhile(unconfirmed, 40);
    problem = null;

    assertThat(raisedWhile(unconfirmed, 1)).hasSize(1).isEqualTo(before);
    assertThat(raisedWhileUnknown(reason, 1)).isEqualTo(before);
  }

  @Test
  void aCoordinatorsProblemIsAnAlertOnlyOnceItHasLasted() {
    raisedWhileUnknown(Reason.SOURCE_SILENT, 200);
    problem = "it is cut off";

    assertThat(raisedWhileUnknown(Reason.SOURCE_SILENT, 60)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.SOURCE_SILENT, 5))
        .extracting(labels -> labels.get("alertname"))
        .containsExactly("LeewayCoordinatorCannotDecide");
  }

  @Test
  void eachDarkZoneIsAnAlertThoughTheirGaugesHaveEquallyManyMembers() {
    Map<String, AlertSnapshot.Entry> alerts = new HashMap<>();
    for (String gauge : List.of("gpu", "lag")) {
      Zone zone =
          Roster.EMPTY
              .withZone(1, 0, gauge, List.of(new Member("a", new TreeMap<>())))
              .zones()
              .iterator()
              .next();
      Query query = Query.parse("max(" + gauge + ") > 80").withDeclared(true);
      alerts.put(
          gauge,
          Snapshots.entry(
              new StandingQuery(gauge, query, 1, 0, ""),
              unknownWithout(zone, Reason.ZONE_SILENT),
              List.of()));
    }

    assertThat(raisedWhile(alerts, 70))
        .extracting(labels -> labels.get("zone"))
        .containsExactlyInAnyOrder("gpu", "lag");
  }

  @Test
  void anAlertWhoseOnlyServerIsInMaintenanceIsNoAlertUntilThatEnds() {
    raisedWhile(Map.of(), 1);
    restAHolder(/* isTheLast= */ false);
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 900)).isEmpty();

    resting = List.of();
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 170)).isEmpty();
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 20)).hasSize(1);

    restAHolder(/* isTheLast= */ false);
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 1)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"120, 0", "60, 1", "200, 1"})
  void aMaintenanceExcusesAnAlertThatBecomesUnknownAsItsWaitEnds(int secondsClear, int alerts) {
    raisedWhile(Map.of(), 1);
    restAHolder(/* isTheLast= */ false);
    raisedWhile(Map.of(), secondsClear);

    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 300)).hasSize(alerts);
  }

  @Test
  void aMaintenanceThatTookAnAlertsDataStillExcusesItAfterARestart() {
    raisedWhile(Map.of(), 1);
    restAHolder(/* isTheLast= */ true);
    raisedWhileUnknown(Reason.NO_SERIES, 60);

    ownAlerts = new OwnAlerts(new AlertMessages(Map.of(), () -> ""), Duration.ofMinutes(1));
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 200)).isEmpty();

    resting = List.of();
    assertThat(raisedWhileUnknown(Reason.NO_SERIES, 200)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"NO_SERIES, 1", "TOO_WIDE, 1", "NO_MEMBERS, 0"})
  void aMaintenanceOlderThanTheCoordinatorExcusesOnlyALackOfMembers(Reason reason, int alerts) {
    restAHolder(/* isTheLast= */ false);
    second += 3_600;

    assertThat(raisedWhileUnknown(reason, 200)).hasSize(alerts);
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 1", "1, 50, 0", "10, 30, 0"})
  void aClearAlertThatLongLacksOneUnreadExporterIsAnAlert(int servers, int seconds, int alerts) {
    StandingQuery query =
        new StandingQuery(
            "lag", Query.parse("max(lag) > 5 tolerate 1 missing allow no series"), 1, 0, "");
    Set<Map<String, String>> raised = new HashSet<>();
    for (int server = 0; server < servers; server++) {
      Result clear = clearWithoutExporterOf("db" + server);
      raised.addAll(raisedWhile(Map.of("lag", Snapshots.entry(query, clear, List.of())), seconds));
    }

    assertThat(raised)
        .hasSize(alerts)
        .allMatch(labels -> "value_unknown".equals(labels.get("reason")));
  }

  /** Each of the servers in turn fails for 10 s, so many times, and is missing in between. */
  @ParameterizedTest
  @CsvSource({
    "1, 7, WARMING_UP, 1",
    "1, 7, VALUE_UNKNOWN, 1",
    "1, 5, WARMING_UP, 0",
    "20, 2, WARMING_UP, 0",
    "1, 20, SOURCE_SILENT, 0"
  })
  void aClearSumThatLongLacksOneLivingServerIsAnAlert(
      int servers, int failures, Reason between, int alerts) {
    StandingQuery query =
        new StandingQuery(
            "errors", Query.parse("sum(rate(errors[30s])) > 5 tolerate 1 missing"), 1, 0, "");
    Set<Map<String, String>> raised = new HashSet<>();
    for (int spell = 0; spell < 2 * servers * failures; spell++) {
      boolean isDown = spell % 2 == 0;
      Result clear =
          unknownWithout(
                  zoneOf("web" + spell / (2 * failures)), isDown ? Reason.VALUE_UNKNOWN : between)
              .withAlert(new AlertDecision(AlertState.CLEAR, Basis.REPORTED));
      raised.addAll(
          raisedWhile(
              Map.of("errors", Snapshots.entry(query, clear, List.of())), isDown ? 10 : 20));
    }

    assertThat(raised)
        .hasSize(alerts)
        .allMatch(labels -> "value_unknown".equals(labels.get("reason")));
  }

  /** Bug 6252. A large cluster may answer the alert and its hidden query at different places. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClearWindowThatLongLacksOneLivingServerIsAnAlert(boolean isAnsweredHere) {
    Query rule = Query.parse("max_over_time(sum(rate(m[30s]))[1h:]) > 5 tolerate 1 missing");
    StandingQuery query = new StandingQuery("window", rule, 1, 0, "");
    Result clear = Snapshots.result(new AlertDecision(AlertState.CLEAR, Basis.REPORTED), List.of());
    Map<String, AlertSnapshot.Entry> alerts =
        isAnsweredHere ? Map.of("window", Snapshots.entry(query, clear, List.of())) : Map.of();
    Result step = unknownWithout(zoneOf("web"), Reason.VALUE_UNKNOWN);
    subqueries =
        List.of(new AlertSnapshot.Subquery(Snapshots.entry(query, step, List.of()), 30_000_000));

    assertThat(raisedWhile(alerts, 175)).isEmpty();
    assertThat(raisedWhile(alerts, 10))
        .singleElement()
        .matches(labels -> "value_unknown".equals(labels.get("reason")));
    subqueries = List.of();
    raisedWhile(alerts, 20);
    assertThat(raisedWhile(alerts, 1)).isEmpty();
  }

  private static Zone zoneOf(String server) {
    return Roster.EMPTY
        .withZone(1, 0, "ams", List.of(new Member(server, new TreeMap<>())), Map.of())
        .zones()
        .get(0);
  }

  private static Result clearWithoutExporterOf(String server) {
    Zone zone = zoneOf(server);
    MissingMembers.Part unread =
        new MissingMembers.Part(
            zone,
            Positions.of(zone.occupied()),
            Reason.VALUE_UNKNOWN,
            SILENT.assumed(),
            /* awaited= */ false,
            /* wereHeard= */ false,
            /* areUnread= */ true,
            /* mayHaveAll= */ true,
            /* overflow= */ false);
    return Result.unavailable(Reason.VALUE_UNKNOWN)
        .withCoverage(new Coverage(3, new MissingMembers(1, List.of(unread)), true, 0))
        .withAlert(new AlertDecision(AlertState.CLEAR, Basis.REPORTED));
  }

  private Set<Map<String, String>> raisedWhileUnknown(Reason reason, int seconds) {
    return raisedWhile(fortyWith(unknownWithout(SILENT.zone(), reason)), seconds);
  }

  private static Result unknownWithout(Zone zone, Reason reason) {
    MissingMembers missing =
        new MissingMembers(
            1, List.of(new MissingMembers.Part(zone, SILENT.sources(), reason, SILENT.assumed())));
    return Result.unavailable(reason)
        .withCoverage(new Coverage(3, missing, false, 0))
        .withAlert(AlertDecision.UNKNOWN);
  }

  /**
   * Starts a holder's maintenance. Unless it is the last, a server in service has the metric too.
   */
  private void restAHolder(boolean isTheLast) {
    RestingHolders.Holder holder =
        new RestingHolders.Holder(
            new ProfileRecord.Rest(second * 1_000_000L, false), ProfileRecord.NEVER);
    resting =
        List.of(
            new RestingHolders(List.of(holder), isTheLast ? Long.MIN_VALUE : ProfileRecord.NEVER));
  }

  private static Map<String, AlertSnapshot.Entry> fortyWith(Result result) {
    Map<String, AlertSnapshot.Entry> alerts = new HashMap<>();
    for (int index = 0; index < 40; index++) {
      StandingQuery query = new StandingQuery("a" + index, QUERY, 1, 0, "");
      alerts.put(query.id(), Snapshots.entry(query, result, List.of()));
    }
    return alerts;
  }

  private Set<Map<String, String>> raisedWhile(
      Map<String, AlertSnapshot.Entry> alerts, int seconds) {
    Set<Map<String, String>> raised = new HashSet<>();
    for (int left = seconds; left > 0; left--) {
      Instant now = Instant.ofEpochSecond(second++);
      AlertSnapshot snapshot =
          new AlertSnapshot(
              "c1",
              problem,
              true,
              true,
              now,
              alerts,
              Set.of(),
              false,
              Map.of(),
              subqueries,
              List.of(),
              roster,
              unheardZones,
              List.of(),
              alerts.keySet().stream().collect(Collectors.toMap(id -> id, id -> resting)),
              isCutOff ? List.of() : null,
              false,
              1);
      ownAlerts.after(snapshot).forEach(alert -> raised.add(alert.labels()));
    }
    return raised;
  }
}
