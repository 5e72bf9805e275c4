package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.OverheardRuns;
import io.leeway.link.Reassignment;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RunClaims;
import io.leeway.link.RunRecords;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.model.membership.RunId;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Once an agent has the receipt for its goodbye, its server soon leaves every confirmed answer. */
class GoodbyeReceiptTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final SourceHost leaving = scene.source("a1");

  @Test
  void aGoodbyeThatIsCommittedAndNotSettledIsStillAmended() {
    leaveAndLoseTheCatalog();
    scene.run(5 * BEAT_US);

    assertThat(confirmedAnswers()).isNotEmpty().allMatch(one -> one.members() == 7);
  }

  /** The owner is too late to take back the roster that it gave its relays in advance. */
  @Test
  void itHasNoReceiptUntilItIsSettled() {
    Runnable restore = leaveAndLoseTheCatalog();
    scene.run(scene.catalog().rosters().latestStartUs() - 100_000 - scene.nowUs());
    Runnable resume = scene.ownerOf("a").pause();
    scene.run(400_000);
    resume.run();

    for (long untilUs = scene.nowUs() + 5 * BEAT_US; scene.nowUs() < untilUs; scene.run(10_000)) {
      assertThat(leaving.source().isRetired()).isFalse();
    }
    restore.run();
    scene.run(4 * BEAT_US);
    assertThat(leaving.source().isRetired()).isTrue();
    assertThat(confirmedAnswers()).isNotEmpty().allMatch(one -> one.members() == 7);
  }

  /** Bug 4001. */
  @Test
  void norHasItIfItsRelayConnectsAgainMeanwhile() {
    assertNoEarlyReceiptAfter(scene.world.network()::resetLinks);
  }

  @Test
  void norHasItIfItsRelayRestartsMeanwhile() {
    assertNoEarlyReceiptAfter(
        relay -> {
          relay.kill();
          relay.start();
        });
  }

  /** A standby claims nothing, and its owner may not have seen the goodbye's commit. */
  @Test
  void aStandbyIsToldOfARemovalThatWasWithheldFromIt() {
    List<RunId> told = new ArrayList<>();
    Runnable restore = leaveAndLoseTheCatalog();
    scene.run(4_000_000);
    RelayHost standby = standbyOfA();
    scene.world.network().resetLinks(standby);
    scene.run(4 * BEAT_US);
    scene.scrap("a1");
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onReceived(Host from, Host to, MessageCodec.Message message) {
                if (to == standby
                    && message instanceof RunRecords news
                    && news.endings().isEmpty()) {
                  told.addAll(news.records());
                }
              }
            });
    scene.run(2 * BEAT_US);
    assertThat(told).isEmpty();

    restore.run();
    scene.run(6 * BEAT_US);
    assertThat(told).containsOnlyOnce(RunId.anyOf("a1"));
    scene.world.relaysOf("a").stream().filter(relay -> relay != standby).forEach(Host::kill);
    scene.run(2 * BEAT_US);
    assertThat(confirmedAnswers()).isNotEmpty().allMatch(one -> one.members() == 7);
  }

  private RelayHost standbyOfA() {
    return scene.world.relaysOf("a").stream()
        .filter(host -> !host.relay().state().active())
        .findAny()
        .orElseThrow();
  }

  private void assertNoEarlyReceiptAfter(Consumer<RelayHost> fault) {
    Runnable restore = leaveAndLoseTheCatalog();
    scene.run(4_000_000);
    scene.world.relaysOf("a").forEach(fault);
    scene.run(8 * BEAT_US);
    assertThat(leaving.source().isRetired()).isFalse();

    restore.run();
    scene.run(8 * BEAT_US);
    assertThat(leaving.source().isRetired()).isTrue();
    assertThat(confirmedAnswers()).isNotEmpty().allMatch(one -> one.members() == 7);
  }

  @Test
  void aZoneThatFallsSilentBeforeItsRelayHasTheAmendmentDoesNotKeepTheServer() {
    Runnable restore = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(BEAT_US);
    scene
        .world
        .network()
        .corrupt(
            scene.ownerOf("a"),
            sent ->
                sent instanceof Reassignment || sent instanceof Plan ? List.of() : List.of(sent));
    leaving.source().leave();
    scene.run(4 * BEAT_US);
    scene
        .world
        .relays()
        .forEach(
            relay ->
                scene
                    .world
                    .network()
                    .corrupt(relay, sent -> sent instanceof Digest ? List.of() : List.of(sent)));
    restore.run();
    scene.run(6 * BEAT_US);

    assertThat(leaving.source().isRetired()).isTrue();
    assertThat(confirmedAnswers())
        .isNotEmpty()
        .allSatisfy(one -> assertThat(one.missingSources()).doesNotContain("a1"));
  }

  /** Bug 3702. An overloaded owner drops a zone's digests, and still takes its claims. */
  @Test
  void aSilentZonesLastListDoesNotKeepAServerThatHasSinceJoinedAndLeft() {
    scene.runPastBeat(BEAT_US - 100_000);
    SourceHost brief = scene.startRun("a3", "a", 1);
    scene.run(400_000);
    for (RelayHost relay : scene.world.relaysOf("a")) {
      scene
          .world
          .network()
          .corrupt(relay, sent -> sent instanceof Digest ? List.of() : List.of(sent));
    }
    scene.run(6 * BEAT_US);
    brief.source().leave();
    scene.run(8 * BEAT_US);

    assertThat(brief.source().isRetired()).isTrue();
    assertThat(confirmedAnswers())
        .isNotEmpty()
        .allSatisfy(one -> assertThat(one.missingSources()).doesNotContain("a3"));
  }

  /** Bug 3702. A stalled owner passes on a standby's word long after it was given. */
  @Test
  void aStandbysOldWordDoesNotBringBackAServerThatHasLeft() {
    List<OverheardRuns> said = new ArrayList<>();
    RelayHost standby = standbyOfA();
    AtomicBoolean isDue = new AtomicBoolean();
    scene
        .world
        .network()
        .corrupt(
            standby,
            sent -> {
              if (sent instanceof OverheardRuns runs) {
                said.add(runs);
              }
              return isDue.get() && sent instanceof RelayHeartbeat
                  ? List.of(said.get(0), sent)
                  : List.of(sent);
            });
    SourceHost brief = scene.startRun("a3", "a", 1);
    scene.run(4 * BEAT_US);
    brief.source().leave();
    scene.run(4 * BEAT_US);
    scene.scrap("a3");
    scene.run(10 * BEAT_US);

    // The owner is still too busy to answer the claim that would end the run again.
    scene.world.relaysOf("a").stream()
        .filter(relay -> relay != standby)
        .forEach(
            relay ->
                scene
                    .world
                    .network()
                    .corrupt(relay, sent -> sent instanceof RunClaims ? List.of() : List.of(sent)));
    isDue.set(true);
    assertThat(answersTo("all", scene.run(12 * BEAT_US)))
        .isNotEmpty()
        .allSatisfy(one -> assertThat(one.missingSources()).isEmpty());
  }

  private Runnable leaveAndLoseTheCatalog() {
    scene.runPastBeat(400_000);
    leaving.source().leave();
    while (scene.catalog().rosters().isEnrolled("a1")) {
      scene.run(100);
    }
    return scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.CUT);
  }

  private List<Answer> confirmedAnswers() {
    return answersTo("all", scene.run(2 * BEAT_US)).stream()
        .filter(answer -> answer.reason() != Reason.CATALOG_UNCONFIRMED)
        .toList();
  }
}
