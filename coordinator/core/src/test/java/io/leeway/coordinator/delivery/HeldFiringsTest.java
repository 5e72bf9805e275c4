package io.leeway.coordinator.delivery;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Times are in milliseconds. The beats are at 0, 1,800 and 3,600. */
class HeldFiringsTest implements AnswerRecorder {
  private static final long DELIVERY_US = 100_000;

  private record Told(long atMs, long instantMs, AlertState state) {}

  private final ManualClock clock = new ManualClock();
  private final long startUs = clock.monotonicUs();
  private final List<Told> told = new ArrayList<>();
  private int steps;
  private boolean isCommitted;
  private long revision;
  private final LatestAnswers answers = new LatestAnswers(new Clients(), clock, () -> steps, this);

  @Test
  void aShortFiringThatWasHeldIsTheLatestAnswerForAsLongAsItWouldHaveBeen() {
    beginClear();
    offer(250, 200, FIRING);
    offer(450, 400, CLEAR);
    commitAt(850);
    offer(1_850, 1_800, CLEAR);

    assertThat(told)
        .containsExactly(
            new Told(850, 200, FIRING), new Told(1_050, 400, CLEAR), new Told(1_850, 1_800, CLEAR));
  }

  @Test
  void soIsOneWhoseEndComesJustAfterItWasTold() {
    beginClear();
    offer(250, 200, FIRING);
    commitAt(440);
    offer(450, 400, CLEAR);
    runUntil(1_000);

    assertThat(told).containsExactly(new Told(440, 200, FIRING), new Told(640, 400, CLEAR));
  }

  @Test
  void soIsOneThatIsAnsweredAgainJustBeforeItsEnd() {
    beginClear();
    offer(250, 200, FIRING);
    offer(445, 200, FIRING);
    offer(450, 400, CLEAR);
    commitAt(850);
    runUntil(1_500);

    assertThat(told).extracting(Told::atMs).containsExactly(850L, 850L, 1_050L);
  }

  @Test
  void theEndOfALongFiringIsNotLateBecauseItsBeginningWas() {
    beginClear();
    offer(250, 200, FIRING);
    commitAt(850);
    offer(1_850, 1_800, FIRING);
    offer(3_650, 3_600, CLEAR);

    assertThat(told).extracting(Told::atMs).containsExactly(850L, 1_850L, 3_650L);
  }

  @Test
  void soIsOneGroupsWhileAnotherGoesOnFiring() {
    beginClear();
    offer(250, 200, FIRING, "a", "b");
    offer(450, 400, FIRING, "b");
    commitAt(850);
    offer(1_850, 1_800, FIRING, "b");

    assertThat(told).extracting(Told::atMs).containsExactly(850L, 1_050L, 1_850L);
  }

  @Test
  void aFiringThatReplacesAnAnswerOfItsInstantHasADeadline() {
    offer(1_100, 0, UNKNOWN);
    told.clear();
    offer(1_900, 0, FIRING);
    offer(2_900, 1_800, UNKNOWN);
    runUntil(3_000);

    assertThat(told).extracting(Told::state).containsExactly(FIRING, UNKNOWN);
    assertThat(told.get(0).atMs()).isBetween(1_990L, 2_000L);
    assertThat(told.get(1).atMs()).isEqualTo(2_900);
  }

  @Test
  void aFiringWhoseWriteIsNeverCommittedWaitsLessThanASecond() {
    beginClear();
    offer(1_850, 1_800, FIRING);
    runUntil(3_000);

    assertThat(told).containsExactly(new Told(2_650, 1_800, FIRING));
  }

  @Test
  void neitherAFiringNorItsEndLetsTheLatestAnswerLapse() {
    beginClear();
    offer(2_500, 1_800, FIRING);
    offer(4_600, 3_600, CLEAR);
    runUntil(5_000);

    assertThat(told).extracting(Told::state).containsExactly(FIRING, CLEAR);
    assertThat(told.get(0).atMs()).isBetween(2_890L, 2_900L);
    assertThat(told.get(1).atMs()).isBetween(4_690L, 4_700L);
  }

  @Test
  void aFirstAnswerHardlyWaits() {
    offer(50, 0, FIRING);
    runUntil(1_000);

    assertThat(told).containsExactly(new Told(150, 0, FIRING));
  }

  @Test
  void aFiringThatIsOfferedJustAfterAStepOfTheClockIsTold() {
    beginClear();
    runUntil(1_850);
    steps++;
    offer(1_850, 1_800, FIRING);
    commitAt(1_860);

    assertThat(told).containsExactly(new Told(1_860, 1_800, FIRING));
  }

  private void beginClear() {
    offer(50, 0, CLEAR);
    told.clear();
  }

  private void offer(long atMs, long instantMs, AlertState state, String... firingSites) {
    runUntil(atMs);
    Result result =
        Result.unavailable(Reason.TOO_WIDE).withAlert(new AlertDecision(state, Basis.ALL));
    List<Answer.Group> groups =
        Arrays.stream(firingSites)
            .map(site -> new Answer.Group(new TreeMap<>(Map.of("site", site)), result))
            .toList();
    long instantUs = instantMs * 1_000;
    long expiresUs = Timetable.DEFAULT.expiryOf(instantUs);
    answers.offer(new Answer("hot", ++revision, instantUs, expiresUs, result, groups));
    flush();
  }

  private void commitAt(long atMs) {
    runUntil(atMs);
    isCommitted = true;
    flush();
  }

  /** Flushes only when it is asked to. */
  private void runUntil(long atMs) {
    while (nowUs() < atMs * 1_000) {
      long nextUs = Math.min(flush(), startUs + atMs * 1_000);
      clock.pass(nextUs - clock.monotonicUs());
    }
  }

  private long flush() {
    TimeInterval now = new TimeInterval(nowUs(), nowUs());
    return answers.flush(new TimeFix(clock.monotonicUs(), now), DELIVERY_US);
  }

  private long nowUs() {
    return clock.monotonicUs() - startUs;
  }

  @Override
  public void onAnswers(List<Answer> offered) {}

  @Override
  public boolean holdsBack(Answer answer) {
    return !isCommitted && answer.result().alert() == FIRING;
  }

  @Override
  public void onGiven(Answer answer) {}

  @Override
  public void onDeleted(String query) {}

  private final class Clients implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> given) {
      for (Answer answer : given) {
        AlertState state = requireNonNull(answer.result().alert());
        told.add(new Told(nowUs() / 1_000, answer.timestampUs() / 1_000, state));
      }
    }

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }
}
