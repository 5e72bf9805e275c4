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

/** The requests that wait for an answer which is yet to come. */
public final class FreshReads implements AnswerListener {
  /** A read waits for a beat and so much longer. */
  private static final long SLACK_MS = 1_200;

  private static final int MAX_WAITING = 10_000;

  private record Read(long notBeforeUs, Promise<Answer> answer) {}

  private final Vertx vertx;
  private final Map<String, List<Read>> byQuery = new HashMap<>();
  private int waiting;

  public FreshReads(Vertx vertx) {
    this.vertx = vertx;
  }

  /** The query's next answer whose timestamp is no earlier than this. */
  Future<Answer> next(String query, long notBeforeUs, Timetable timetable) {
    if (waiting >= MAX_WAITING) {
      throw ApiException.unavailable("too many requests are waiting for fresh answers");
    }
    Read read = new Read(notBeforeUs, Promise.promise());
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
        if (answer.timestampUs() >= read.notBeforeUs()) {
          read.answer().tryComplete(answer);
        }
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
