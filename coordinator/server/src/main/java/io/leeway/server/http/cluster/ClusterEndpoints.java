package io.leeway.server.http.cluster;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.ClusterOverview.ZoneState;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.model.roster.Member;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an operator sees of the fleet and the coordinators, and can do to them. */
public final class ClusterEndpoints {
  private static final int DEFAULT_SOURCES = 1_000;
  private static final int MAX_SOURCES = 100_000;

  record SourceJson(String id, String zone, Map<String, String> labels, boolean silent) {}

  record SourcePage(int total, List<SourceJson> sources) {}

  record Retirement(String id, long effectiveUs) {}

  record Draining(String id, boolean draining) {}

  private final CoordinatorGateway gateway;
  private final ApiClock clock;

  public ClusterEndpoints(CoordinatorGateway gateway, ApiClock clock) {
    this.gateway = gateway;
    this.clock = clock;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/status", request -> status());
    routes.add(GET, "/v1/sources", request -> listSources(request, routes));
    routes.add(DELETE, "/v1/sources/:id", this::retire);
    routes.add(PUT, "/v1/coordinators/:id/drain", request -> drain(request, true));
    routes.add(DELETE, "/v1/coordinators/:id/drain", request -> drain(request, false));
    routes.add(DELETE, "/v1/coordinators/:id", this::forget);
    routes.add(GET, "/healthz", request -> liveness());
    routes.add(GET, "/readyz", request -> readiness());
  }

  private Future<Reply> status() {
    return gateway.overview().map(overview -> Reply.json(StatusJson.of(overview, clock.nowUs())));
  }

  private Future<Reply> listSources(ApiRequest request, Routes routes) {
    boolean silentOnly = request.allowing("silent", "zone", "limit").flag("silent");
    String zone = request.parameter("zone");
    long limit = Math.min(request.whole("limit", DEFAULT_SOURCES), MAX_SOURCES);
    return gateway
        .overview()
        .compose(
            seen -> routes.offLoop(request, () -> Reply.json(page(seen, silentOnly, zone, limit))));
  }

  private static SourcePage page(
      ClusterOverview overview, boolean silentOnly, @Nullable String onlyZone, long limit) {
    List<SourceJson> sources = new ArrayList<>();
    int total = 0;
    for (ZoneState state : overview.zones()) {
      String zone = state.zone().name();
      boolean wanted = onlyZone == null || onlyZone.equals(zone);
      for (int position = 0; wanted && position < state.zone().size(); position++) {
        Member member = state.zone().members().get(position);
        boolean silent = state.silent().get(position);
        if ((silent || !silentOnly) && total++ < limit) {
          sources.add(new SourceJson(member.id(), zone, member.labels(), silent));
        }
      }
    }
    return new SourcePage(total, sources);
  }

  private Future<Reply> retire(ApiRequest request) {
    String id = request.id("source id");
    return gateway
        .write(request, new Command.Retire(List.of(id)))
        .map(done -> Reply.json(new Retirement(id, done.effectiveUs())));
  }

  private Future<Reply> drain(ApiRequest request, boolean draining) {
    String id = request.id("coordinator id");
    return gateway
        .write(request, new Command.Drain(id, draining))
        .map(Reply.json(new Draining(id, draining)));
  }

  private Future<Reply> forget(ApiRequest request) {
    String id = request.id("coordinator id");
    return gateway.write(request, new Command.Forget(id)).map(Reply.json(Map.of("id", id)));
  }

  /** Answered whenever both threads run. Restarting would cure no other trouble. */
  private Future<Reply> liveness() {
    return gateway.ask(CoordinatorApi::nowUs).map(Reply.json(Map.of("status", "alive")));
  }

  private Future<Reply> readiness() {
    return gateway
        .ask(coordinatorApi -> Optional.ofNullable(coordinatorApi.problem()))
        .map(
            problem -> {
              if (problem.isPresent()) {
                throw ApiException.unavailable(problem.get());
              }
              return Reply.json(Map.of("status", "ready"));
            });
  }
}
