package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.POST;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.coordinator.admission.Quote;
import io.leeway.coordinator.explain.Explanation;
import io.leeway.coordinator.explain.QueryStatistics;
import io.leeway.model.query.Query;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;

/** Estimates what a query would cost, without registering it. */
public final class ExplainEndpoints {
  record ExplanationJson(
      @JsonUnwrapped Explanation explanation,
      Quote memory,
      @JsonInclude(Include.NON_EMPTY) List<String> warnings) {}

  private final CoordinatorGateway gateway;
  private final QueryWarnings warnings;

  /** Each makes every coordinator search its roster, so they take turns. */
  private final FairQueue explanations;

  public ExplainEndpoints(
      CoordinatorGateway gateway, QueryWarnings warnings, FairQueue explanations) {
    this.explanations = explanations;
    this.gateway = gateway;
    this.warnings = warnings;
  }

  public void addTo(Routes routes) {
    routes.add(
        POST,
        "/v1/explain",
        request ->
            request
                .body("query")
                .map(body -> body.text("query"))
                .compose(text -> routes.offLoop(request, () -> Query.parse(text)))
                .compose(asTyped -> resolve(request, asTyped, routes))
                .compose(query -> explain(request, query, routes)));
  }

  /** What could not be registered is refused in the same words. */
  private Future<Query> resolve(ApiRequest request, Query asTyped, Routes routes) {
    return gateway
        .readCostly(request, catalog -> catalog.compilerFor(asTyped))
        .compose(compiler -> routes.offLoop(request, compiler::get))
        .compose(
            query ->
                gateway
                    .askCostly(request, api -> Optional.ofNullable(api.problemWith(query)))
                    .compose(
                        problem ->
                            problem.isEmpty()
                                ? Future.succeededFuture(query)
                                : Future.failedFuture(ApiException.badRequest(problem.get()))));
  }

  private Future<Reply> explain(ApiRequest request, Query query, Routes routes) {
    return gateway
        .<Optional<QueryStatistics>, Explanation>visitWithSlot(
            request,
            explanations,
            (coordinatorApi, reply) -> coordinatorApi.gatherStatistics(query, reply),
            statistics -> routes.offLoop(request, require(statistics)::explain))
        .compose(
            explanation ->
                gateway
                    .askCostly(
                        request, coordinatorApi -> coordinatorApi.quote(query, request.owner()))
                    .compose(quote -> reply(request, query, explanation, quote)));
  }

  private Future<Reply> reply(
      ApiRequest request, Query query, Explanation explanation, Quote quote) {
    return warnings
        .of(request, query)
        .map(found -> Reply.json(new ExplanationJson(explanation, quote, found)));
  }

  private static QueryStatistics require(Optional<QueryStatistics> statistics) {
    return statistics.orElseThrow(
        () -> ApiException.unavailable("too many explanations are under way"));
  }
}
