package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.frame.RecordedZones;
import io.leeway.coordinator.frame.ZoneAmendment;
import io.leeway.link.Assignment;
import io.leeway.link.RunRecords;
import io.leeway.link.ShortAssignment;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bug 1510: a cluster that was behind gave itself more work, and never caught up. */
class EnrolmentFloodTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aDeadCoordinatorIsNotGreetedAtEveryDial() {
    CoordinatorHost dead = scene.ownerOf("a");
    dead.kill();
    scene.run(SECOND_US);
    List<RecordedZones> greetings = tap(RecordedZones.class);

    scene.run(10 * SECOND_US);
    assertThat(greetings).isEmpty();

    dead.start();
    scene.run(5 * BEAT_US);
    assertThat(greetings).hasSize(4);
    assertThat(scene.catalog().placement().isActive(dead.config().id())).isTrue();
    assertThat(scene.read(dead, "all")).matches(Answer::mayBeActedOn);
  }

  @Test
  void aStuckCoordinatorIsNotGreetedAtEveryDial() {
    CoordinatorHost stuck = scene.ownerOf("a");
    Runnable resume = stuck.pause();
    scene.run(5 * SECOND_US);
    List<RecordedZones> greetings = tap(RecordedZones.class);

    scene.run(20 * SECOND_US);
    assertThat(greetings).isEmpty();

    resume.run();
    scene.run(5 * BEAT_US);
    assertThat(scene.read(stuck, "all")).matches(Answer::mayBeActedOn);
  }

  @Test
  void anOwnerThatIsOnlyBehindWithTheLogAmendsNoZone() {
    CoordinatorHost owner = scene.ownerOf("a");
    owner.processor().setStepUs(1_000);
    List<ZoneAmendment> amendments = tap(ZoneAmendment.class);
    writeEvery(SECOND_US / 4);
    scene.run(BEAT_US);
    scene.world.log().impair((host, way) -> host == owner, Conditions.delayed(3 * SECOND_US, 0));
    scene.run(3 * BEAT_US);

    scene.startRun("a3", "a", 1);
    scene.run(3 * BEAT_US);

    assertThat(owner.coordinatorApi().mayWrite()).isFalse();
    assertThat(scene.ownerOf("a")).isSameAs(owner);
    assertThat(amendments).isEmpty();
  }

  @Test
  void anOwnerWhoseTurnsAreLongKeepsItsZonesWhileItStillReadsTheLog() {
    CoordinatorHost owner = scene.ownerOf("a");
    List<ZoneAmendment> amendments = tap(ZoneAmendment.class);
    writeEvery(SECOND_US / 4);
    scene
        .world
        .log()
        .impair(
            (host, way) -> host == owner && way == Way.WRITING,
            Conditions.delayed(20 * SECOND_US, 0));

    for (int turn = 0; turn < 12; turn++) {
      Runnable resume = owner.pause();
      scene.run(SECOND_US * 45 / 100);
      resume.run();
      scene.run(SECOND_US * 55 / 100);
      if (turn == 7) {
        scene.startRun("a3", "a", 1);
      }
    }

    assertThat(owner.coordinatorApi().mayWrite()).isFalse();
    assertThat(scene.ownerOf("a")).isSameAs(owner);
    assertThat(amendments).isEmpty();
  }

  @Test
  void anOwnerOfManyZonesReplacesALostRelayWithoutWaitingForAReview() {
    List<RelayHost> first = new ArrayList<>();
    for (int site = 0; site < 180; site++) {
      first.add(scene.world.addRelay("site" + site, OptionalLong.empty()));
      first.get(site).start();
    }
    scene.run(2 * BEAT_US);
    scene.world.addRelay("site0", OptionalLong.empty()).start();
    scene.startRun("new", "site0", 1);
    scene.run(5 * BEAT_US);
    List<Assignment> assignments = tap(Assignment.class);
    List<ShortAssignment> shortOnes = tap(ShortAssignment.class);

    first.get(0).kill();
    scene.run(SECOND_US / 50);

    assertThat(assignments.size() + shortOnes.size()).isOne();
    scene.run(2 * BEAT_US);
    assertThat(scene.read(scene.ownerOf("a"), "all")).matches(Answer::mayBeActedOn);
  }

  @Test
  void aZoneThatOpensCostsNoOtherZoneItsRecordsAgain() {
    scene.run(2 * BEAT_US);
    List<RunRecords> records = tap(RunRecords.class);

    scene.world.addRelay("late", OptionalLong.empty()).start();
    scene.run(4 * BEAT_US);

    assertThat(scene.catalog().rosters().zoneNamed("late")).isNotNull();
    assertThat(records).isNotEmpty().allMatch(sent -> sent.records().isEmpty());
  }

  @Test
  void coordinatorsThatReadTheLogLateDoNotAllSettleEachChange() {
    IntStream.range(0, 7).forEach(more -> scene.addCoordinator());
    scene.run(5 * BEAT_US);
    List<Command> settlings = new ArrayList<>();
    scene
        .world
        .log()
        .witness(
            new CatalogReplica.Observer() {
              @Override
              public void onApplied(Command command) {
                if (command instanceof TimeChange.SettleRoster) {
                  settlings.add(command);
                }
              }

              @Override
              public void onReplaced() {}
            });
    scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.delayed(170_000, 0));
    scene.runPastBeat(SECOND_US / 10);
    settlings.clear();

    Command change = new Command.Enrol("late", List.of());
    scene.world.log().commit(LogEntry.encode(scene.nowUs(), List.of(change)));
    scene.run(SECOND_US);

    assertThat(scene.catalog().rosters().isSettledUpTo(scene.catalog().revision())).isTrue();
    assertThat(settlings).hasSizeBetween(1, 6);
  }

  private void writeEvery(long gapUs) {
    Command write = new Command.DeleteQuery("absent");
    scene.world.coordinators().stream()
        .filter(host -> host != scene.ownerOf("a"))
        .limit(1)
        .forEach(
            host ->
                host.request(
                    api ->
                        Collections.nCopies(50, write)
                            .forEach(one -> api.submit("", one, outcome -> {}))));
    scene.world.timeline().after(gapUs, () -> writeEvery(gapUs));
  }

  private <T> List<T> tap(Class<T> kind) {
    List<T> sent = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (kind.isInstance(message)) {
                  sent.add(kind.cast(message));
                }
              }
            });
    return sent;
  }
}
