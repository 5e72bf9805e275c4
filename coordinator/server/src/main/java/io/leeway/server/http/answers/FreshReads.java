package io.leeway.server.http.answers;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.http.request.ApiException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests that wait for an answer which is yet to come. */
public final class FreshReads implements AnswerListener {
  /** A read waits for a beat and so much longer. */
  private static final long SLACK_MS = 1_200;

  private static final int MAX_WAITING = 10_000;

  /** The choice is shown each answer in turn, and returns the one to give once there is one. */
  private record Read(Function<Answer, Optional<Answer>> choice, Promise<Answer> answer) {}

  /** Chooses the last answer from some time up to a beat, once an answer shows that it has come. */
  private static final class UpToBeat implements Function<Answer, Optional<Answer>> {
    private final long fromUs;
    private final Timetable timetable;
    private @Nullable Answer last;

    UpToBeat(long fromUs, Timetable timetable) {
      this.fromUs = fromUs;
      this.timetable = timetable;
    }

    @Override
    public Optional<Answer> apply(Answer answer) {
      if (answer.timestampUs() <= fromUs) {
        return Optional.empty();
      } else if (timetable.isBeat(answer.timestampUs())) {
        return Optional.of(answer);
      } else if (last != null && timetable.beatAfter(last.timestampUs()) < answer.timestampUs()) {
        return Optional.of(last);
      }
      last = answer;
      return Optional.empty();
    }
  }

  private final Vertx vertx;
  private final Map<String, List<Read>> byQuery = new HashMap<>();
  private int waiting;

  public FreshReads(Vertx vertx) {
    this.vertx = vertx;
  }

  /** The query's next answer whose timestamp is no earlier than this. */
  Future<Answer> next(String query, long notBeforeUs, Timetable timetable) {
    return await(
        query,
        answer -> Optional.of(answer).filter(one -> one.timestampUs() >= notBeforeUs),
        timetable);
  }

  /**
   * Returns an answer for a later instant than this, and for none after a beat that has passed. No
   * coordinator gives a later read an older one, though none has been told of this read. It need
   * not be the beat's own answer, which a later instant's can overtake.
   */
  Future<Answer> upToNextBeat(String query, long afterUs, Timetable timetable) {
    return await(query, new UpToBeat(afterUs, timetable), timetable);
  }

  private Future<Answer> await(
      String query, Function<Answer, Optional<Answer>> choice, Timetable timetable) {
    if (waiting >= MAX_WAITING) {
      throw ApiException.unavailable("too many requests are waiting for fresh answers");
    }
    Read read = new Read(choice, Promise.promise());
    waiting++;
    byQuery.computeIfAbsent(query, q -> new ArrayList<>()).add(read);
    long timer =
        vertx.setTimer(
            timetable.beatUs() / 1_000 + SLACK_MS,
            id -> read.answer().tryFail(ApiException.unavailable("no fresh answer came in time")));
    return read.answer()
        .future()
        .andThen(
            done -> {
              vertx.cancelTimer(timer);
              waiting--;
              byQuery.computeIfPresent(
                  query, (q, reads) -> reads.remove(read) && reads.isEmpty() ? null : reads);
            });
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      for (Read read : waitingFor(answer.query())) {
        read.choice().apply(answer).ifPresent(read.answer()::tryComplete);
      }
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {
    waitingFor(query).forEach(read -> read.answer().tryFail(ApiException.noSuchQuery(query)));
  }

  /** A copy, because a read that ends removes itself. */
  private List<Read> waitingFor(String query) {
    return List.copyOf(byQuery.getOrDefault(query, List.of()));
  }
}
