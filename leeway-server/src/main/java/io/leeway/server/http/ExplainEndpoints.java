package io.leeway.server.http;

import static io.vertx.core.http.HttpMethod.POST;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.core.explain.Canvass;
import io.leeway.core.explain.Explanation;
import io.leeway.core.query.Query;
import io.leeway.server.http.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;

/** Estimates what a query would cost, without registering it. */
final class ExplainEndpoints {
  record ExplanationJson(
      @JsonUnwrapped Explanation explanation,
      @JsonInclude(Include.NON_EMPTY) List<String> warnings) {}

  private final Gateway gateway;
  private final QueryWarnings warnings;

  ExplainEndpoints(Gateway gateway, QueryWarnings warnings) {
    this.gateway = gateway;
    this.warnings = warnings;
  }

  void addTo(Routes routes) {
    routes.add(
        POST,
        "/v1/explain",
        call ->
            call.body("query")
                .map(body -> Query.parse(body.text("query")))
                .compose(query -> explain(query, routes)));
  }

  private Future<Reply> explain(Query query, Routes routes) {
    return canvass(query)
        .compose(canvass -> routes.offLoop(canvass::explain))
        .compose(
            explanation ->
                warnings
                    .of(query)
                    .map(found -> Reply.json(new ExplanationJson(explanation, found))));
  }

  /** What could not be registered is refused in the same words. */
  private Future<Canvass> canvass(Query query) {
    return gateway
        .read(catalog -> Optional.ofNullable(catalog.problemWith(query.expression())))
        .compose(
            problem ->
                problem.isEmpty()
                    ? gateway.<Optional<Canvass>>visit((desk, reply) -> desk.canvass(query, reply))
                    : Future.failedFuture(ApiException.badRequest(problem.get())))
        .map(
            canvass ->
                canvass.orElseThrow(
                    () -> ApiException.unavailable("too many explanations are under way")));
  }
}
