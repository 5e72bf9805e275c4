package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.OutlierRegistry.Breach;
import io.leeway.link.evidence.Digest;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutlierTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aSilentOutlierIsRememberedThroughAFailoverAndAChangeOfItsZone() {
    scene.runPastBeat(-100_000);
    scene.set("a2", 60_000);
    scene.run(400_000);
    scene.source("a2").kill();
    scene.ownerOf("a").kill();
    scene.source("a1").kill();
    scene.submit(new Command.Retire(List.of("a1")));

    assertThat(
            scene.run(8 * BEAT_US).stream()
                .map(Told::answer)
                .filter(answer -> answer.query().equals("all"))
                .map(Answer::range)
                .filter(Objects::nonNull))
        .isNotEmpty()
        .allMatch(range -> range.hi() == Double.POSITIVE_INFINITY && range.lo() >= 0);
  }

  @Test
  void anOutlierOfTheInventoryIsRememberedFromItsRetirementUntilItIsHeardInside() {
    SourceHost source = scene.startRun("a3", "a", 1, 60_000);
    expect("a3", "a");
    scene.run(4 * BEAT_US);
    source.kill();
    scene.submit(new Command.Retire(List.of("a3")));
    assertThat(upperEnds("all", 4)).containsOnly(Double.POSITIVE_INFINITY);

    source.start();
    assertThat(upperEnds("all", 4)).allMatch(hi -> hi > 60_000);

    scene.set("a3", 100);
    scene.run(2 * BEAT_US);
    source.kill();
    scene.submit(new Command.Retire(List.of("a3")));
    assertThat(upperEnds("all", 4)).allMatch(Double::isFinite);
  }

  @Test
  void aNarrowedRangeIsAssumedOnlyOfThoseOfTheInventoryThatWereNeverHeard() {
    SourceHost source = scene.startRun("a3", "a", 1, 900);
    expect("a3", "a");
    expect("b9", "b");
    scene.run(4 * BEAT_US);
    source.kill();
    scene.submit(new Command.Retire(List.of("a3")));
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(3 * BEAT_US);

    assertThat(upperEnds("a", 2)).containsOnly(Double.POSITIVE_INFINITY);
    assertThat(upperEnds("b", 2)).allMatch(Double::isFinite);
  }

  @Test
  void aRetiredServerKeepsItsOwnLimitWhenTheInventoryChanges() {
    SourceHost source = scene.startWithLimit("a3", "a", 5_000, 4_000);
    expect("a3", "a");
    scene.run(4 * BEAT_US);
    source.kill();
    scene.submit(new Command.Retire(List.of("a3")));

    expect("a3", "b");
    scene.run(2 * BEAT_US);

    assertThat(upperEnds("b", 2)).containsOnly(5_000.0);
  }

  @Test
  void noRankOfAGaugeRestsOnTheRangeThoughAMissingServerMayHaveSeries() {
    SourceHost withSeries = scene.startWithSeries("a3", "a", 100);
    scene.startRun("a4", "a", 1, 5_000);
    scene.put("top", "topk(1, load) within 1");
    scene.run(6 * BEAT_US);
    withSeries.kill();
    scene.run(2 * BEAT_US);

    assertThat(ScenarioCluster.answersTo("top", scene.run(2 * BEAT_US)))
        .extracting(answer -> answer.result().ranking().get(0).worstRank())
        .containsOnly(Integer.MAX_VALUE);
  }

  @Test
  void aRangeThatIsNarrowedDuringMaintenanceIsNotAssumedOfSeriesUntilTheyAreHeard() {
    SourceHost source = scene.startWithSeries("a3", "a", 900);
    scene.put("peak", "max(load{site=\"a\"}) within 1");
    scene.run(6 * BEAT_US);
    scene.submit(new FleetChange.StartMaintenance("w", List.of("a3"), null, 60 * SECOND_US, ""));
    scene.run(2 * BEAT_US);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(4 * BEAT_US);

    source.kill();
    scene.submit(new FleetChange.EndMaintenance("w", ""));
    scene.run(2 * BEAT_US);

    assertThat(upperEnds("peak", 2)).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void aFreshReadOfAnotherQueryIsNoCheckOfANarrowedRange() {
    scene.put("peak", "max(max_over_time(load{site=\"a\"}[25s])) within 1");
    scene.run(18 * BEAT_US);
    scene.startRun("a3", "a", 1, 400);
    scene.run(3 * BEAT_US);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(3 * BEAT_US);
    assertThat(upperEnds("peak", 1)).containsOnly(Double.POSITIVE_INFINITY);

    scene.runPastBeat(BEAT_US / 2);
    scene.ownerOf("a").coordinatorApi().refresh("all").orElseThrow();
    scene.run(BEAT_US);

    assertThat(upperEnds("peak", 2)).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void aValueOutsideThatOnlyATwinReportsOpensTheRange() {
    scene.startRun("a3", "a", 1, 100);
    scene.run(4 * BEAT_US);
    scene.startRun("a3", "a", 1, 100);
    scene.run(4 * BEAT_US);

    scene.set("a3", 60_000);
    scene.run(2 * BEAT_US);

    assertThat(upperEnds("all", 2)).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void aSpikeThatOnlyATwinSendsBetweenBeatsOpensTheRange() {
    SourceHost first = scene.startRun("a3", "a", 1, 100);
    scene.run(8 * BEAT_US);
    SourceHost twin = scene.startRun("a3", "a", 1, 100);
    scene.run(4 * BEAT_US);
    scene.runPastBeat(SECOND_US);

    scene.set("a3", 60_000);
    scene.run(100_000);
    first.kill();
    twin.kill();

    assertThat(upperEnds("a", 3)).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void aListedRunIsNotAssumedToBeInsideARangeThatIsNarrowedWhileItsZoneIsSilent() {
    scene.startRun("shared", "b", 1, 100);
    scene.run(4 * BEAT_US);
    scene.startRun("shared", "a", 1, 900);
    scene.run(4 * BEAT_US);
    scene.world.relays().stream().filter(relay -> relay.zone().equals("a")).forEach(Host::kill);
    scene.put("both", "max(load{instance=\"shared\"}) within 1%");
    scene.run(2 * BEAT_US);
    scene.set("shared", 100);

    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(3 * BEAT_US);

    assertThat(upperEnds("both", 2)).allMatch(hi -> hi >= 900);
  }

  private void expect(String id, String site) {
    Member member = Member.unheard(id, new TreeMap<>(Map.of("site", site)));
    scene.submit(new FleetChange.Expect(List.of(member)));
  }

  /** The new limit counts from the next beat, and until then a query is answered by the old. */
  @ParameterizedTest
  @CsvSource({"500, 900", "900, 500"})
  void aValueBeyondEitherLimitIsRememberedWhileTheLimitChanges(double before, double after) {
    Timetable timetable = new Timetable(20 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(timetable, 0)));
    scene.startWithLimit("a3", "a", before, 800);
    scene.put("often", "sum(load) within 10% every 300ms");
    scene.run(timetable.beatAfter(scene.nowUs() + 3 * timetable.beatUs()) - scene.nowUs());
    scene.run(SECOND_US);

    scene.source("a3").kill();
    scene.startWithLimit("a3", "a", after, 800);
    scene.run(5 * SECOND_US);
    scene.source("a3").kill();

    assertThat(
            scene.run(timetable.beatUs()).stream()
                .map(Told::answer)
                .filter(answer -> answer.query().equals("often") && answer.missing() > 0)
                .filter(answer -> answer.timestampUs() < timetable.beatAtOrBefore(scene.nowUs()))
                .map(Answer::range))
        .isNotEmpty()
        .allMatch(range -> range.hi() == Double.POSITIVE_INFINITY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSilentOutlierIsRememberedThroughARestartOfEverythingOrANewUnit(boolean restarts) {
    SourceHost source = scene.startRun("a3", "a", 1, 60_000);
    scene.run(4 * BEAT_US);
    source.kill();
    scene.run(2 * BEAT_US);

    if (restarts) {
      restartEverything();
    } else {
      scene.submit(new Command.DeclareMetric(new Metric("load", "requests", 0, 1_000, 0.1)));
    }
    assertThat(upperEnds("all", 8)).containsOnly(Double.POSITIVE_INFINITY);
    assertThat(scene.ownerOf("a").coordinatorApi().overview().outOfRange())
        .containsExactly(new Breach("load", List.of("a3")));

    scene.set("a3", 100);
    source.start();
    scene.run(2 * BEAT_US);
    source.kill();
    restartEverything();
    assertThat(upperEnds("all", 8)).allMatch(Double::isFinite);
  }

  /** The gauge is back inside its range, and the expression still gives what it was, or will. */
  @ParameterizedTest
  @CsvSource({
    "max(max_over_time(load[30s])), 1000, 5000, 1200",
    "max(max_over_time(load[30s])), 200, 900, 1200",
    "max(load offset 30s), 1000, 5000, 3600"
  })
  void aSpikeIsRememberedByAnExpressionThatLooksBack(
      String expression, double limit, double spike, long forMs) {
    SourceHost source = scene.startWithLimit("a3", "a", limit, 100);
    scene.put("past", expression + " within 1%");
    scene.run(22 * BEAT_US);
    scene.runPastBeat(300_000);
    scene.set("a3", spike);
    scene.run(forMs * 1_000);
    scene.set("a3", 100);
    scene.run(3 * BEAT_US);
    source.kill();
    scene.run(BEAT_US);

    assertThat(upperEnds("past", 3)).containsOnly(Double.POSITIVE_INFINITY);
    assertThat(upperEnds("all", 1)).allMatch(Double::isFinite);
  }

  @Test
  void anInfiniteSeriesIsOutsideItsRange() {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.declare(new Metric("x", "", 0, 100, 1));
    SourceHost infinite = fleet.addServer("infinite", "a");
    SourceHost atItsMaximum = fleet.addServer("full", "a");
    fleet.show(infinite, "x", "disk", Map.of("sda", Double.POSITIVE_INFINITY));
    fleet.show(atItsMaximum, "x", "disk", Map.of("sda", 100.0));
    fleet.show(fleet.addServer("calm", "a"), "x", "disk", Map.of("sda", 50.0));
    fleet.put("worst", "max(x / 3) within 1%");
    fleet.runBeats(4);
    assertThat(fleet.world.coordinators().get(0).coordinatorApi().overview().outOfRange())
        .containsExactly(new Breach("x", List.of("infinite")));

    infinite.kill();
    assertThat(fleet.answers("worst", 3))
        .allMatch(answer -> requireNonNull(answer.range()).hi() == Double.POSITIVE_INFINITY);
  }

  /** Its relay compares it with the new limit, while the old one counts until the next beat. */
  @Test
  void aValueBeyondTheOldLimitIsAllowedForWhileTheLimitRises() {
    Timetable timetable = new Timetable(20 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(timetable, 0)));
    scene.startWithLimit("a3", "a", 200, 100);
    scene.put("site", "sum(load{site=\"a\"}) within 10% every 1s");
    scene.run(timetable.beatAfter(scene.nowUs() + 3 * timetable.beatUs()) - scene.nowUs());
    scene.run(SECOND_US);
    scene.source("a3").kill();
    scene.startWithLimit("a3", "a", 900, 800);
    scene.run(5 * SECOND_US);
    scene.source("a3").kill();

    assertThat(answersTo("site", scene.run(8 * SECOND_US)))
        .anyMatch(answer -> answer.missing() == 1)
        .allMatch(answer -> requireNonNull(answer.range()).hi() >= 1_000);
  }

  @Test
  void aSpikeThatWasHeardOnlyBetweenBeatsIsRemembered() {
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(8 * BEAT_US);
    scene.runPastBeat(SECOND_US);
    scene.set("a3", 60_000);
    scene.run(100_000);
    source.kill();
    assertThat(upperEnds("a", 3)).containsOnly(Double.POSITIVE_INFINITY);

    scene.set("a3", 100);
    source.start();
    scene.run(2 * BEAT_US);
    source.kill();
    assertThat(upperEnds("a", 3)).allMatch(Double::isFinite);
  }

  @Test
  void aSilentServerIsNotAssumedToBeInsideARangeThatIsNarrowedBelowItsValue() {
    SourceHost source = scene.startRun("a3", "a", 1, 900);
    scene.run(4 * BEAT_US);
    source.kill();
    scene.source("b1").kill();
    scene.run(2 * BEAT_US);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(SECOND_US);

    assertThat(upperEnds("a", 4)).allMatch(hi -> hi >= 900);
    assertThat(upperEnds("b", 1)).containsOnly(500.0);
  }

  @Test
  void norIsOneWhoseValueNoRelayRemembers() {
    SourceHost source = scene.startRun("a3", "a", 1, 900);
    scene.run(4 * BEAT_US);
    source.kill();
    restartEverything();
    scene.run(8 * BEAT_US);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(4 * BEAT_US);
    scene.source("b1").kill();
    scene.run(2 * BEAT_US);

    assertThat(upperEnds("a", 4)).allMatch(hi -> hi >= 900);
    assertThat(upperEnds("b", 1)).containsOnly(500.0);
  }

  @Test
  void aSpikeBetweenBeatsIsRememberedThroughAChangeOfTheZonesOwner() {
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(8 * BEAT_US);
    scene.runPastBeat(SECOND_US);
    scene.set("a3", 60_000);
    scene.run(100_000);
    source.kill();
    scene.ownerOf("a").kill();
    scene.run(3 * BEAT_US);

    assertThat(upperEnds("a", 3)).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void aValueInAReportThatCameTooLateToCountIsRemembered() {
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.put("site", "sum(load{site=\"a\"}) within 1%");
    scene.submit(new Command.DeleteQuery("a"));
    scene.run(8 * BEAT_US);
    scene.runPastBeat(BEAT_US - 1_000);
    scene.world.network().impair((from, to) -> from == source, Conditions.delayed(700_000, 0));
    scene.set("a3", 60_000);
    scene.run(200_000);
    source.kill();
    scene.run(2 * BEAT_US);

    assertThat(upperEnds("site", 3)).containsOnly(Double.POSITIVE_INFINITY);
  }

  /** The owner drops a digest that comes too late, so no one digest is enough (bug 5354). */
  @Test
  void everyDigestRepeatsAReportedValueUntilItsServerIsHeardAgain() {
    SourceHost source = scene.startRun("a3", "a", 1);
    // Its moves are lost, so only its report tells of the rise.
    scene.world.network().corrupt(source, sent -> sent instanceof Move ? List.of() : List.of(sent));
    scene.run(8 * BEAT_US);
    scene.runPastBeat(BEAT_US - 1_000);
    scene.set("a3", 60_000);
    scene.run(300_000);
    source.kill();
    scene.run(BEAT_US);
    List<Digest> later = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof Digest digest && scene.world.relaysOf("a").contains(from)) {
                  later.add(digest);
                }
              }
            });

    scene.run(3 * BEAT_US);

    assertThat(later)
        .isNotEmpty()
        .allMatch(digest -> digest.ranges().stream().anyMatch(it -> !it.inMoves().isEmpty()));
  }

  /** Bug 5355. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueThatOnlyAReplacedRelayHeardIsRemembered(boolean isOfSeries) {
    SourceHost source =
        isOfSeries ? scene.startWithSeries("a3", "a", 100) : scene.startRun("a3", "a", 1);
    scene.put("top", "max(load{site=\"a\"}) within 1");
    scene.run(8 * BEAT_US);
    scene.runPastBeat(BEAT_US - 1_200_000);
    Host active =
        scene.world.relaysOf("a").stream()
            .filter(host -> host.relay().state().active())
            .findAny()
            .orElseThrow();
    Runnable mend =
        scene
            .world
            .network()
            .impair(
                (from, to) ->
                    (from == active && to instanceof CoordinatorHost)
                        || (to == active && from instanceof CoordinatorHost),
                Conditions.CUT);
    if (isOfSeries) {
      scene.setSeries("a3", 60_000);
    } else {
      scene.set("a3", 60_000);
    }
    scene.run(1_500_000);
    source.kill();
    scene.run(8 * BEAT_US);
    mend.run();
    scene.run(8 * BEAT_US);
    assertThat(upperEnds("top", 3)).containsOnly(Double.POSITIVE_INFINITY);

    restartEverything();
    assertThat(upperEnds("top", 8)).containsOnly(Double.POSITIVE_INFINITY);
  }

  private void restartEverything() {
    List<Host> hosts = new ArrayList<>(scene.world.coordinators());
    hosts.addAll(scene.world.relays());
    hosts.forEach(Host::kill);
    hosts.forEach(Host::start);
  }

  /** Of the answers of the next beats that have a true value's interval. */
  private List<Double> upperEnds(String query, int beats) {
    List<Double> ends =
        answersTo(query, scene.run(beats * BEAT_US)).stream()
            .filter(answer -> answer.range() != null && !answer.range().equals(Range.ALL))
            .map(ScenarioCluster::highestOfKnownServers)
            .toList();
    assertThat(ends).isNotEmpty();
    return ends;
  }
}
