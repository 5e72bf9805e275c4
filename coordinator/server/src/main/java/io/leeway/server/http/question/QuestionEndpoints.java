package io.leeway.server.http.question;

import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Query;
import io.leeway.server.http.answers.AnswerJson;
import io.leeway.server.http.catalog.QueryWarnings;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;

/** Answers a question that has no id, and need have no bound. */
public final class QuestionEndpoints {
  /** A client judges expiry by {@code receivedUs}, since the reply is sent so long after it. */
  record AskedJson(String question, AnswerJson answer, List<String> warnings, long receivedUs) {}

  private final Asker asker;
  private final QueryWarnings warnings;
  private final ApiClock clock;

  public QuestionEndpoints(Asker asker, QueryWarnings warnings, ApiClock clock) {
    this.clock = clock;
    this.asker = asker;
    this.warnings = warnings;
  }

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/ask", this::ask);
  }

  private Future<Reply> ask(ApiRequest request) {
    long receivedUs = clock.nowUs();
    return request
        .body("query")
        .compose(body -> asker.ask(request, body.text("query"), false))
        .compose(answered -> reply(request, answered, receivedUs));
  }

  private Future<Reply> reply(ApiRequest request, Answered answered, long receivedUs) {
    Query query = answered.query();
    String text =
        new Query(
                query.expression(),
                query.alert(),
                query.bound(),
                query.tolerance(),
                query.everyUs(),
                false)
            .toString();
    return warnings
        .of(request, query)
        .map(
            found ->
                request.onLoop(
                    () ->
                        Reply.json(
                            new AskedJson(
                                text, AnswerJson.of(answered.answer()), found, receivedUs))))
        .map(reply -> reply.expiringAt(answered.answer().expiresUs()));
  }
}
