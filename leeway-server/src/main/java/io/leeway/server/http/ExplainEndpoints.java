package io.leeway.server.http;

import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.core.explain.Canvass;
import io.leeway.core.query.Query;
import io.leeway.server.http.Routes.Reply;
import io.vertx.core.Future;
import java.util.Optional;

/** Estimates what a query would cost, without registering it. */
final class ExplainEndpoints {

  private final Gateway gateway;

  ExplainEndpoints(Gateway gateway) {
    this.gateway = gateway;
  }

  void addTo(Routes routes) {
    routes.add(
        POST,
        "/v1/explain",
        call ->
            call.body("query")
                .map(body -> Query.parse(body.text("query")))
                .compose(this::canvass)
                .compose(canvass -> routes.offLoop(() -> Reply.json(canvass.explain()))));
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
