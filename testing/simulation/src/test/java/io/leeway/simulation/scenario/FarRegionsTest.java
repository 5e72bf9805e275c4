package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Assignment;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites a, b and c each share a region with a coordinator. Site d is far from all three. */
class FarRegionsTest {
  private static final Map<String, String> REGION_OF_COORDINATOR =
      Map.of("c1", "c", "c2", "a", "c3", "b");
  private static final Map<String, Integer> ROUND_TRIP_MS =
      Map.of("ab", 80, "bc", 150, "ac", 220, "ad", 340, "bd", 260, "cd", 200);
  private static final List<String> NEAREST =
      List.of("a: c2, c3", "b: c3, c2", "c: c1, c3", "d: c1, c3");

  private record Sent(Host from, Host to, Message message) {}

  private final ScenarioCluster scene = new ScenarioCluster(FarRegionsTest::layOut);
  private final List<Sent> sent = new ArrayList<>();

  @BeforeEach
  void settleAndListen() {
    scene.run(6 * BEAT_US);
    Wiretap tap =
        new Wiretap() {
          @Override
          public void onSent(Host from, Host to, Message message) {
            sent.add(new Sent(from, to, message));
          }
        };
    scene.world.network().tap(tap);
  }

  @Test
  void eachSiteHasTheNearestOwnerAndTheNextNearestSuccessor() {
    assertThat(placement()).isEqualTo(NEAREST);
    assertAllBounded(scene.run(3 * BEAT_US));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 600, 900, 1_200, 1_500})
  void aPowerFailureIsOverInFourSecondsWithNoRelapse(long afterBeatMs) {
    scene.runPastBeat(afterBeatMs * 1_000);
    long failedAtUs = scene.nowUs();
    scene.ownerOf("d").losePower();

    assertThat(scene.run(4 * SECOND_US))
        .filteredOn(told -> told.answer().query().equals("all"))
        .last()
        .matches(told -> isBounded(told) && told.answer().timestampUs() >= failedAtUs);
    assertAllBounded(scene.run(10 * BEAT_US));
  }

  @Test
  void aFailoverNeedsNoNewLinkAndNoRoster() {
    scene.ownerOf("d").losePower();
    scene.run(3 * BEAT_US);

    CoordinatorHost successor = scene.ownerOf("d");
    assertThat(sent)
        .anyMatch(one -> one.from() == successor && one.message() instanceof ShortAssignment)
        .noneMatch(one -> one.message() instanceof Assignment)
        .filteredOn(one -> regionOf(one.from()).equals("d") && one.to() == successor)
        .isNotEmpty()
        .noneMatch(one -> one.message() instanceof RelayHello);
  }

  @Test
  void aDrainAndTheMovesBackWidenNothing() {
    CoordinatorHost drained = scene.ownerOf("d");

    scene.submit(new Command.Drain(drained.config().id(), true));
    assertAllBounded(scene.run(6 * BEAT_US));
    assertThat(placement()).noneMatch(zone -> zone.contains(drained.config().id()));

    scene.submit(new Command.Drain(drained.config().id(), false));
    assertAllBounded(scene.run(6 * BEAT_US));
    assertThat(placement()).isEqualTo(NEAREST);
  }

  @Test
  void aRegionThatWasCutOffIsBoundedInFourSecondsAndGetsItsZoneBack() {
    List<Runnable> heals = cutOff("b");
    assertThat(scene.run(20 * SECOND_US))
        .filteredOn(told -> !regionOf(told.by()).equals("b"))
        .filteredOn(told -> List.of("a", "c", "d").contains(told.answer().query()))
        .isNotEmpty()
        .allMatch(FarRegionsTest::isBounded);

    heals.forEach(Runnable::run);
    assertThat(scene.run(4 * SECOND_US))
        .filteredOn(told -> told.answer().query().equals("all"))
        .last()
        .matches(FarRegionsTest::isBounded);
    assertAllBounded(scene.run(10 * BEAT_US));
    assertThat(placement()).isEqualTo(NEAREST);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 900, 1_700})
  void aRegionThatIsCutOffIsToldWhatItsOwnServersReportAndIsPromisedNothing(long afterBeatMs) {
    scene.runPastBeat(afterBeatMs * 1_000);
    long cutAtUs = scene.nowUs();
    cutOff("b");

    assertThat(scene.run(20 * BEAT_US))
        .filteredOn(told -> regionOf(told.by()).equals("b"))
        .map(Told::answer)
        .filteredOn(answer -> answer.timestampUs() > cutAtUs)
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED)
        .allMatch(answer -> answer.range() == null || answer.range().equals(Range.ALL))
        .allMatch(answer -> answer.result().actOn() == null)
        .allMatch(
            answer -> (answer.reported() != null) == List.of("b", "all").contains(answer.query()))
        .filteredOn(answer -> answer.query().equals("b"))
        .hasSizeGreaterThanOrEqualTo(19)
        .allMatch(answer -> answer.missing() == 0);
  }

  @Test
  void lostPacketsDropNoLinkAndMoveNothing() {
    scene.world.network().impair(FarRegionsTest::isBetweenRegions, Conditions.lossy(0.03));

    scene.run(300 * SECOND_US);

    assertThat(sent)
        .extracting(Sent::message)
        .doesNotHaveAnyElementsOfTypes(
            RelayHello.class, PeerHello.class, Assignment.class, ShortAssignment.class);
  }

  @Test
  void relaysThatBothHearNobodyAreNotSwapped() {
    for (RelayHost relay : scene.world.relaysOf("d")) {
      scene
          .world
          .network()
          .impair((from, to) -> to == relay && !isCoordinator(from), Conditions.CUT);
    }

    scene.run(100 * SECOND_US);

    assertThat(sent).noneMatch(one -> one.message() instanceof ShortAssignment);
  }

  /** Each hears agents for just as long as it stands by. */
  @Test
  void relaysThatAreBothUselessAreSwappedLessAndLessOften() {
    for (RelayHost relay : scene.world.relaysOf("d")) {
      scene
          .world
          .network()
          .impair(
              (from, to) -> to == relay && !isCoordinator(from) && relay.relay().state().active(),
              Conditions.CUT);
    }

    scene.run(100 * SECOND_US);

    // Each swap assigns both relays. At every second beat there would be 27.
    assertThat(sent)
        .filteredOn(one -> one.message() instanceof ShortAssignment)
        .hasSizeBetween(2 * 2, 2 * 6);
  }

  @Test
  void aRelayWhoseDigestsAreSlowToArriveIsNotSwapped() {
    Host active = activeRelayOf("d");
    scene
        .world
        .network()
        .impair((from, to) -> from == active && isCoordinator(to), Conditions.delayed(600_000, 0));

    scene.run(10 * BEAT_US);

    assertThat(sent).noneMatch(one -> one.message() instanceof ShortAssignment);
  }

  /** Returns what heals the cut. */
  private List<Runnable> cutOff(String region) {
    BiPredicate<Host, Host> border =
        (from, to) -> regionOf(from).equals(region) != regionOf(to).equals(region);
    return List.of(
        scene.world.network().impair(border, Conditions.CUT),
        scene.world.log().impair((host, way) -> regionOf(host).equals(region), Conditions.CUT));
  }

  private Host activeRelayOf(String site) {
    scene.run(BEAT_US);
    return sent.stream()
        .filter(one -> one.message() instanceof Digest && regionOf(one.from()).equals(site))
        .findAny()
        .orElseThrow()
        .from();
  }

  private List<String> placement() {
    return scene.catalog().rosters().latest().zones().stream()
        .map(
            zone ->
                "%s: %s, %s"
                    .formatted(
                        zone.name(),
                        scene.catalog().placement().of(zone).owner(),
                        scene.catalog().placement().of(zone).successor()))
        .sorted()
        .toList();
  }

  private static void layOut(World world) {
    ROUND_TRIP_MS.forEach(
        (pair, ms) ->
            world
                .network()
                .impair(
                    (from, to) ->
                        isBetweenRegions(from, to)
                            && pair.contains(regionOf(from))
                            && pair.contains(regionOf(to)),
                    Conditions.delayed(ms * 500L, 0)));
    world.log().impair((host, way) -> true, Conditions.delayed(80_000, 0));
  }

  private static boolean isBetweenRegions(Host from, Host to) {
    return !regionOf(from).equals(regionOf(to));
  }

  private static boolean isCoordinator(Host host) {
    return host instanceof CoordinatorHost;
  }

  /** The names of relays and sources begin with their site's. */
  private static String regionOf(Host host) {
    String name = host.toString();
    return isCoordinator(host)
        ? REGION_OF_COORDINATOR.getOrDefault(name, "")
        : name.substring(0, 1);
  }

  private static void assertAllBounded(List<Told> told) {
    assertThat(told).isNotEmpty().allMatch(FarRegionsTest::isBounded);
  }

  private static boolean isBounded(Told told) {
    return told.answer().status() == Status.BOUNDED;
  }
}
