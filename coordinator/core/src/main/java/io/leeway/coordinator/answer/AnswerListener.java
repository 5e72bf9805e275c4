package io.leeway.coordinator.answer;

import java.util.List;
import java.util.stream.Stream;

/** Whoever passes a coordinator's news on to clients. Called on its thread, and must not block. */
public interface AnswerListener {
  /** No query's timestamp ever decreases from one of its answers to the next. */
  void onAnswers(List<Answer> answers);

  /** The ids that clients are waiting on, which are answered first. Some may be of no query. */
  default Stream<String> watchedQueries() {
    return Stream.empty();
  }

  /** Whether a client is watching the query, by its id or among all. It need not exist. */
  default boolean isWatched(String query) {
    return false;
  }

  void onNotice(Notice notice);

  /** Whether estimates of the query would reach anyone. If not, none follow its present answer. */
  default boolean wantsEstimates(String query) {
    return true;
  }

  /** Each follows the latest answer to its query. */
  default void onEstimates(List<Estimate> estimates) {}

  /** A read has been told that the query has no current answer. */
  default void onLapsed(String query) {}

  /** Says which token a query is charged to, before its first answer and when that may change. */
  default void onCharged(String query, String owner) {}

  void onDeleted(String query);
}
