package io.leeway.server.http.question;

import static io.vertx.core.http.HttpMethod.POST;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Query;
import io.leeway.model.query.ServerRanking;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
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
  /**
   * A client judges expiry by {@code receivedUs}, since the reply is sent so long after it.
   *
   * @param parts for a list of too many servers, the questions that together give all of it
   */
  record AskedJson(
      String question,
      AnswerJson answer,
      List<String> warnings,
      long receivedUs,
      @JsonInclude(Include.NON_EMPTY) List<String> parts) {}

  private final Routes routes;
  private final Asker asker;
  private final QueryWarnings warnings;
  private final ApiClock clock;

  public QuestionEndpoints(Routes routes, Asker asker, QueryWarnings warnings, ApiClock clock) {
    this.routes = routes;
    this.clock = clock;
    this.asker = asker;
    this.warnings = warnings;
  }

  public void addRoutes() {
    routes.add(POST, "/v1/ask", this::ask);
  }

  private Future<Reply> ask(ApiRequest request) {
    long receivedUs = clock.nowUs();
    return request
        .body("query")
        .compose(body -> asker.ask(request, body.text("query"), false))
        .compose(
            answered ->
                partsOf(request, answered)
                    .compose(parts -> reply(request, answered, receivedUs, parts)));
  }

  private Future<List<String>> partsOf(ApiRequest request, Answered answered) {
    Query question = answered.query();
    if (!AnswerJson.isCut(answered.answer()) || !ServerRanking.listsServers(question)) {
      return Future.succeededFuture(List.of());
    }
    return asker
        .roster()
        .compose(
            roster ->
                routes.offLoop(
                    request, () -> ServerRanking.partsOf(question, membersOf(question, roster))));
  }

  private static List<String> membersOf(Query question, Roster roster) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(member -> question.expression().terms().stream().anyMatch(member::isMemberOf))
        .map(Member::id)
        .distinct()
        .toList();
  }

  private Future<Reply> reply(
      ApiRequest request, Answered answered, long receivedUs, List<String> parts) {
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
                                text, AnswerJson.of(answered.answer()), found, receivedUs, parts))))
        .map(reply -> reply.expiringAt(answered.answer().expiresUs()));
  }
}
