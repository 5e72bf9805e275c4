package io.leeway.server.http.question;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.query.StepSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the news of questions, and of the hidden queries of steps, from those who follow the rest.
 */
public record QuestionsApart(AnswerListener standing, AnswerListener questions)
    implements AnswerListener {
  @Override
  public void onAnswers(List<Answer> all) {
    List<Answer> answers =
        all.stream().anyMatch(QuestionsApart::isHidden)
            ? all.stream().filter(answer -> !isHidden(answer)).toList()
            : all;
    if (answers.stream().noneMatch(QuestionsApart::isOfQuestion)) {
      standing.onAnswers(answers);
    } else {
      standing.onAnswers(answers.stream().filter(answer -> !isOfQuestion(answer)).toList());
      questions.onAnswers(answers.stream().filter(QuestionsApart::isOfQuestion).toList());
    }
  }

  @Override
  public Stream<String> watchedQueries() {
    return standing.watchedQueries();
  }

  @Override
  public boolean isWatched(String query) {
    return standing.isWatched(query)
        && !StandingQuery.isIdOfQuestion(query)
        && !StepSource.isId(query);
  }

  @Override
  public void onNotice(Notice notice) {
    listenerOf(notice.query()).onNotice(notice);
  }

  @Override
  public boolean wantsEstimates(String query) {
    return standing.wantsEstimates(query);
  }

  @Override
  public void onEstimates(List<Estimate> estimates) {
    standing.onEstimates(estimates);
  }

  @Override
  public void onLapsed(String query) {
    if (!StepSource.isId(query)) {
      listenerOf(query).onLapsed(query);
    }
  }

  @Override
  public void onCharged(String query, String owner) {
    if (!StepSource.isId(query)) {
      listenerOf(query).onCharged(query, owner);
    }
  }

  @Override
  public void onDeleted(String query) {
    if (!StepSource.isId(query)) {
      listenerOf(query).onDeleted(query);
    }
  }

  private AnswerListener listenerOf(String query) {
    return StandingQuery.isIdOfQuestion(query) ? questions : standing;
  }

  private static boolean isHidden(Answer answer) {
    return StepSource.isId(answer.query());
  }

  private static boolean isOfQuestion(Answer answer) {
    return StandingQuery.isIdOfQuestion(answer.query());
  }
}
