package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A page starts when its trouble has lasted, and for no other reason. */
class PagesStartOnEvidenceTest {
  private final ExporterFleet fleet = new ExporterFleet(1);
  private final SourceHost server = fleet.addServer("server", "ams");

  PagesStartOnEvidenceTest() {
    fleet.show(fleet.addServer("other", "ams"), "temp", "part", Map.of("cpu", 50.0));
    show(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leeway_source_up == 0", "up == 0 for 0s or silent"})
  void aServerWhoseReportsCannotBeDatedIsNotPagedAsDead(String condition) {
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.put("q", condition + " tolerate 1 missing");
    fleet.runBeats(4);
    fleet.world.network().impair((from, to) -> to == server, Conditions.CUT);
    server.clock().slew(20_000);

    for (int beat = 0; beat < 4; beat++) {
      fleet.runBeats(1);
      assertThat(fleet.activePages("q")).isEmpty();
    }
    assertThat(fleet.latest("q").result().missingSources()).containsExactly("server");
  }

  @Test
  void aNewRankingWaitsForAServerThatIsToldOfItLate() {
    assertNoPageBeforeTheServerIsTold("topk(1, temp) < 60", 1);
  }

  @Test
  void aNewSumWaitsForAServerThatIsToldOfItLate() {
    assertNoPageBeforeTheServerIsTold("sum(temp) < 100", 1);
  }

  @Test
  void aNewSumWaitsForAServerThatIsToldOfItManyBeatsLate() {
    assertNoPageBeforeTheServerIsTold("sum(temp) < 100", 6);
  }

  @Test
  void aNewSumFiresWithoutAServerThatIsNeverToldOfIt() {
    show(95);
    fleet.runBeats(4);
    fleet.world.network().impair((from, to) -> to == server, Conditions.CUT);
    fleet.put("q", "sum(temp) < 100 tolerate 1 missing");
    fleet.runBeats(20);

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  private void assertNoPageBeforeTheServerIsTold(String condition, int beats) {
    show(95);
    fleet.runBeats(4);
    Runnable mend = fleet.world.network().impair((from, to) -> to == server, Conditions.CUT);
    fleet.submit(new Command.PutQuery("q", Query.parse(condition + " tolerate 1 missing")));
    fleet.runBeats(beats);
    assertThat(fleet.latest("q").missingSources()).containsExactly("server");
    mend.run();

    for (int beat = 0; beat < 4; beat++) {
      assertThat(fleet.activePages("q")).isEmpty();
      fleet.runBeats(1);
    }
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void anExcusedServerIsNotTakenToLiveByAnAlertsSecondAggregate() {
    fleet.put(
        "q", "max(temp{instance='other'}) > 90 or min(leeway_source_up) < 1 tolerate 1 missing");
    fleet.runBeats(4);
    fleet.world.network().impair((from, to) -> to == server, Conditions.CUT);
    server.clock().slew(20_000);

    assertThat(fleet.answers("q", 4))
        .filteredOn(answer -> answer.missing() > 0)
        .extracting(answer -> answer.result().alert())
        .containsOnly(AlertState.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"-100, 10", "0, 10", "50, 10", "100, 10", "300, 10", "600, 10", "100, 0", "300, 5"})
  void nobodyIsPagedAsDeadWhenARelayReturnsFromACut(long afterBeatMs, int moreServers) {
    IntStream.range(0, moreServers).forEach(n -> fleet.addServer("h" + n, "ams"));
    fleet.put("q", "leeway_source_up == 0 tolerate 1 missing");
    fleet.runBeats(4);
    for (int beats = 1; beats < 6; beats++) {
      Runnable mend = cutOff(fleet.world.relaysOf("ams").get(0));
      fleet.runBeats(beats - 1);
      long nowUs = fleet.world.timeline().nowUs();
      fleet.world.timeline().runUntil(Timetable.DEFAULT.beatAfter(nowUs) + afterBeatMs * 1_000);
      mend.run();
      for (int beat = 0; beat < 5; beat++) {
        fleet.runBeats(1);
        assertThat(fleet.activePages("q")).as("after a cut of %d beats", beats).isEmpty();
      }
    }
  }

  /** Its agents report by the time that it told them while it was unsure (bug 2501). */
  @ParameterizedTest
  @CsvSource({"400, 7000", "600, 6000", "600, 7000", "600, 8000", "600, 12000", "800, 9000"})
  void nobodyIsPagedAsDeadWhenARelayStartsOnASlowLink(long delayMs, long slowForMs) {
    fleet.put("q", "leeway_source_up == 0 tolerate 1 missing");
    fleet.runBeats(4);
    restartRelayOnASlowLink(delayMs, slowForMs);

    for (int step = 0; step < 300; step++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 50_000);
      assertThat(fleet.activePages("q")).isEmpty();
    }
    assertThat(fleet.latest("q").result().missingSources()).isEmpty();
  }

  @Test
  void aServerThatDiesUnsureOfTheTimeIsPaged() {
    fleet.put("q", "leeway_source_up == 0 tolerate 1 missing");
    fleet.runBeats(4);
    restartRelayOnASlowLink(600, 8_000);
    server.kill();
    fleet.runBeats(3);

    assertThat(fleet.activePages("q"))
        .extracting(page -> page.group().get("instance"))
        .containsExactly("server");
  }

  /** The first beat of a silence comes before its targets are known (bug 2660). */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "300, false", "300, true", "700, false", "700, true"})
  void aDeadTargetIsClearOnlyWhileItsWaitRuns(long delayMs, boolean isAnotherDead) {
    SourceHost another = fleet.addServer("another", "ams");
    for (SourceHost host : List.of(server, another, fleet.addServer("well", "ams"))) {
      fleet.show(host, "up", "job", Map.of("node", 1.0));
    }
    fleet.put("q", "up == 0 for 4s or silent tolerate 2 missing");
    fleet.runBeats(4);
    if (isAnotherDead) {
      another.kill();
    }
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    fleet
        .world
        .network()
        .impair(
            (from, to) -> from == relay && !(to instanceof SourceHost),
            Conditions.delayed(delayMs * 1_000, 0));
    fleet.runBeats(8);
    server.kill();

    List<Answer> silent =
        fleet.answers("q", 9).stream()
            .filter(answer -> answer.result().missingSources().contains("server"))
            .toList();
    long dueUs = silent.get(0).timestampUs() + 4_000_000;
    assertThat(statesOfServer(silent.stream().filter(answer -> answer.timestampUs() < dueUs)))
        .containsOnly(AlertState.CLEAR);
    assertThat(statesOfServer(silent.stream().filter(answer -> answer.timestampUs() >= dueUs)))
        .doesNotContain(AlertState.CLEAR)
        .endsWith(AlertState.FIRING);
  }

  private static List<AlertState> statesOfServer(Stream<Answer> answers) {
    return answers
        .flatMap(answer -> answer.groups().stream())
        .filter(group -> group.labels().containsValue("server"))
        .map(group -> group.result().alert())
        .toList();
  }

  private void restartRelayOnASlowLink(long delayMs, long slowForMs) {
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    relay.kill();
    Runnable mend =
        fleet
            .world
            .network()
            .impair(
                (from, to) -> to == relay && !(from instanceof SourceHost),
                Conditions.delayed(delayMs * 1_000, 0));
    relay.start();
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + slowForMs * 1_000);
    mend.run();
  }

  /** Relays that hear nobody take turns, and each awaits the dead anew for a beat (bug 2192). */
  @ParameterizedTest
  @ValueSource(strings = {"0s", "1s", "20s"})
  void theLastServerOfAZoneWithAStandbyIsPagedWithItsTargets(String wait) {
    fleet.world.addRelay("fra", OptionalLong.empty()).start();
    RelayHost standby = fleet.world.addRelay("fra", OptionalLong.empty());
    standby.start();
    SourceHost last = fleet.addServer("last", "fra", config -> config.relay(standby.address()));
    fleet.show(last, "up", "job", Map.of("node", 1.0));
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.put("q", "up == 0 for " + wait + " or silent tolerate 1 missing");
    fleet.runBeats(8);
    last.kill();
    fleet.runBeats(40);

    assertThat(fleet.activePages("q"))
        .extracting(Page::group)
        .containsExactly(new TreeMap<>(Map.of("instance", "last", "job", "node")));
  }

  /** An alert that stays unknown is paged as that (bug 1771). */
  @Test
  void anAlertWhoseExporterKeepsFailingIsNeverClearWhileItHoldsWheneverItIsRead() {
    fleet.put("q", "temp > 80 for 20s tolerate 1 missing");
    crashLoop(3);

    assertThat(crashLoop(10)).doesNotContain(AlertState.CLEAR);
  }

  @Test
  void anAlertFiresThoughItsServerIsCutOffForOneBeatInFive() {
    assertThat(pagesAfterFrequentGaps("temp")).hasSize(1);
  }

  @Test
  void anAggregateFiresThoughItsServerIsCutOffForOneBeatInFive() {
    assertThat(pagesAfterFrequentGaps("max(temp{instance='server'})")).hasSize(1);
  }

  @Test
  void anAlertDoesNotFireAcrossADipThatOnlyItsAgentSaw() {
    assertThat(pagesAfterAnUnseenDip("temp")).isEmpty();
  }

  @Test
  void anAggregateDoesNotFireAcrossADipThatOnlyItsAgentSaw() {
    assertThat(pagesAfterAnUnseenDip("max(temp{instance='server'})")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 160})
  void aLongSilenceCostsAnAggregateOneWaitUnlessItHasFired(int beatsBefore) {
    fleet.put("q", "max(temp{instance='server'}) > 80 for 270s tolerate 1 missing");
    show(95);
    fleet.runBeats(beatsBefore);
    boolean hasFired = !fleet.activePages("q").isEmpty();
    Runnable mend = cutOff(server);
    fleet.runBeats(132);
    mend.run();
    fleet.runBeats(hasFired ? 12 : 155);

    assertThat(hasFired).isEqualTo(beatsBefore > 150);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.FIRING);
  }

  @Test
  void anAggregateDoesNotFireAcrossADipBeforeALongFailureOfItsExporter() {
    fleet.put("q", "max(temp{instance='server'}) > 80 for 270s tolerate 1 missing");
    show(95);
    fleet.runBeats(145);
    Runnable mend = cutOff(server);
    show(50);
    fleet.runBeats(2);
    fleet.stopShowing(server);
    fleet.runBeats(3);
    mend.run();
    fleet.runBeats(127);
    show(95);
    fleet.runBeats(12);

    assertThat(fleet.activePages("q")).isEmpty();
  }

  @Test
  void anAggregateDoesNotFireAcrossADipEarlyInALongSilence() {
    fleet.put("q", "max(temp{instance='server'}) > 80 for 270s tolerate 1 missing");
    show(95);
    fleet.runBeats(145);
    Runnable mend = cutOff(server);
    show(50);
    fleet.runBeats(2);
    show(95);
    fleet.runBeats(130);
    mend.run();
    fleet.runBeats(12);

    assertThat(fleet.activePages("q")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leeway_source_up == 0", "up == 0 for 0s or silent"})
  void aRuleOnDeadServersIsNotClearWhileAnExpectedOneNeverStarts(String condition) {
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.show(fleet.addServer("well", "ams"), "up", "job", Map.of("node", 1.0));
    fleet.put("q", condition + " tolerate 1 missing");
    fleet.submit(
        new FleetChange.Expect(List.of(new Member("never", new TreeMap<>(Map.of("site", "ams"))))));
    fleet.runBeats(20);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);

    fleet.runBeats(60);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.UNKNOWN);

    Runnable mend = cutOff(server);
    fleet.runBeats(6);
    assertThat(fleet.activePages("q")).hasSize(1);
    mend.run();
    fleet.runBeats(8);
    assertThat(fleet.activePages("q")).isEmpty();
  }

  @Test
  void anExporterIsNotPagedAsDownAcrossARecoveryThatOnlyItsAgentSaw() {
    fleet.put("q", "up == 0 for 30s or silent tolerate 1 missing");
    changeUnseen("up", Map.of("node", 0.0), Map.of("node", 1.0));
    assertThat(fleet.activePages("q")).isEmpty();

    fleet.runBeats(9);
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void aSilenceCountsAsDownWhateverItsAgentSaw() {
    fleet.put("q", "up == 0 for 30s or silent tolerate 1 missing");
    fleet.show(server, "up", "job", Map.of("node", 0.0));
    fleet.runBeats(6);
    Runnable mend = cutOff(server);
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.runBeats(6);
    fleet.show(server, "up", "job", Map.of("node", 0.0));
    fleet.runBeats(1);
    mend.run();
    fleet.runBeats(2);
    mend = cutOff(fleet.world.relaysOf("ams").get(0));
    fleet.runBeats(1);
    mend.run();
    fleet.runBeats(11);

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void aRuleWithoutAComparisonDoesNotFireAcrossAnAbsenceThatOnlyItsAgentSaw() {
    fleet.put("q", "broken{job='node'} for 30s tolerate 1 missing allow no series");
    changeUnseen("broken", Map.of("node", 1.0), Map.of("other", 1.0));

    assertThat(fleet.activePages("q")).isEmpty();
  }

  @Test
  void anAlertWhoseExporterKeepsFailingPages() {
    fleet.put("q", "temp > 80 for 20s tolerate 1 missing");
    crashLoop(10);

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void anAggregateWhoseExporterKeepsFailingPagesOnceItHasHeldForItsWait() {
    fleet.put("q", "max(temp{instance='server'}) > 80 for 20s tolerate 1 missing");

    assertThat(crashLoop(4)).doesNotContain(AlertState.FIRING);
    assertThat(crashLoop(1)).contains(AlertState.FIRING);
  }

  @ParameterizedTest
  @CsvSource({"server, 1", "other, 0"})
  void aBeatThatFailsOnlyForWantOfTheCulpritsSampleBreaksNoWait(String unsampled, int pages) {
    SourceHost other = fleet.addServer("third", "ams");
    fleet.show(other, "temp", "part", Map.of("cpu", 50.0));
    fleet.put("q", "max(temp) > 80 for 30s");
    show(95);
    fleet.runBeats(10);
    show(50);
    fleet.stopShowing(unsampled.equals("server") ? server : other);
    fleet.runBeats(2);
    show(95);
    fleet.show(other, "temp", "part", Map.of("cpu", 50.0));
    fleet.runBeats(11);

    assertThat(fleet.activePages("q")).hasSize(pages);
  }

  @Test
  void theMinutesOfAnHourlyJobDoNotAddUpToAPage() {
    fleet.put("q", "temp > 80 for 20s tolerate 1 missing");
    for (int run = 0; run < 6; run++) {
      crashLoop(1);
      fleet.runBeats(9);
    }

    assertThat(fleet.activePages("q")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"temp", "max(temp{instance='server'})"})
  void theBeatsBeforeAnUnseenDipDoNotCountHoweverOftenTheWaitPausesAfterIt(String value) {
    assertThat(pagesAfterAnUnseenDip(value)).isEmpty();
    fleet.stopShowing(server);
    fleet.runBeats(12);

    assertThat(crashLoop(1)).doesNotContain(AlertState.FIRING);
    assertThat(crashLoop(2)).contains(AlertState.FIRING);
  }

  @Test
  void aServerIsNotPagedAsDeadAcrossAReturnThatOnlyItsRelaySaw() {
    fleet.put("q", "leeway_source_up == 0 for 30s tolerate 1 missing");
    Runnable mendServer = cutOff(server);
    fleet.runBeats(12);
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    Runnable mendZone =
        fleet
            .world
            .network()
            .impair((from, to) -> from == relay && !(to instanceof SourceHost), Conditions.CUT);
    mendServer.run();
    fleet.runBeats(2);
    server.kill();
    fleet.runBeats(2);
    mendZone.run();

    fleet.runBeats(14);
    assertThat(fleet.activePages("q")).isEmpty();
    fleet.runBeats(9);
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  private List<Page> pagesAfterFrequentGaps(String value) {
    fleet.put("q", value + " > 80 for 20s tolerate 1 missing");
    show(95);
    for (int turn = 0; turn < 10; turn++) {
      fleet.runBeats(4);
      Runnable mend = cutOff(server);
      fleet.runBeats(1);
      mend.run();
    }
    return fleet.activePages("q");
  }

  private List<Page> pagesAfterAnUnseenDip(String value) {
    fleet.put("q", value + " > 80 for 30s tolerate 1 missing");
    show(95);
    fleet.runBeats(10);
    Runnable mend = cutOff(server);
    show(50);
    fleet.runBeats(2);
    show(95);
    mend.run();
    fleet.runBeats(12);
    return fleet.activePages("q");
  }

  private void changeUnseen(String metric, Map<String, Double> usual, Map<String, Double> unseen) {
    fleet.show(server, metric, "job", usual);
    fleet.runBeats(12);
    List<Runnable> mends = fleet.world.relaysOf("ams").stream().map(this::cutOff).toList();
    fleet.show(server, metric, "job", unseen);
    fleet.runBeats(2);
    fleet.show(server, metric, "job", usual);
    fleet.runBeats(1);
    mends.forEach(Runnable::run);
    fleet.runBeats(12);
  }

  private Runnable cutOff(Host host) {
    return fleet.world.network().impair((from, to) -> from == host || to == host, Conditions.CUT);
  }

  private List<AlertState> crashLoop(int turns) {
    List<Answer> answers = new ArrayList<>();
    for (int turn = 0; turn < turns; turn++) {
      show(95);
      answers.addAll(fleet.answers("q", 3));
      fleet.stopShowing(server);
      answers.addAll(fleet.answers("q", 4));
    }
    return answers.stream().map(answer -> answer.result().alert()).toList();
  }

  private void show(double value) {
    fleet.show(server, "temp", "part", Map.of("cpu", value));
  }
}
