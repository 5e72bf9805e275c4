package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Probe;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MissingMembersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void withoutTheCatalogEveryBeatStillGivesTheIntervalOverThoseThatReported() {
    scene.source("a2").kill();
    scene.world.listAbsentCoordinator();
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(2 * BEAT_US);

    assertThat(answersTo("all", scene.run(10 * BEAT_US)))
        .hasSize(10 * scene.world.coordinators().size())
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED)
        .allMatch(answer -> answer.reported() != null && answer.reported().lo() > 600)
        .allMatch(answer -> answer.missingSources().equals(List.of("a2")));
  }

  /** Coordinators often share machines with the catalog's members, and are lost with them. */
  @Test
  void theLastCoordinatorGoesOnGivingItForItsOwnZones() {
    CoordinatorHost last = scene.ownerOf("a");
    scene.world.coordinators().stream().filter(host -> host != last).forEach(Host::kill);
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(2 * BEAT_US);

    assertThat(answersTo("a", scene.run(10 * BEAT_US)))
        .hasSize(10)
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED)
        .allMatch(answer -> answer.reported() != null && answer.missing() == 0);
  }

  /** A client may take an answer to expire 0.4 s early, so the next must not come later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersWithoutTheCatalogComeBeforeAFarClientWithdrawsTheLast(boolean losesItsPeers) {
    CoordinatorHost last = scene.ownerOf("a");
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    List<CoordinatorHost> all = scene.world.coordinators();
    if (losesItsPeers) {
      scene
          .world
          .network()
          .impair((from, to) -> all.contains(from) && all.contains(to), Conditions.CUT);
    }
    scene.run(3 * BEAT_US);

    List<Told> told =
        scene.run(10 * BEAT_US).stream()
            .filter(one -> one.by() == last && one.answer().query().equals("all"))
            .toList();

    assertThat(told).hasSize(10);
    for (int next = 1; next < told.size(); next++) {
      assertThat(told.get(next).atUs())
          .isLessThan(told.get(next - 1).answer().expiresUs() - 400_000);
    }
  }

  /** The relays reach all three, but hold links only to the two that are cut off. */
  @Test
  void anOwnerAndSuccessorThatAreCutOffKeepNoZoneFromTheThird() {
    String successor =
        scene
            .catalog()
            .placement()
            .of(requireNonNull(scene.catalog().rosters().zoneNamed("a")))
            .successor();
    CoordinatorHost owner = scene.ownerOf("a");
    List<CoordinatorHost> all = scene.world.coordinators();
    List<CoordinatorHost> cut =
        all.stream().filter(host -> host == owner || host.config().id().equals(successor)).toList();
    scene.run(30 * BEAT_US);
    scene.world.log().impair((host, way) -> cut.contains(host), Conditions.CUT);
    scene
        .world
        .network()
        .impair((from, to) -> all.contains(from) && all.contains(to), Conditions.CUT);
    scene.run(4 * BEAT_US);

    List<Told> told = scene.run(5 * BEAT_US);

    assertThat(cut).hasSize(2);
    assertThat(told)
        .allMatch(one -> (one.answer().status() == Status.BOUNDED) != cut.contains(one.by()));
    assertThat(answersTo("all", told)).hasSize(5 * all.size());
  }

  /** Each side can make one relay active, and the agents reach both. */
  @ParameterizedTest
  @CsvSource({"0, a", "1, a", "0, abcd", "1, abcd"})
  void anOwnerThatIsCutOffWithSomeRelaysKeepsNoSourceFromTheOthers(int relay, String sites) {
    List<Host> cut = new ArrayList<>(List.of(scene.ownerOf("a")));
    sites
        .chars()
        .forEach(site -> cut.add(scene.world.relaysOf(Character.toString(site)).get(relay)));
    scene.world.log().impair((host, way) -> cut.contains(host), Conditions.CUT);
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                cut.contains(from) != cut.contains(to)
                    && !(from instanceof SourceHost)
                    && !(to instanceof SourceHost),
            Conditions.CUT);
    scene.run(6 * BEAT_US);

    assertThat(scene.run(20 * BEAT_US))
        .filteredOn(told -> !cut.contains(told.by()))
        .hasSize(20 * 2 * 5)
        .allMatch(told -> told.answer().status() == Status.BOUNDED);
  }

  /** As after a restart, it opens a beat while it is still reading the log. */
  @Test
  void aCoordinatorGivesNoIntervalByARosterThatItKnowsToBeOutOfDate() {
    scene.put("new", "sum(load{run=\"r1\"}) within 10");
    scene.run(BEAT_US);
    CoordinatorHost behind = scene.ownerOf("b");
    scene.world.log().impair((host, way) -> host == behind && way == Way.WRITING, Conditions.CUT);
    Runnable catchUp = scene.world.log().impair((host, way) -> host == behind, Conditions.CUT);
    scene.run(5 * BEAT_US);
    scene.startRun("a3", "a", 1);
    scene.run(4 * BEAT_US);
    scene.runPastBeat(10_000);
    catchUp.run();

    assertThat(answersTo("new", scene.run(3 * BEAT_US)))
        .hasSizeGreaterThanOrEqualTo(8)
        .allMatch(answer -> answer.status() == Status.UNAVAILABLE || answer.members() == 1);
    assertThat(behind.coordinatorApi().catalog().rosters().latest().sources()).isEqualTo(9);
  }

  /** The dead server may hold 1,000, which is half of what the bound allows. */
  @Test
  void theAllocatorLeavesRoomForADeadServerSoThatNothingNeedBeProbed() {
    deleteQueries();
    scene.put("roomy", "sum(load) within 1000");
    scene.run(6 * BEAT_US);
    scene.source("a2").kill();
    scene.run(6 * BEAT_US);
    List<Probe> probes = recordProbes();

    assertThat(answersTo("roomy", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1 && answer.result().withinBound());
    assertThat(probes).isEmpty();
  }

  @Test
  void aToleratedQueryWaitsForASlowCatalogAsABoundedOneDoes() {
    scene.put("tolerant", "sum(load) within 1% tolerate 1 missing");
    scene.source("a2").kill();
    scene.run(4 * BEAT_US);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertThat(answersTo("tolerant", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.result().actOn() == Basis.REPORTED);
  }

  @Test
  void aQueryWithAZoneThatStaysDarkWaitsForASlowCatalog() {
    scene.put("tolerant", "sum(load) within 1% tolerate 2 missing");
    scene.world.relaysOf("a").forEach(Host::kill);
    scene.run(4 * BEAT_US);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertThat(answersTo("tolerant", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.result().actOn() == Basis.REPORTED);
  }

  /** One coordinator hears of the query late, so its first partial has no summary for it. */
  @Test
  void aNewQueryWithADeadMemberWaitsForEveryZonesSummary() {
    // The first coordinator takes the write, which must be committed before the beat.
    CoordinatorHost late =
        scene.world.coordinators().stream()
            .skip(1)
            .filter(host -> host != scene.ownerOf("a"))
            .findFirst()
            .orElseThrow();
    scene.source("a2").kill();
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US - 50_000);
    scene.world.log().impair((host, way) -> host == late, Conditions.delayed(700_000, 0));
    scene.put("new", "min(load) within 100");

    assertThat(scene.run(BEAT_US))
        .filteredOn(told -> told.by() != late && told.answer().query().equals("new"))
        .isNotEmpty()
        .allMatch(told -> told.answer().missing() == 1);
  }

  /** One coordinator hears of the query only after the beat's deadline. */
  @Test
  void aQueryThatACoordinatorLearnsOfLateBlamesNobody() {
    CoordinatorHost late = scene.world.coordinators().get(1);
    scene.runPastBeat(BEAT_US - 50_000);

    Runnable lift =
        scene.world.log().impair((host, way) -> host == late, Conditions.delayed(1_300_000, 0));
    scene.put("new", "min(load) within 100");
    scene.run(40_000);
    lift.run();

    assertThat(answersTo("new", scene.run(BEAT_US)))
        .anyMatch(answer -> answer.status() == Status.BOUNDED)
        .allMatch(answer -> answer.missing() == 0);
  }

  @Test
  void aNoisyQuantileIsNotProbedAtEveryBeatForTheRankThatADeadServerMoves() {
    List<SourceHost> noisy = startTradingPlaces();
    scene.put("median", "quantile(0.5, load{run=\"r1\"}) within 20");
    scene.run(10 * BEAT_US);
    noisy.get(0).kill();
    scene.run(8 * BEAT_US);

    List<Probe> probes = recordProbes();

    assertThat(answersTo("median", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1 && answer.result().withinBound());
    assertThat(probes).isEmpty();
  }

  /** Servers whose values are 30 apart. At each beat all but the first swap them at random. */
  private List<SourceHost> startTradingPlaces() {
    deleteQueries();
    List<Integer> places = new ArrayList<>(IntStream.range(1, 30).boxed().toList());
    List<SourceHost> hosts =
        IntStream.range(0, 30)
            .mapToObj(i -> scene.startRun("q" + i, i % 2 == 0 ? "a" : "b", 1, 30.0 * i))
            .toList();
    Random random = new Random(1);
    Runnable trade =
        () -> {
          Collections.shuffle(places, random);
          IntStream.range(1, 30).forEach(i -> scene.set("q" + i, 30.0 * places.get(i - 1)));
        };
    scene.world.timeline().every(BEAT_US, trade);
    scene.run(4 * BEAT_US);
    return hosts;
  }

  /** With one of ten dead, the median may be the fourth or the fifth of the other nine. */
  @Test
  void aQuantileIsNotProbedAtEveryBeatForTheRankThatADeadServerMoves() {
    deleteQueries();
    List<SourceHost> steady =
        IntStream.range(0, 10)
            .mapToObj(i -> scene.startRun("q" + i, "a", 1, 100.0 + 50 * i))
            .toList();
    scene.run(4 * BEAT_US);
    scene.put("median", "quantile(0.5, load{run=\"r1\"}) within 30");
    scene.run(6 * BEAT_US);
    steady.get(9).kill();
    scene.run(8 * BEAT_US);
    List<Probe> probes = recordProbes();

    assertThat(answersTo("median", scene.run(3 * BEAT_US))).isNotEmpty();
    assertThat(probes).hasSizeLessThan(3);
  }

  private void deleteQueries() {
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
  }

  private List<Probe> recordProbes() {
    List<Probe> probes = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof Probe probe) {
                  probes.add(probe);
                }
              }
            });
    return probes;
  }

  private static List<Answer> answersTo(String query, List<Told> told) {
    return told.stream().map(Told::answer).filter(answer -> answer.query().equals(query)).toList();
  }
}
