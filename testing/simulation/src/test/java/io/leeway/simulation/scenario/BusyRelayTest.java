package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay reads its reports late. That is not held against its servers, and excuses none. */
class BusyRelayTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final SourceHost server = scene.source("a1");
  private final List<Told> told = new ArrayList<>();

  @BeforeEach
  void watchTheServersNeighbour() {
    scene.put("a2", "max(load{id=\"a2\"}) within 1");
    scene.run(2 * BEAT_US);
  }

  /** Of several pauses, some end with the relay's timers and some with its socket. */
  @ParameterizedTest
  @ValueSource(longs = {270_000, 400_000, 520_000})
  void answersStayBoundedIfARelayIsPausedAtABeat(long pauseUs) {
    for (int pause = 0; pause < 6; pause++) {
      Runnable resume = pauseRelaysBeforeABeat();
      run(pauseUs);
      resume.run();
      run(BEAT_US);
    }

    assertAllAreBounded();
  }

  /** The report comes within the lease, and the round trip that confirms its time comes later. */
  @ParameterizedTest
  @ValueSource(longs = {130_000, 180_000})
  void answersStayBoundedWhileASiteIsSlow(long delayUs) {
    scene.runPastBeat(BEAT_US / 2);
    scene
        .world
        .network()
        .impair((from, to) -> from == server || to == server, Conditions.delayed(delayUs, 0));
    run(3 * BEAT_US);

    assertAllAreBounded();
  }

  @Test
  void aServerThatSentItsReportTooLateIsLate() {
    Runnable resumeRelays = pauseRelaysBeforeABeat();
    Runnable resumeServer = server.pause();
    run(350_000);
    resumeServer.run();
    run(50_000);
    resumeRelays.run();

    assertOnlyTheServerIsLateForABeat();
  }

  /** Bug 2422: another server's value jumps at the beat, and at the instant of its retry. */
  @ParameterizedTest
  @ValueSource(strings = {"a2", "b2", "c2"})
  void aLapseIsToldAtOnceByAnAnswerThatIsAlsoTooWide(String jumping) {
    scene.runPastBeat(BEAT_US - 10_000);
    long beatUs = scene.nowUs() + 10_000;
    Runnable resume = server.pause();
    run(9_900);
    scene.set(jumping, 900);
    run(340_100);
    resume.run();
    run(beatUs + ClockTimes.RETRY_INSTANT_US - 100 - scene.nowUs());
    scene.set(jumping, 100);
    run(200_000);

    assertThat(answersTo("all", told))
        .filteredOn(answer -> answer.timestampUs() == beatUs)
        .isNotEmpty()
        .allMatch(answer -> answer.reason() != null && answer.reason().isOfWidth())
        .allMatch(answer -> answer.result().late() && !answer.mayBeActedOn());
    assertThat(answersTo("d", told)).isNotEmpty().noneMatch(answer -> answer.result().late());
  }

  /** By its own clocks it sent the report in time, and the report then waited in the relay. */
  @Test
  void aServerWhoseClocksStoodStillPastItsLeaseIsLate() {
    Runnable resumeRelays = pauseRelaysBeforeABeat();
    Runnable resumeServer = server.pause();
    Runnable thaw = server.clock().freeze();
    run(330_000);
    thaw.run();
    resumeServer.run();
    run(100_000);
    resumeRelays.run();

    assertOnlyTheServerIsLateForABeat();
  }

  @Test
  void aDeadServerDelaysOnlyTheAnswersThatCannotDoWithoutIt() {
    scene.put("tolerant", "sum(load) within 1% tolerate 1 missing");
    scene.run(4 * BEAT_US);

    scene.scrap("a1");

    List<Told> early = scene.runPastBeat(300_000);
    assertThat(answersTo("tolerant", early))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1 && answer.result().actOn() != null);
    assertThat(answersTo("all", early)).isEmpty();
    assertThat(answersTo("all", scene.run(250_000)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1);
  }

  @Test
  void aReportThatWasHeldUpPastTheLeaseIsNotExcusedByALaterPause() {
    scene.runPastBeat(BEAT_US - 10_000);
    Runnable lift =
        scene.world.network().impair((from, to) -> from == server, Conditions.delayed(330_000, 0));
    run(320_000);
    lift.run();
    Runnable resume = pauseRelays();
    run(150_000);
    resume.run();

    assertOnlyTheServerIsLateForABeat();
  }

  /** The relays' pause ends before the server is back, or after it. */
  @ParameterizedTest
  @ValueSource(longs = {270_000, 400_000, 520_000})
  void aServerThatIsCutOffPastItsLeaseIsLateThoughItsRelayStalls(long pauseUs) {
    Runnable resume = pauseRelaysBeforeABeat();
    scene.world.timeline().after(pauseUs, resume);
    Runnable mend =
        scene.world.network().impair((from, to) -> from == server || to == server, Conditions.CUT);
    run(330_000);
    mend.run();

    assertOnlyTheServerIsLate();
    // A relay that has not heard it since does not wait for it before the next beat's first digest.
    run(BEAT_US);
    assertRecovers();
  }

  @Test
  void aServerThatHasBeenToldAsMissingIsStillAskedAndNarrowsThatBeatsAnswer() {
    scene.runPastBeat(BEAT_US - 10_000);
    Runnable mend =
        scene.world.network().impair((from, to) -> from == server || to == server, Conditions.CUT);

    assertThat(answersTo("a", scene.run(900_000)))
        .extracting(Answer::reason)
        .containsOnly(Reason.SOURCE_SILENT);

    mend.run();

    assertThat(answersTo("a", scene.run(150_000)))
        .extracting(Answer::reason)
        .containsOnly(Reason.SOURCE_LATE);
  }

  @Test
  void aSteadyReportThatIsReadLateIsNotSentAgain() {
    Runnable resume = pauseRelaysBeforeABeat();
    List<MessageCodec.Message> reports = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (from == server && message instanceof Report) {
                  reports.add(message);
                }
              }
            });
    run(150_000);
    resume.run();
    run(BEAT_US / 2);

    assertThat(reports).hasSize(1);
    assertAllAreBounded();
  }

  /** By its clocks it held the first of its values at the beat, which fell within its pause. */
  @Test
  void aServerThatStoodStillBeforeItKnewTheTimeReportsNoEarlierValue() {
    scene.runPastBeat(300_000);
    server.kill();
    Runnable mend = scene.world.network().impair((from, to) -> to == server, Conditions.CUT);
    server.start();
    scene.set("a1", 900);
    run(550_000);
    scene.set("a1", 100);
    run(100_000);
    Runnable resume = server.pause();
    Runnable thaw = server.clock().freeze();
    scene.runPastBeat(400_000);
    thaw.run();
    resume.run();
    mend.run();

    assertThat(answersTo("a", scene.run(500_000)))
        .anyMatch(answer -> answer.missing() == 0)
        .allMatch(answer -> answer.range() != null && answer.range().lo() < 200);
  }

  private Runnable pauseRelaysBeforeABeat() {
    told.addAll(scene.runPastBeat(BEAT_US - 10_000));
    return pauseRelays();
  }

  private Runnable pauseRelays() {
    List<Runnable> resumes = scene.world.relaysOf("a").stream().map(Host::pause).toList();
    return () -> resumes.forEach(Runnable::run);
  }

  private void run(long forUs) {
    told.addAll(scene.run(forUs));
  }

  private void assertAllAreBounded() {
    assertThat(answersTo("a", told)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  private void assertOnlyTheServerIsLateForABeat() {
    assertOnlyTheServerIsLate();
    assertRecovers();
  }

  private void assertOnlyTheServerIsLate() {
    long beatUs = scene.nowUs() - scene.nowUs() % BEAT_US;
    told.addAll(scene.runPastBeat(-1));

    assertThat(answersTo("a", told))
        .filteredOn(answer -> answer.timestampUs() == beatUs)
        .isNotEmpty()
        .allMatch(
            answer -> answer.status() == Status.WIDENED && answer.reason() == Reason.SOURCE_LATE)
        .allMatch(answer -> answer.missing() == 0 && answer.result().withinBound());
    assertThat(answersTo("a2", told)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  private void assertRecovers() {
    told.clear();
    run(2 * BEAT_US);
    assertAllAreBounded();
  }
}
