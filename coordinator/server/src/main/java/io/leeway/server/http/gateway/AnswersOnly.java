package io.leeway.server.http.gateway;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import java.util.List;

/**
 * Passes on answers and deletions. Notices and estimates come hundreds of times a second, and would
 * each wake the thread of a listener that has no use for them.
 */
public record AnswersOnly(AnswerListener listener) implements AnswerListener {
  @Override
  public void onAnswers(List<Answer> answers) {
    listener.onAnswers(answers);
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {
    listener.onDeleted(query);
  }
}
