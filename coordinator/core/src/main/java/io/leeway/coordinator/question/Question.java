package io.leeway.coordinator.question;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.QuestionTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One question of this coordinator's, and the clients that wait for its answer. */
final class Question {
  /** How far it is on its way into the catalog. */
  enum Phase {
    QUEUED,
    PUTTING,
    PLACED
  }

  private record Asker(long giveUpAtUs, Consumer<QuestionResult> done) {}

  final String id;
  final Query query;
  Phase phase = Phase.QUEUED;
  long keptUntilUs = Long.MIN_VALUE;

  /** What a client is told who has waited for too long. */
  String obstacle = "too many questions are being answered";

  private final Deque<Asker> askers = new ArrayDeque<>();
  private @Nullable Answer judged;
  private long goodFromUs;

  Question(String id, Query query) {
    this.id = id;
    this.query = query;
  }

  void await(long giveUpAtUs, Consumer<QuestionResult> done) {
    askers.add(new Asker(giveUpAtUs, done));
  }

  boolean isAwaited() {
    return !askers.isEmpty();
  }

  boolean isIdle() {
    return askers.isEmpty() && phase != Phase.PUTTING;
  }

  /** Gives the waiting clients an answer, unless a better one is likely to follow soon. */
  void offer(StandingQuery placed, Answer answer, long nowUs, Timetable timetable) {
    if (!answer.equals(judged)) {
      judged = answer;
      long ageUs = answer.timestampUs() - placed.sinceUs();
      goodFromUs =
          mayAwaitRecords(answer, ageUs, timetable) ? Long.MAX_VALUE : goodFromUs(answer, ageUs);
    }
    if (nowUs >= goodFromUs) {
      finish(new QuestionResult.Answered(placed.query(), answer));
    }
  }

  void finish(QuestionResult result) {
    judged = null;
    while (!askers.isEmpty()) {
      askers.remove().done().accept(result);
    }
  }

  void failOverdue(long monotonicUs) {
    while (!askers.isEmpty() && askers.element().giveUpAtUs() <= monotonicUs) {
      askers.remove().done().accept(new QuestionResult.Failed(obstacle));
    }
  }

  /** A tolerance takes a beat after the warm-up to learn which series the missing members had. */
  private boolean mayAwaitRecords(Answer answer, long ageOfQuestionUs, Timetable timetable) {
    return answer.missing() > 0
        && answer.result().actOn() == null
        && ageOfQuestionUs < 2 * QuestionTimes.WARM_UP_US + timetable.beatUs()
        && Stream.concat(
                Stream.of(answer.result()), answer.groups().stream().map(Answer.Group::result))
            .filter(result -> result.actOn() == null)
            .map(Result::coverage)
            .anyMatch(some -> query.tolerance().allows(some.missing().count(), some.members()));
  }

  /**
   * An answer that cannot be acted on may be bettered until its beat's deadline, and members that
   * are warming up may only have been told of the question too late for this beat.
   */
  private static long goodFromUs(Answer answer, long ageOfQuestionUs) {
    boolean isWarmingUp =
        answer.missing() > 0
            && answer.result().coverage().missing().parts().stream()
                .anyMatch(part -> part.reason() == Reason.WARMING_UP);
    boolean isUsable = answer.result().actOn() != null;
    int warmUps = (isWarmingUp ? 1 : 0) + (isUsable || answer.missing() == 0 ? 0 : 1);
    if (ageOfQuestionUs < warmUps * QuestionTimes.WARM_UP_US) {
      return Long.MAX_VALUE;
    }
    return isUsable ? Long.MIN_VALUE : answer.timestampUs() + AnswerTimes.LATEST_DEADLINE_US;
  }
}
