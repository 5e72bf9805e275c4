package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Assignment;
import io.leeway.link.Reassignment;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.Plan;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterCodec;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server keeps its slot, and a zone keeps its session, while other servers come and go. */
class SlotsTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final List<MessageCodec.Message> sent = new ArrayList<>();

  @Test
  void aJoinAndALeaveEndNoSessionAndReplaceNoSubject() {
    scene.put("one", "sum(load{id=\"a1\"}) within 20%");
    scene.run(20 * BEAT_US);
    listen();

    scene.startRun("a0", "a", 1);
    assertSettlesAt(9);
    retire("a2");
    assertSettlesAt(8);

    assertThat(sent)
        .noneMatch(frame -> frame instanceof Assignment || frame instanceof ShortAssignment);
    assertThat(framesOf(Reassignment.class))
        .as("two changes, for two relays")
        .hasSize(4)
        .allMatch(change -> change.changed().size() == 1);
    assertThat(framesOf(Plan.class))
        .allMatch(plan -> plan.added().isEmpty() && plan.removed().isEmpty());
    assertThat(framesOf(Plan.class).flatMap(plan -> plan.regrouped().stream()))
        .as("two changes, for the two queries that they touch")
        .hasSize(4);
  }

  @Test
  void aSlotIsGivenOutAgainOnlyOnceNoKnownInstantHasItsLastServer() {
    int kept = zone().positionOf("a2");
    int vacated = zone().positionOf("a1");
    long occupiedAtUs = scene.nowUs();
    retire("a1");

    for (int joined = 0; zone().occupant(vacated) == null || joined == 0; joined++) {
      assertThat(joined).isLessThan(8);
      scene.startRun("a0-" + joined, "a", 1);
      assertSettlesAt(8 + joined);
      assertThat(zone().positionOf("a2")).isEqualTo(kept);
    }

    assertThat(scene.catalog().rosters().at(occupiedAtUs)).isNull();
  }

  @Test
  void aNewOwnerNeedNotSendARosterThatRelaysHaveFollowedByItsChanges() {
    retire("a1");
    scene.startRun("a0", "a", 1);
    assertSettlesAt(8);
    listen();

    scene.ownerOf("a").kill();

    assertSettlesAt(8);
    assertThat(framesOf(ShortAssignment.class)).isNotEmpty();
    assertThat(framesOf(Assignment.class)).isEmpty();
  }

  @Test
  void aSnapshotKeepsEachServersSlot() {
    retire("a1");
    scene.startRun("a0", "a", 1);
    assertSettlesAt(8);

    WireWriter out = new WireWriter();
    RosterCodec.write(scene.catalog().rosters().latest(), out);
    Roster read =
        WireReader.decode(ByteBuffer.wrap(out.toBytes()), Integer.MAX_VALUE, RosterCodec::read);

    Zone copy = read.versionOf(zone());
    assertThat(copy.slots()).isEqualTo(3);
    assertThat(copy.positionsUnlike(zone()).cardinality()).isZero();
  }

  @Test
  void aServerOfAnotherKindCostsTheQueriesThatDoNotSelectItNothing() {
    scene.put("rate", "sum(max_over_time(load{run!=\"r2\"}[3s])) within 1%");
    scene.run(6 * BEAT_US);

    scene.startRun("a3", "a", 2);

    assertThat(answersTo("rate", scene.run(6 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  private void retire(String id) {
    scene.scrap(id);
    scene.run(2 * BEAT_US);
    scene.submit(new Command.Retire(List.of(id)));
  }

  private void assertSettlesAt(int members) {
    scene.run(4 * BEAT_US);
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }

  private Zone zone() {
    return requireNonNull(scene.catalog().rosters().zoneNamed("a"));
  }

  private void listen() {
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
  }

  private <T> Stream<T> framesOf(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast);
  }
}
