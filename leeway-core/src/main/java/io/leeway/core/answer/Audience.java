package io.leeway.core.answer;

import java.util.List;

/** Whoever passes a coordinator's news on to clients. Called on its thread, and must not block. */
public interface Audience {
  /** No query's timestamp ever decreases from one of its answers to the next. */
  void onAnswers(List<Answer> answers);

  /** Whether a client is waiting for the query's answers. It decides only which are made first. */
  default boolean isWatching(String query) {
    return false;
  }

  void onNotice(Notice notice);

  void onDeleted(String query);
}
