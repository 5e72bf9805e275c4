package io.leeway.simulation.trial;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import java.util.List;

/** Takes the answers of a coordinator that is beyond any promise, and checks none. */
public final class DeafListener implements AnswerListener {
  @Override
  public void onAnswers(List<Answer> answers) {}

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {}
}
