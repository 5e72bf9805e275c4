package io.leeway.simulation.script;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs each script in src/test/resources/queries. README.md describes their language. */
class QueryScriptsTest {
  @TestFactory
  List<DynamicTest> scripts() throws IOException, URISyntaxException {
    Path folder = Path.of(requireNonNull(getClass().getResource("/queries")).toURI());
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .sorted()
          .map(
              file ->
                  DynamicTest.dynamicTest(
                      file.getFileName().toString(),
                      () -> run(file.getFileName().toString(), Files.readString(file))))
          .toList();
    }
  }

  @Test
  void aScriptThatExpectsTheWrongThingFailsAtItsLine() {
    String script =
        """
        metric load 0 100 1
        source a site=x load=10
        query q sum(load) within 1
        beat
        expect q: bounded, holds 20
        """;

    assertThatThrownBy(() -> run("wrong", script)).hasMessageContaining("wrong, line 5");
  }

  @Test
  void anAbsentOfALabelWaitsForAServerThatLostItJustBeforeItsMaintenance() {
    run(
        "stopped before its maintenance",
        """
        page a running{role=db}=1
        page b running{role=web}=1
        source a site=ams
        source b site=ams
        query gone absent(running{role="db"}) for 20s
        beat 8
        page a other=1
        beat 2
        rest a
        beat 20
        pages none
        """);
  }

  /** Bug 6762. The second window begins from just before the first one's end to just after it. */
  @ParameterizedTest
  @ValueSource(ints = {32, 33, 34, 35, 36, 37})
  void anAbsentWaitsForAServerThatWasBackForAMomentBetweenTwoWindows(int beats) {
    run(
        "two windows in a row",
        """
        page a running=1
        page b other=1
        source a site=ams
        source b site=ams
        query gone absent(running)
        beat 8
        rest a
        beat %d
        rest a
        beat 8
        expect gone: unknown
        pages none
        """
            .formatted(beats));
  }

  @Test
  void anAbsentOfAValueWaitsForAServerThatLostItJustBeforeItsMaintenance() {
    run(
        "stepped down before its maintenance",
        """
        page a leader=1
        page b leader=0
        source a site=ams
        source b site=ams
        query gone absent(leader == 1) for 20s
        beat 8
        page a leader=0
        beat 2
        rest a
        beat 20
        pages none
        """);
  }

  @Test
  void soDoesOneThatIsJoinedWithAnotherCondition() {
    run(
        "joined absent",
        """
        page a leader=1
        page b leader=0
        source a site=ams
        source b site=ams
        query gone absent(leader == 1) and on () count(leader) > 0 for 20s
        beat 8
        page a leader=0
        beat 2
        rest a
        beat 20
        pages none
        """);
  }

  @Test
  void soDoesAnAbsentOfALabelWithManyValues() {
    String roles =
        IntStream.range(0, 20).mapToObj(" running{role=r%d}=1"::formatted).collect(joining());
    run(
        "absent of one of many values",
        """
        page a running{role=db}=1%1$s
        page b%1$s
        source a site=ams
        source b site=ams
        query gone absent(running{role="db"}) for 20s
        beat 8
        page a%1$s
        beat 2
        rest a
        beat 20
        pages none
        """
            .formatted(roles));
  }

  @Test
  void thatExcuseOutlastsAFailureOfTheOtherConditionButNotTheSeriesReturn() {
    run(
        "joined absent that fails meanwhile",
        """
        page a leader=1
        page b leader=0 quiet=1
        source a site=ams
        source b site=ams
        query gone absent(leader == 1) unless on () sum(quiet) > 0 for 10s
        beat 8
        page a leader=0
        beat 2
        rest-long a
        beat 10
        expect gone: clear
        restart
        beat 10
        page b leader=0 quiet=0
        beat 20
        pages none
        expect gone: unknown

        page b leader=1 quiet=0
        beat 6
        page b leader=0 quiet=0
        beat 12
        pages gone
        """);
  }

  @Test
  @ExpectedToFail("Bug 3221: agents are not asked who had the series of an absent in an or")
  void soDoesOneThatIsJoinedByOr() {
    run(
        "absent or another condition",
        """
        page a leader=1
        page b leader=0
        source a site=ams
        source b site=ams
        query gone absent(leader == 1) or sum(leader) > 1 for 20s
        beat 8
        page a leader=0
        beat 2
        rest a
        beat 20
        pages none
        """);
  }

  @Test
  void anAlertIsNotClearWithoutAGroupThatADeadServerHadForFourMinutes() {
    run("group of four minutes", deathAfterBeatsWithANewGroup(133));
  }

  /** Bug 2030. */
  @Test
  void norIsItIfTheServerHadThatGroupForOneMinute() {
    run("group of one minute", deathAfterBeatsWithANewGroup(33));
  }

  @Test
  void norIsItIfTheServerHadThatGroupForTwoBeats() {
    run("group of two beats", deathAfterBeatsWithANewGroup(2));
  }

  /**
   * The second change leaves the label unlisted, and the value that it lost must not be forgotten.
   */
  @Test
  void anAbsentPagesIfALaterHolderLostTheValueJustAfterItHadGainedIt() {
    run(
        "two failovers",
        """
        page a running{role=db}=1
        page b running{role=spare}=1
        source a site=ams
        source b site=ams
        beat 8
        rest-long a
        beat 4
        page b running{role=db}=1
        beat 8
        page b running{role=broken}=1
        beat 120
        query db absent(running{role="db"})
        beat 12
        expect db: firing
        """);
  }

  private static String deathAfterBeatsWithANewGroup(int beats) {
    return """
        page a req{app=web}=100
        page b req{app=web}=100
        source a site=ams
        source b site=ams
        beat 8
        page a req{app=web}=100 req{app=api}=100
        page b req{app=web}=100 req{app=api}=100
        beat 4
        page a req{app=web}=100 req{app=api}=100 req{app=db}=900
        beat %d
        cut a
        beat 4
        query idle sum by (app) (req) < 50 tolerate 1 missing
        beat 14
        expect idle: unknown
        """
        .formatted(beats);
  }

  @Test
  void anAlertIsNotClearWithoutAServerThatHadTooManyGroupsToList() {
    run(
        "alert of many groups",
        manyCustomersOnADeadServer() + "expect low: unknown\nexpect low customer=big: clear");
  }

  @Test
  void aRankingIsNotUsableWithoutAServerThatHadTooManyGroupsToList() {
    run("ranking of many groups", manyCustomersOnADeadServer() + "expect top: unusable");
  }

  @Test
  void norIsItIfAnEarlierQueryHadFoundThatServerSilent() {
    run(
        "ranking after a known death",
        manyCustomersOnADeadServer().replace("beat 8", "query all sum(sent) within 1\nbeat 8")
            + "expect top: unusable");
  }

  @Test
  void anAlertOnOneOfManyCustomersIsNotClearWithoutAServerThatMayHaveHadIt() {
    run(
        "one of many groups",
        manyCustomersOnADeadServer()
            + """
            query lost sum(sent{customer="c3"}) > 50 tolerate 1 missing allow no series
            query kept sum(sent{customer="big"}) < 50 tolerate 1 missing
            beat 14
            expect lost: unknown
            expect kept: clear
            """);
  }

  private static String manyCustomersOnADeadServer() {
    return "page a"
        + IntStream.range(0, 20)
            .mapToObj(" sent{customer=c%d}=900"::formatted)
            .collect(Collectors.joining())
        + """

        page b sent{customer=big}=100
        source a site=ams
        source b site=ams
        beat 8
        cut a
        beat 4
        query low sum by (customer) (sent) < 50 tolerate 1 missing
        query top topk(1, sum by (customer) (sent)) within 1 tolerate 1 missing
        beat 12
        """;
  }

  @Test
  void aToleranceCoversASilentServerWithoutTheLabel() {
    run(
        "silent and unlabelled",
        """
        page a requests=2
        page b requests=4
        page c requests=7
        source a site=ams env=prod
        source b site=ams env=prod
        query median quantile by (env) (0.5, requests) within 1 tolerate 1 missing
        source c site=ams
        cut c
        beat 3
        expect median env=prod: usable on reported, reported 2
        """);
  }

  @Test
  void aSilenceWidensOnlyItsOwnGroupBesideAServerWithoutTheLabel() {
    run(
        "groups beside no label",
        """
        page a requests=2
        page b requests=4
        page c requests=7
        source a site=ams env=prod
        source b site=ams env=test
        query total sum by (env) (requests) within 1
        source c site=ams
        cut b
        beat 3
        expect total env=prod: bounded, holds 2
        """);
  }

  @Test
  void aServerThatCannotHaveAMetricDoesNotWidenItsQueries() {
    run(
        "rare gauge",
        """
        metric gpu 0 100 1
        source a site=ams gpu=10
        source b site=ams without=gpu
        query total sum(gpu) within 1
        beat 5
        expect total: bounded, holds 10
        cut b
        beat 3
        expect total: bounded, holds 10, members 1
        """);
  }

  @Test
  void aSpikeIsNoticedAlthoughAnotherServerLacksTheGauge() {
    run(
        "mixed fleet",
        """
        metric gpu 0 100 1
        page b none=0
        source a site=ams gpu=10
        source b site=fra without=gpu
        query narrow max(gpu{site="ams"}) > 90
        query wide max(gpu) > 90
        beat 5
        spike gpu a=99
        beat
        notices narrow a firing; wide a firing
        """);
  }

  @Test
  void aSilenceWidensOnlyItsOwnGroupOfAnEarlyQuery() {
    run(
        "early groups",
        """
        query early sum by (site) (jobs) within 1
        page a jobs=1
        page b jobs=2
        source a site=ams
        source b site=fra
        query late sum by (site) (jobs) within 1
        beat 6
        cut b
        beat 3
        expect late site=ams: bounded, holds 1
        expect early site=ams: bounded, holds 1
        expect early site=fra: missing b
        mend b
        page c jobs{env=x}=4
        query envs sum by (env) (jobs) within 1
        source a site=ams env=x
        source b site=fra env=y
        expect envs env=y: bounded, holds 2, members 1
        source c site=ams
        expect envs env=x: bounded, from 5 to 5
        expect early site=ams: bounded, from 5 to 5
        """);
  }

  @Test
  void aWindowOverTooManySeriesSaysSo() {
    StringBuilder series = new StringBuilder();
    for (int key = 0; key < 700; key++) {
      series.append(" many{k=v%d}=1".formatted(key));
    }
    run(
        "window of many series",
        """
        page a%1$s
        page b%1$s
        source a site=ams
        source b site=ams
        query wide max_over_time((many)[18s:9s]) > 5 tolerate 1 missing
        beat 25
        expect wide: reason too_many_groups
        """
            .formatted(series));
  }

  @Test
  void soDoesOneWhoseServersEachHaveFewEnoughUntilTheyHaveFewer() {
    String series =
        IntStream.range(0, 400).mapToObj(" many{k=v%d}=1"::formatted).collect(joining());
    run(
        "window of many servers' series",
        """
        page a%1$s
        page b%1$s
        page c%1$s
        source a site=ams
        source b site=ams
        source c site=ams
        query wide max_over_time((many)[18s:9s]) > 5 tolerate 1 missing
        beat 25
        expect wide: reason too_many_groups
        page c many{k=v0}=1
        beat 20
        expect wide: clear
        """
            .formatted(series));
  }

  @Test
  void aDeathEndsNoPageOfAWindowOverAQuantile() {
    run(
        "window of a quantile",
        """
        metric cpu 0 1000 1
        page a load=900
        page b load=900
        page c load=100
        source a site=ams cpu=900
        source b site=ams cpu=900
        source c site=ams cpu=100
        query high max_over_time(quantile(0.5, cpu)[18s:9s]) > 600 tolerate 1 missing
        query loaded max_over_time(quantile(0.5, load)[18s:9s]) > 600 tolerate 1 missing
        beat 25
        pages high loaded
        cut a
        beat 20
        pages high loaded
        set cpu b=100
        page b load=100
        beat 20
        pages none
        """);
  }

  @Test
  @ExpectedToFail("Bug 1751: an agent without a disk knows of no earlier boot")
  void theUsualRuleForARebootFires() {
    run(
        "reboot",
        """
        page a node_boot_time_seconds=100
        source a site=ams
        query rebooted changes(node_boot_time_seconds[30s]) > 0
        beat 20
        page a node_boot_time_seconds=200
        source a site=ams
        expect rebooted: firing
        """);
  }

  @Test
  void aToleranceIsOfHoldersOfOneJobThatDiedBeforeTheQuery() {
    run(
        "holders of a job before the query",
        """
        page a requests{job=web}=100
        page b requests{job=web}=100
        page c requests{job=db}=1
        source a site=ams
        source b site=ams
        source c site=ams
        beat 4
        cut a
        beat 4
        query total sum(requests{job="web"}) within 1 tolerate 40% missing
        beat 10
        expect total: unusable
        """);
  }

  @Test
  void anAlertIsNotClearWithoutAGroupWhoseServerDiedBeforeTheQuery() {
    run(
        "a group's server before the query",
        """
        page a req{app=db}=100
        page b req{app=web}=100
        source a site=ams
        source b site=ams
        cut a
        beat 4
        query idle sum by (app) (req) < 50 tolerate 1 missing
        beat 12
        expect idle: unknown
        """);
  }

  @Test
  void anAlertOnEachSeriesIsNotClearWithoutItsOnlyHolder() {
    run(
        "only holder of each series",
        threeServers("lag=1", "other=1")
            + """
            query behind lag > 5 tolerate 1 missing allow no series
            beat 6
            cut a
            beat 8
            expect behind: unknown
            """);
  }

  @Test
  void aMissingMemberIsNotCountedAsPartial() {
    run(
        "partial and missing",
        """
        metric fans 0 100 1
        page a temp=10
        source a site=ams fans=50
        query early sum(avg_over_time(temp[20s])) / sum(fans) within 1% tolerate 1 missing allow partial windows
        beat 16
        page b temp=5
        source b site=ams fans=NaN
        beat 4
        expect early: missing b, partial 0
        """);
  }

  @Test
  @ExpectedToFail("Bug 2302: a count cannot hold a gauge of fewer servers than its own")
  void norIsOneThatIsMissingFromAGaugeOfFewerServers() {
    run(
        "partial and missing from fewer",
        """
        metric fans 0 100 1
        page a temp=10
        source a site=ams fans=50
        query early sum(avg_over_time(temp[20s])) / sum(fans{site="ams"}) within 1% tolerate 1 missing allow partial windows
        beat 16
        page b temp=5
        page c temp=5
        source b site=ams fans=NaN
        source c site=fra fans=NaN
        beat 4
        expect early: missing b, partial 1
        """);
  }

  @Test
  void aToleranceIsOfHoldersThatDiedBeforeTheQuery() {
    run(
        "holders before the query",
        threeServers("requests=100", "requests=100")
            + """
        beat 4
        cut a
        beat 4
        query total sum(requests) within 1 tolerate 40% missing
        beat 10
        expect total: unusable
        """);
  }

  /** The site may as well be misspelt. Its page ends nonetheless (bug 1669). */
  @Test
  void anAlertBesideAnotherSitesAbsentIsUnknownWhenItsSiteIsRetired() {
    run(
        "retired beside absent",
        """
        page a temp=200
        source a site=ams
        page b temp=1
        source b site=fra
        query high sum(temp{site="ams"}) > 100 or absent(temp{site="fra"})
        beat 5
        expect high: firing
        retire a
        beat 6
        expect high: unknown
        """);
  }

  @Test
  void aToleranceIsOfTheHoldersAfterARestart() {
    run(
        "holders after a restart",
        threeServers("requests=100", "requests=100")
            + """
        query total sum(requests) within 1 tolerate 40% missing
        beat 4
        cut a
        beat 4
        restart
        beat 10
        expect total: unusable
        """);
  }

  @Test
  void aSumOfSeveralServersAtMinusInfinityFiresAnAlert() {
    run(
        "minus infinity and a number",
        threeServers("lag=-Infinity", "lag=7")
            + """
            query early sum(lag) < 5
            beat 5
            expect early: firing
            """);
  }

  @Test
  void aSumAtMinusInfinityFiresAnAlert() {
    run(
        "minus infinity",
        """
        page a lag=-Infinity
        source a site=ams
        query early sum(lag) < 5
        beat 5
        expect early: firing
        """);
  }

  @Test
  void aMaxOrAMinPassesOverAnInfinityThatLoses() {
    run(
        "losing infinity",
        """
        page a left=Infinity
        page b left=7
        source a site=ams
        source b site=fra
        query soon min(left) < 5
        query most max(-left) within 1
        query total sum(-left) > 5
        beat 5
        expect soon: bounded, holds 7, clear
        expect most: bounded, holds -7
        expect total: clear
        """);
  }

  @Test
  void anInfiniteSeriesFiresAnAlert() {
    run(
        "infinite series",
        """
        page a lag=Infinity
        source a site=ams
        query late max(lag) > 5
        query total sum(lag) > 5
        query low min(-lag) < 5
        query undefined max(lag) - sum(lag) >= 0
        beat 5
        expect late: firing
        expect total: firing
        expect low: firing
        expect undefined: unknown
        page b lag=NaN
        source b site=ams
        beat 5
        expect late: firing
        expect total: unknown
        """);
  }

  @Test
  void anUnrelatedExporterLeavesSeriesThatNeverExistedDecided() {
    run(
        "never held",
        threeServers("other=1", "other=1")
            + """
        fail b
        source b site=ams
        beat 3
        query failing sum(errors) > 0 tolerate 1 missing allow no series
        beat 12
        expect failing: clear
        """);
  }

  @Test
  void aPageEndsWhenItsCulpritReturnsFirstToANewRelay() {
    run(
        "shared silence and a new relay",
        """
        page a errors=5
        page b other=1
        page c other=1
        source a site=ams
        source b site=ams
        source c site=ams
        query failing sum(errors) > 0 tolerate 2 missing allow no series
        beat 12
        pages failing
        cut a b
        beat 6
        restart-relays
        beat 6
        page a other=1
        mend a
        beat 20
        expect failing: clear, missing b
        pages none
        """);
  }

  @Test
  void pagesOfSeveralGroupsEndWhenTheirCulpritReturnsFirst() {
    run(
        "shared silence",
        threeServers("errors{code=500}=5 errors{code=503}=5", "other=1")
            + """
        query failing sum by (code) (errors) > 0 tolerate 2 missing allow no series
        beat 12
        pages failing
        cut a b
        beat 4
        page a other=1
        mend a
        beat 20
        pages none
        """);
  }

  @Test
  void aToleranceIsOfTheHoldersAfterMaintenance() {
    run(
        "holders after maintenance",
        threeServers("requests=100", "requests=100")
            + """
        query total sum(avg_over_time(requests[1m])) within 1 tolerate 40% missing
        beat 40
        rest a
        beat 20
        source a site=ams
        beat 18
        expect total: missing a, reason warming_up
        expect total: unusable
        """);
  }

  @Test
  void aToleranceIsOfTheHoldersAfterARegrouping() {
    run(
        "holders after a regrouping",
        """
        page a requests{app=web}=100
        page b requests{app=web}=100
        page c other=1
        page d other=1
        source a site=ams
        source b site=ams
        source c site=ams
        query apps sum by (app) (requests) within 1 tolerate 40% missing
        beat 6
        cut a
        beat 4
        expect apps app=web: reported 100, unusable
        source d site=ams app=db
        beat 10
        expect apps app=web: unusable
        """);
  }

  @Test
  void aReaderStaysUnavailableWhileTheServerThatGivesItsNameIsSilent() {
    run(
        "silent exporter",
        """
        page a temp=10
        page b warmth=950
        source a site=ams
        source b site=fra
        query reader sum(temp{site="ams"}) within 1% recorded (warmth)
        beat 4
        cut b
        beat 8
        expect reader: unavailable
        retire b
        beat 8
        expect reader: bounded
        """);
  }

  @Test
  void aNewReaderOfAnExportedNameIsNeverBounded() {
    run(
        "new reader",
        """
        page a temp=10
        page b warmth=950
        source a site=ams
        source b site=fra
        query plain sum(temp{site="ams"}) within 1%
        beat 4
        query reader sum(temp{site="ams"}) within 1% recorded (warmth)
        beat
        expect reader: unavailable
        """);
  }

  @Test
  void aReaderOfANameWithAColonIsNotStoppedBySeriesOfAnotherDisk() {
    run(
        "another disk",
        """
        page a temp=10 job:temp{disk=y}=1
        source a site=ams
        query reader sum(temp) within 1% recorded (job:temp{disk="x"}) else (sum(temp or job:temp{disk="x"}))
        beat 6
        expect reader: bounded, holds 10
        """);
  }

  @Test
  void anAlertOnALowSumIsNotClearWithoutAGroupsOnlyHolder() {
    run(
        "only holder",
        threeServers("req{job=db}=100", "req{job=web}=100")
            + """
            query low sum by (job) (req) < 50 tolerate 1 missing allow no series
            beat 6
            cut a
            beat 8
            expect low: unknown
            """);
  }

  @Test
  void anAlertOnALowSumIsNotClearWithoutOneOfSeveralLoneServices() {
    run(
        "lone services",
        threeServers("req{app=db}=100", "req{app=web}=100")
            + """
            page c req{app=cache}=100
            query low sum by (app) (req) < 50 tolerate 1 missing allow no series
            beat 6
            cut a
            beat 8
            expect low: unknown
            """);
  }

  @Test
  void anAbsentStaysUnknownThroughARestartInMaintenance() {
    assertAbsentIsUnknownAfter("rest a\nbeat 4\nrestart");
  }

  @Test
  void aSilentHoldersAbsentStaysUnknownThroughARestartOfRelaysAndCoordinators() {
    assertAbsentIsUnknownAfter("rest a\nbeat 4\ncut a\nrestart-relays\nrestart");
  }

  @Test
  void anAbsentStaysUnknownThroughARestartOfRelaysAndCoordinators() {
    assertAbsentIsUnknownAfter("rest a\nbeat 4\nrestart-relays\nrestart");
  }

  @Test
  void anAbsentIsUnknownInAMaintenanceThatFollowsItsSeriesAndARestartOfRelays() {
    assertAbsentIsUnknownAfter("page a other=1\nbeat 2\nrestart-relays\nrest a");
  }

  @Test
  void anAbsentIsUnknownInAMaintenanceThatFollowsItsSeries() {
    assertAbsentIsUnknownAfter("page a other=1\nbeat 2\nrest a");
  }

  @Test
  void anAbsentIsUnknownIfItsSelectorIsEditedInMaintenance() {
    run(
        "edited selector",
        threeServers("run{job=db}=1", "other=1")
            + """
            query gone absent(run{job="db"})
            beat 8
            rest a
            beat 4
            query gone absent(run{job=~"db|sql"})
            beat 8
            expect gone: unknown
            """);
  }

  @Test
  void aNewAbsentFiresThoughAFormerHolderIsAlreadyInMaintenance() {
    assertNewAbsentIs("firing", "page a other=1\nbeat 6\npage b other=1\nrest a");
  }

  @Test
  void aNewAbsentFiresThoughOneOfItsLastHoldersIsAlreadyInMaintenance() {
    assertNewAbsentIs("firing", "page a other=1\npage b other=1\nbeat 6\nrest a");
  }

  @Test
  void aNewAbsentIsUnknownWhileItsLastHolderIsInMaintenanceThoughAnotherIsNot() {
    assertNewAbsentIs("unknown", "page b other=1\nbeat 6\npage a other=1\nbeat 2\nrest a");
    assertNewAbsentIs("unknown", "page b other=1\nbeat 6\nrest a");
  }

  @Test
  void anAbsentFiresIfItsLastHolderLostItsSeriesDuringARestartOfTheCoordinators() {
    run(
        "loss in a restart",
        """
        page a db_up=1
        page b db_up=1
        source a site=ams
        source b site=ams
        query db absent(db_up)
        beat 8
        rest a
        beat 6
        page b other=1
        restart
        beat 20
        expect db: firing
        """);
  }

  @Test
  void anAbsentFiresThoughAnotherServerEntersMaintenanceAsItsSeriesGo() {
    run(
        "bystander",
        threeServers("db_up=1", "other=1")
            + """
            query db absent(db_up)
            beat 8
            rest b
            beat 1
            page a other=1
            beat 8
            expect db: firing
            """);
  }

  @Test
  void anAbsentStaysUnknownThroughAnEditAfterARestartOfRelays() {
    assertAbsentIsUnknownAfter(
        """
        rest a
        beat 3
        page a other=1
        restart-relays
        beat 4
        query gone db_up > 5 or absent(db_up) tolerate 1 missing allow no series
        """);
  }

  @Test
  void anAbsentFiresAfterARestartThoughItWasOnceEditedInAFormerHoldersMaintenance() {
    run(
        "old edit",
        threeServers("db_up=1", "other=1")
            + """
            query db absent(db_up)
            beat 8
            rest a
            beat 3
            query db absent(db_up) for 1s
            page b db_up=1
            beat 4
            page b other=1
            beat 4
            restart
            beat 11
            expect db: firing
            """);
  }

  @Test
  void anAbsentIsUnknownIfItIsPutAgainAsByARestoreAfterARestartOfRelays() {
    run(
        "restored",
        threeServers("db_up=1", "other=1")
            + """
            query before absent(db_up)
            beat 8
            rest a
            beat 4
            page a other=1
            restart-relays
            restart
            query restored absent(db_up)
            beat 20
            expect restored: unknown
            """);
  }

  @Test
  void anAbsentFiresIfItsLastHolderWasSilentThroughARestartOfTheCoordinators() {
    assertAbsentFiresBesideARestingHolder(
        "cut b\nbeat 2\nrestart\nbeat 10\npage b other=1\nmend b");
  }

  @Test
  void anAbsentFiresIfItsLastHolderReturnedWithoutItsSeriesBeforeARestartOfTheCoordinators() {
    assertAbsentFiresBesideARestingHolder(
        "cut b\nbeat 2\nrestart\nbeat 10\npage b other=1\nmend b\nrestart");
  }

  @Test
  void anAbsentFiresThoughARelayHasOnlyTheNamesOfAFormerHolderInMaintenance() {
    assertAbsentFiresBesideARestingHolder("restart-relays\nbeat 10\npage b other=1\nrestart");
  }

  @Test
  void anAbsentFiresIfItsLastHolderLostItsSeriesDuringARestartOfRelaysAndCoordinators() {
    assertAbsentFiresBesideARestingHolder("page b other=1\nrestart-relays\nrestart");
  }

  @Test
  void anAbsentWithNoWaitDoesNotPageAsItsSilentHolderEntersMaintenance() {
    assertAbsentIsUnknownAfter(
        "query plain absent(db_up)\nbeat 6\ncut a\nbeat 8\nrest a\nbeat 8\npages none");
  }

  @Test
  void anAbsentFiresIfItsHolderIsRetiredFromASharedWindow() {
    assertAbsentFiresInASharedWindowAfter("retire a");
  }

  @Test
  void anAbsentFiresIfItsHolderIsRetiredFromASharedWindowAfterARestart() {
    assertAbsentFiresInASharedWindowAfter("restart\nbeat 10\nretire a");
  }

  @Test
  void anAbsentThatIsPutAgainIsUnknownThoughAnotherServerLostItsSeriesEarlier() {
    run(
        "put again",
        threeServers("db_up=1", "db_up=1")
            + """
            query db absent(db_up)
            beat 8
            page b other=1
            beat 4
            rest a
            beat 4
            query db absent(other)
            beat 6
            query db absent(db_up)
            beat 14
            expect db: unknown
            pages none
            """);
  }

  @Test
  void anAbsentOfALabelIsUnknownWhileTheServerThatLastReportedItIsInMaintenance() {
    run(
        "labels",
        threeServers("free{disk=data}=1 free{disk=root}=1", "free{disk=log}=1 free{disk=root}=1")
            + """
            query data absent(free{disk="data"})
            query log absent(free{disk="log"})
            beat 8
            rest a
            beat 4
            restart
            beat 12
            expect data: unknown
            pages none
            page b free{disk=root}=1
            beat 4
            pages log
            """);
  }

  @Test
  void anAbsentFiresThoughItsLastHolderIsRetired() {
    assertAbsentFiresBesideARestingHolder("cut b\nretire b");
  }

  @Test
  void anAbsentFiresAfterARestartThoughItsLastHolderWasRetired() {
    assertAbsentFiresBesideARestingHolder(
        "query db absent(db_up) for 15s\ncut b\nretire b\nbeat 3\nrestart\nbeat 10");
  }

  @Test
  void anAbsentOfAGaugeFiresAfterARestartThoughItsLastHolderWasRetired() {
    run(
        "retired gauge",
        """
        metric load 0 100 1
        page c other=1
        source a site=ams load=1
        source b site=ams load=1
        source c site=ams without=load
        beat 8
        rest a
        beat 4
        query db absent(load) for 15s
        cut b
        retire b
        beat 3
        restart
        beat 20
        expect db: firing
        """);
  }

  @Test
  void anExactTieOfRatesIsNeitherFiringNorClear() {
    run(
        "tie",
        """
        page a sent_total=10
        source a site=ams
        query tie sum(rate(sent_total[4s])) >= 10
        query lead sum(rate(sent_total[4s])) >= 9
        beat 10
        expect lead: firing
        expect tie: unknown
        """);
  }

  private static void assertAbsentFiresInASharedWindowAfter(String steps) {
    run(
        "shared window",
        threeServers("db_up=1", "other=1")
            + "query db absent(db_up)\nbeat 8\nrest a b\nbeat 8\ncut a\npages none\n"
            + steps
            + "\nbeat 8\nexpect db: firing");
  }

  private static void assertAbsentFiresBesideARestingHolder(String steps) {
    run(
        "resting former holder",
        threeServers("db_up=1", "db_up=1")
            + "query db absent(db_up)\nbeat 8\nrest a\nbeat 4\n"
            + steps
            + "\nbeat 14\nexpect db: firing");
  }

  private void assertNewAbsentIs(String state, String afterHolding) {
    run(
        "former holder",
        """
        page a db_up=1
        page b db_up=1
        source a site=ams
        source b site=ams
        query kept absent(db_up) for 10m
        beat 8
        %s
        beat 6
        query db absent(db_up)
        beat 20
        expect db: %s
        """
            .formatted(afterHolding, state));
  }

  @Test
  void aMaxIsNotClearOverAFlappingExporter() {
    assertUnknownOverAFlappingExporter("max");
    assertUnknownOverAFlappingExporter("max by (job) ");
  }

  @Test
  void aSumIsNotClearOverAFlappingExporter() {
    assertUnknownOverAFlappingExporter("sum");
  }

  private static void assertUnknownOverAFlappingExporter(String aggregate) {
    run(
        "flapping under " + aggregate,
        threeServers("errors=0", "errors=0")
            + "query high %s(avg_over_time(errors[30s])) > 5 tolerate 1 missing\nbeat 24\n"
                .formatted(aggregate)
            + "fail a\nbeat 5\npage a errors=9\nbeat 8\n".repeat(6)
            + "expect high: unknown");
  }

  @Test
  void aMinOfGroupsIsNotUsableWithoutHalfOfOne() {
    run(
        "inner group",
        threeServers("req{job=db}=100", "req{job=db}=100 req{job=web}=900")
            + """
            page c req{job=web}=900
            query least min(sum by (job) (req)) within 1 tolerate 40% missing
            beat 6
            cut a
            beat 8
            expect least: unusable
            """);
  }

  @Test
  void aServerThatDiedBeforeAnAlertByPodIsNotTakenToHaveHadEveryPod() {
    StringBuilder script = new StringBuilder();
    for (int server = 0; server < 24; server++) {
      script.append("page s%1$d memory{pod=p%1$d}=1\nsource s%1$d site=ams\n".formatted(server));
    }
    run(
        "pods",
        script
            + """
            beat 4
            cut s0 s1
            beat 4
            query full sum by (pod) (memory) > 5 tolerate 10% missing allow no series
            beat 12
            expect full: clear
            """);
  }

  @Test
  void aSumOfARecordFiresWithoutTheOnlyServerThatGaveItsName() {
    run(
        "dead giver in a sum",
        threeServers("load=1 busy=1", "load=500")
            + """
            query high sum(sum(load) or busy) > 100 tolerate 1 missing allow no series
            beat 4
            cut a
            beat 12
            expect high: firing
            """);
  }

  @Test
  void aReaderFiresWithoutTheOnlyServerThatGaveItsName() {
    run(
        "dead giver",
        threeServers("load=1 busy=1", "load=500")
            + """
            beat 4
            cut a
            beat 4
            query high (sum(load) or busy) > 100 tolerate 1 missing allow no series
            beat 12
            expect high: firing
            """);
  }

  private static void assertAbsentIsUnknownAfter(String steps) {
    run(
        "absent in maintenance",
        threeServers("db_up=1", "other=1")
            + "query gone absent(db_up) for 10s tolerate 1 missing allow no series\nbeat 8\n"
            + steps
            + "\nbeat 20\nexpect gone: unknown");
  }

  /** Bug 2712. */
  @Test
  void aCoordinatorThatKnowsNoDigestsIsGivenTheNames() {
    String names = IntStream.range(0, 300).mapToObj(n -> "job:m" + n + "=1").collect(joining(" "));
    run(
        "the earlier watch",
        threeServers("temp=10", names)
            + """
            query names sum(__leeway_metrics{__leeway_word=~".*:.*"}) within 1
            beat 8
            expect names: bounded, holds 300
            """);
  }

  @Test
  void aServerWithManyNamesStopsNoReaderOfAnother() {
    String names = IntStream.range(0, 600).mapToObj(n -> "job:m" + n + "=1").collect(joining(" "));
    run(
        "many other names",
        threeServers("temp=10", names)
            + """
            query reader sum(temp) within 1% recorded (job:other)
            beat 8
            expect reader: bounded, holds 10
            """);
  }

  @Test
  void aReaderIsStoppedByAServerWithTooManySeriesOfItsName() {
    String series =
        IntStream.rangeClosed(0, 5_000).mapToObj(n -> "busy{k=" + n + "}=1").collect(joining(" "));
    run(
        "many series",
        threeServers("temp=10", series)
            + """
            query reader sum(temp) within 1% recorded (busy)
            beat 8
            expect reader: unavailable
            """);
  }

  @Test
  void aReaderIsStoppedByAServerWithManyNames() {
    String names = IntStream.range(0, 600).mapToObj(n -> "job:m" + n + "=1").collect(joining(" "));
    run(
        "many names",
        threeServers("temp=10", names)
            + """
            query reader sum(temp) within 1% recorded (job:m7)
            beat 8
            expect reader: unavailable
            """);
  }

  /** Starts the servers a and b with these pages, and c with an unrelated one. */
  private static String threeServers(String pageOfA, String pageOfB) {
    return """
        page a %s
        page b %s
        page c other=1
        source a site=ams
        source b site=ams
        source c site=ams
        """
        .formatted(pageOfA, pageOfB);
  }

  private static void run(String name, String text) {
    Script script = new Script();
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          script.obey(line);
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "%s, line %d: %s%n%s".formatted(name, i + 1, line, e.getMessage()), e);
      }
    }
  }
}
