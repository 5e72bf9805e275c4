package io.leeway.server.http.question;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.gateway.AnswerFeed;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/** Hands questions' answers to the history's thread, each after the roster of its instant. */
public final class QuestionFeed implements AnswerListener {
  private final Executor historian;
  private final QuestionHistory history;
  private final LongFunction<Roster> rosterAt;
  private final AnswerFeed feed;
  private Roster lastPassed = Roster.EMPTY;

  public QuestionFeed(Executor historian, QuestionHistory history, LongFunction<Roster> rosterAt) {
    this.historian = historian;
    this.history = history;
    this.rosterAt = rosterAt;
    this.feed = new AnswerFeed(historian, List.of(history), () -> {});
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A roster that has not changed is the same object.
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      Roster roster = rosterAt.apply(answer.timestampUs());
      if (roster != lastPassed) {
        lastPassed = roster;
        historian.execute(() -> history.onRoster(roster));
      }
      feed.onAnswers(List.of(answer));
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String question) {
    historian.execute(() -> history.onDeleted(question));
  }
}
