package io.leeway.server.http.catalog;

import io.leeway.model.query.Query;
import io.leeway.model.roster.LabelWarnings;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import java.util.List;

/** Checks queries against the latest roster, on neither the coordinator's thread nor the API's. */
public final class QueryWarnings {

  private final LabelWarnings labels = new LabelWarnings();
  private final CoordinatorGateway gateway;
  private final Routes routes;

  public QueryWarnings(CoordinatorGateway gateway, Routes routes) {
    this.gateway = gateway;
    this.routes = routes;
  }

  /** For many queries. Use it off the loop. */
  Future<LabelWarnings.Check> check() {
    Future<Roster> roster =
        gateway.ask(coordinatorApi -> coordinatorApi.catalog().rosters().latest());
    return roster.map(labels::against);
  }

  /**
   * Returns the warnings of a query whose names have been resolved. It has none if the coordinator
   * is too busy to check, since a write that was made must not be reported as failed.
   */
  public Future<List<String>> of(ApiRequest request, Query query) {
    return check()
        .compose(check -> routes.offLoop(request, () -> check.of(query.expression())))
        .otherwise(List.of());
  }
}
