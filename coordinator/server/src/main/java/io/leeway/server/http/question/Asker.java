package io.leeway.server.http.question;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import java.util.Objects;
import java.util.function.Consumer;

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
                    request, (api, reply) -> askUnlessRecorded(api, query, willRepeat, reply)))
        .map(Asker::requireAnswer);
  }

  public Future<Roster> roster() {
    return gateway.ask(api -> api.catalog().rosters().latest());
  }

  /**
   * A recorded name has no series, so a question of one would seem to find nothing. One with no
   * colon may also be an exporter's, and is asked.
   */
  private static void askUnlessRecorded(
      CoordinatorApi api, Query question, boolean willRepeat, Consumer<QuestionResult> reply) {
    for (String metric : question.expression().metrics()) {
      if (!metric.contains(":")) {
        continue;
      }
      // A rule's id is its name, or that and a dash and a number, which sort before a full stop.
      for (StandingQuery query : api.catalog().queries().subMap(metric, metric + ".").values()) {
        if (query.metadata().isOfRuleFile() && query.metadata().labels().isEmpty()) {
          reply.accept(
              new QuestionResult.Refused(
                  "%s is recorded by a rule, and only rule files can read its name. Ask its expression instead, or read the answer of the query %s"
                      .formatted(metric, query.id())));
          return;
        }
      }
    }
    api.ask(question, willRepeat, reply);
  }

  public Future<Roster> rosterAt(long instantUs) {
    return gateway.ask(api -> rosterAt(api, instantUs));
  }

  /** For a recent instant. Use it on the coordinator's thread. */
  public static Roster rosterAt(CoordinatorApi api, long instantUs) {
    RosterHistory rosters = api.catalog().rosters();
    return Objects.requireNonNullElse(rosters.at(instantUs), rosters.latest());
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
