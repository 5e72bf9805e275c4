package io.leeway.server.http.question;

import io.leeway.coordinator.question.QuestionResult;
import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;

/** Puts clients' questions to the coordinator. Use it on the API's loop. */
public final class Asker {
  private final CoordinatorGateway gateway;
  private final Routes routes;

  public Asker(CoordinatorGateway gateway, Routes routes) {
    this.gateway = gateway;
    this.routes = routes;
  }

  /** Questions take turns by what they cost the coordinator's thread, as puts of queries do. */
  public Future<Answered> ask(ApiRequest request, String text, boolean willRepeat) {
    return routes
        .offLoop(request, () -> Query.parseQuestion(text))
        .compose(
            query ->
                gateway.<QuestionResult>visitCostly(
                    request, (api, reply) -> api.ask(query, willRepeat, reply)))
        .map(Asker::requireAnswer);
  }

  public Future<Roster> roster() {
    return gateway.ask(api -> api.catalog().rosters().latest());
  }

  private static Answered requireAnswer(QuestionResult result) {
    if (result instanceof QuestionResult.Refused refused) {
      throw ApiException.badRequest(refused.problem());
    } else if (result instanceof QuestionResult.Failed failed) {
      throw ApiException.unavailable(failed.problem());
    }
    return (Answered) result;
  }
}
