package io.leeway.server.http.prometheus;

import static io.vertx.core.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.coordinator.ClusterOverview;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.RedundancyChecks;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.http.watch.WatchStreams;
import io.leeway.server.redundancy.Redundancy;
import io.leeway.server.series.Exposition;
import io.vertx.core.Future;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** What a Prometheus scrapes: Leeway's own health and, apart from that, the queries' answers. */
public final class ScrapeEndpoints {
  private static final String TEXT_FORMAT = "text/plain; version=0.0.4; charset=utf-8";

  private final CoordinatorGateway gateway;
  private final RedundancyChecks redundancy;
  private final Meters meters;
  private final WatchStreams streams;
  private final ApiClock clock;

  public ScrapeEndpoints(
      CoordinatorGateway gateway,
      RedundancyChecks redundancy,
      Meters meters,
      WatchStreams streams,
      ApiClock clock) {
    this.gateway = gateway;
    this.redundancy = redundancy;
    this.meters = meters;
    this.streams = streams;
    this.clock = clock;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/metrics", request -> ownMetrics(request, routes));
    routes.add(GET, "/metrics/queries", request -> answers(request, routes));
  }

  private Future<Reply> ownMetrics(ApiRequest request, Routes routes) {
    int watches = streams.count();
    Future<ClusterOverview> overview = gateway.overview();
    Future<Redundancy> found = redundancy.recent();
    return Future.all(overview, found)
        .compose(
            both ->
                render(
                    request,
                    routes,
                    () -> meters.scrape(overview.result(), found.result(), watches)));
  }

  private Future<Reply> answers(ApiRequest request, Routes routes) {
    Set<String> ids = new HashSet<>(request.allowing("query", "share").parameters("query"));
    String share = request.parameter("share");
    if (share != null && !(share.equals("own") && ids.isEmpty())) {
      throw ApiException.badRequest("share must be 'own', and cannot be given with a query");
    }
    return gateway
        .confirmUnlessAny(query -> true)
        .compose(ready -> share == null ? gateway.snapshot(ids) : gateway.snapshotAtHome(request))
        .compose(
            now ->
                render(request, routes, () -> Exposition.of(now.answersByOwner(), clock.nowUs())));
  }

  private static Future<Reply> render(ApiRequest request, Routes routes, Supplier<String> text) {
    return routes.offLoop(request, () -> new Reply(200, TEXT_FORMAT, text.get().getBytes(UTF_8)));
  }
}
