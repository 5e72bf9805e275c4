package io.leeway.server.http.console;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.formula.Truth;
import io.leeway.server.http.question.Asker;
import io.leeway.server.http.request.ApiRequest;
import io.vertx.core.Future;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Asks the fleet whether the servers in one search are at fault in alerts that do not name them.
 * The search is run once to gather the questions, and again with their answers.
 */
final class FaultSearch {
  /** Questions share their room with dashboards. Any more servers may be at fault. */
  private static final int MOST_QUESTIONS = 8;

  /** This leaves time for the reply before the console gives up on it. */
  private static final long PATIENCE_MS = 6_000;

  private final Map<String, Truth> byQuestion = new LinkedHashMap<>();

  /** Returns whether the one server that a question selects is at fault, as far as is known. */
  synchronized Truth verdictOf(String question) {
    return byQuestion.computeIfAbsent(question, first -> Truth.UNKNOWN);
  }

  synchronized boolean hasQuestions() {
    return !byQuestion.isEmpty();
  }

  /** Asks the questions so far. One that fails leaves its server in doubt. */
  synchronized Future<?> ask(Asker asker, ApiRequest request) {
    List<Future<?>> asked =
        byQuestion.keySet().stream()
            .limit(MOST_QUESTIONS)
            .<Future<?>>map(
                question ->
                    asker
                        .ask(request, question, /* willRepeat= */ false)
                        .map(answered -> note(question, answered.answer()))
                        .timeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
                        .otherwiseEmpty())
            .toList();
    return Future.all(asked);
  }

  private synchronized Truth note(String question, Answer answer) {
    boolean hasNone =
        answer.missing() == 0
            && (answer.reason() == Reason.NO_SERIES || answer.reason() == Reason.NO_MEMBERS);
    Truth verdict = hasNone ? Truth.FALSE : Truth.UNKNOWN;
    if (answer.groups().stream().anyMatch(group -> group.result().actOn() != null)) {
      verdict = Truth.TRUE;
    }
    byQuestion.put(question, verdict);
    return verdict;
  }
}
