package io.leeway.coordinator.delivery;

import io.leeway.coordinator.answer.Answer;
import java.util.List;

/** Sees each answer before any client does, and may hold back one that fires. */
public interface AnswerRecorder {
  void onAnswers(List<Answer> answers);

  /** Whether an answer that it has seen should wait longer, if there is time. */
  boolean holdsBack(Answer answer);

  /**
   * An answer has become the latest. If it did not have to wait, it may be seen only afterwards.
   */
  void onGiven(Answer answer);

  void onDeleted(String query);
}
