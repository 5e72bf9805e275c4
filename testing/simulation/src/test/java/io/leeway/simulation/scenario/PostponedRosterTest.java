package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Assignment;
import io.leeway.link.Reassignment;
import io.leeway.link.RunRecords;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.Plan;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay is given a roster that is only proposed, and that is then settled for a later beat. */
class PostponedRosterTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @ParameterizedTest
  @ValueSource(longs = {300_000, 600_000, 900_000, 950_000, 1_000_000})
  void aServerThatItDescribesStaysMissingUntilItCounts(long stallEndsAfterUs) {
    scene.runPastBeat(100_000);
    long heardUs = scene.nowUs();

    List<ScenarioCluster.Told> told = postponeAJoin(stallEndsAfterUs);

    assertThat(answersTo("all", told))
        .filteredOn(answer -> answer.timestampUs() > heardUs && answer.range() != null)
        .filteredOn(answer -> answer.reason() != Reason.CATALOG_UNCONFIRMED)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
  }

  /** A new session reports every subject afresh, which would make a late cluster later. */
  @Test
  void itsZoneKeepsItsSession() {
    List<MessageCodec.Message> sent = new ArrayList<>();
    // Otherwise the owner would amend the zone meanwhile, which is one more change.
    scene.world.listAbsentCoordinator();
    scene.runPastBeat(100_000);
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                sent.add(message);
              }
            });

    scene.startRun("a3", "a", 1);
    while (!scene.catalog().rosters().isEnrolled("a3")) {
      scene.run(100);
    }
    Runnable endStall = stall(SimulatedLog.Way.WRITING);
    scene.run(3 * BEAT_US);
    endStall.run();
    scene.run(4 * BEAT_US);

    assertThat(sent)
        .noneMatch(frame -> frame instanceof Assignment || frame instanceof ShortAssignment)
        .filteredOn(Reassignment.class::isInstance)
        .as("the change, its undoing and the change again, for two relays")
        .hasSize(6);
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 9);
  }

  /** The relay has not learned of a retirement, so its digest of the beat is no evidence. */
  @Test
  void aServerThatOnlyADigestOfAnotherRosterListsIsMissing() {
    keepRostersFromTheRelays();
    scene.runPastBeat(100_000);
    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(200_000);
    long beatUs = scene.catalog().rosters().latestStartUs();
    scene.run(beatUs - 5_000 - scene.nowUs());
    scene.startRun("a3", "a", 1);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .filteredOn(answer -> answer.timestampUs() == beatUs)
        .isNotEmpty()
        .allSatisfy(answer -> assertThat(answer.missingSources()).containsOnly("a1", "a2", "a3"));
  }

  @Test
  void aServerThatSaidGoodbyeIsNotMissingWhileItsRelayHasAnEarlierRoster() {
    keepRostersFromTheRelays();
    scene.source("a1").source().leave();
    assertOnlyTheOtherIsMissing();
  }

  @Test
  void norIsOneThatWasRetiredAfterItsCrash() {
    keepRostersFromTheRelays();
    scene.scrap("a1");
    scene.submit(new Command.Retire(List.of("a1")));
    assertOnlyTheOtherIsMissing();
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 400_000, 700_000, 1_000_000, 1_300_000, 1_600_000})
  void norWhenTheNextOwnerGivesItsRelayTheRosterWithoutIt(long killedAfterUs) {
    CoordinatorHost owner = scene.ownerOf("a");
    scene
        .world
        .network()
        .corrupt(
            owner,
            sent ->
                sent instanceof Reassignment || sent instanceof Plan || sent instanceof RunRecords
                    ? List.of()
                    : List.of(sent));
    scene.scrap("a1");
    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(3 * BEAT_US);
    scene.runPastBeat(killedAfterUs);

    owner.kill();

    assertThat(answersTo("all", scene.run(5 * BEAT_US)))
        .allSatisfy(answer -> assertThat(answer.missingSources()).doesNotContain("a1"))
        .anyMatch(answer -> answer.members() > 0 && answer.missing() == 0);
  }

  private List<ScenarioCluster.Told> postponeAJoin(long stallEndsAfterUs) {
    Runnable endDeafness = stall(SimulatedLog.Way.READING);
    scene.startRun("a3", "a", 1);
    List<ScenarioCluster.Told> told = new ArrayList<>(scene.runPastBeat(100_000));
    Runnable endStall = stall(SimulatedLog.Way.WRITING);
    endDeafness.run();
    told.addAll(scene.runPastBeat(stallEndsAfterUs));
    endStall.run();
    told.addAll(scene.run(4 * BEAT_US));
    return told;
  }

  private void assertOnlyTheOtherIsMissing() {
    scene.run(3 * BEAT_US);

    assertThat(scene.catalog().rosters().isEnrolled("a1")).isFalse();
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allSatisfy(answer -> assertThat(answer.missingSources()).containsOnly("a2"));
  }

  private void keepRostersFromTheRelays() {
    scene
        .world
        .network()
        .corrupt(
            scene.ownerOf("a"),
            sent ->
                sent instanceof Reassignment || sent instanceof Plan ? List.of() : List.of(sent));
  }

  private Runnable stall(SimulatedLog.Way stalled) {
    return scene.world.log().impair((host, way) -> way == stalled, Conditions.CUT);
  }
}
