package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.FleetChange.EndMaintenance;
import io.leeway.catalog.state.FleetChange.ExtendMaintenance;
import io.leeway.catalog.state.FleetChange.StartMaintenance;
import io.leeway.catalog.state.MaintenanceWindow;
import io.leeway.catalog.state.Outcome;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Body;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Takes sources out of every query for a time. A write is answered once it is in effect. */
public final class MaintenanceEndpoints {
  record Started(@JsonUnwrapped MaintenanceWindow window, long effectiveUs) {}

  record Ended(String name, long effectiveUs) {}

  private static final String JOB = "job";

  private final CoordinatorGateway gateway;

  public MaintenanceEndpoints(CoordinatorGateway gateway) {
    this.gateway = gateway;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/maintenance", request -> list(request, routes));
    routes.add(PUT, "/v1/maintenance/:id", request -> start(request, routes));
    routes.add(PUT, "/v1/maintenance/:id/until", this::extend);
    routes.add(DELETE, "/v1/maintenance/:id", this::end);
  }

  private Future<Reply> list(ApiRequest request, Routes routes) {
    return gateway
        .read(catalog -> List.copyOf(catalog.fleet().maintenance().windows().values()))
        .compose(windows -> routes.offLoop(request, () -> Reply.json(Map.of("windows", windows))));
  }

  private Future<Reply> start(ApiRequest request, Routes routes) {
    String name = request.id("maintenance name");
    return request
        .body("duration_ms", "sources", "selector")
        .compose(body -> routes.offLoop(request, () -> command(name, body, request.owner())))
        .compose(this::checkLabels)
        .compose(command -> write(request, command))
        .compose(done -> acknowledge(name, done));
  }

  private Future<Reply> extend(ApiRequest request) {
    String name = request.id("maintenance name");
    return request
        .body("duration_ms")
        .map(body -> new ExtendMaintenance(name, durationUsOf(body), request.owner()))
        .compose(command -> gateway.writeCostly(request, command))
        .compose(done -> acknowledge(name, done));
  }

  private Future<Reply> acknowledge(String name, Outcome done) {
    return find(name)
        .compose(
            window ->
                gateway.awaitEffect(done).map(Reply.json(new Started(window, done.effectiveUs()))));
  }

  private static long durationUsOf(Body body) {
    return TimeUnit.MILLISECONDS.toMicros(body.whole("duration_ms"));
  }

  /** Every server passes {@code !=} on a label that only series have, or that is misspelt. */
  private Future<StartMaintenance> checkLabels(StartMaintenance start) {
    Selector selector = start.selector();
    if (selector == null) {
      return Future.succeededFuture(start);
    }
    // A label that the local copy lacks may be that of a server which has just enrolled.
    return gateway
        .ask(api -> problemWith(selector, api.catalog()))
        .compose(
            local ->
                local.isEmpty()
                    ? Future.succeededFuture(local)
                    : gateway.read(catalog -> problemWith(selector, catalog)))
        .map(
            problem -> {
              if (problem.isPresent()) {
                throw ApiException.badRequest(
                    problem.get()
                        + "; select by the servers' own labels, not by those of their series");
              }
              return start;
            });
  }

  private static Optional<String> problemWith(Selector selector, Catalog catalog) {
    Roster roster = catalog.rosters().latest();
    return selector.matchers().stream()
        .map(Matcher::label)
        .filter(roster::lacksLabel)
        .findFirst()
        .map(label -> "no server has the label " + label)
        .or(() -> takenWithoutJob(selector, roster).map(id -> id + " has no label job of its own"));
  }

  /** Finds a server that passes the tests of job only since it leaves that label to its inputs. */
  private static Optional<String> takenWithoutJob(Selector selector, Roster roster) {
    List<Matcher> ofJob =
        selector.matchers().stream().filter(test -> test.label().equals(JOB)).toList();
    if (ofJob.isEmpty() || !ofJob.stream().allMatch(test -> test.accepts(""))) {
      return Optional.empty();
    }
    // No budget has yet been charged for regular expressions, so they are taken to pass.
    Selector plain =
        new Selector(
            selector.matchers().stream().filter(test -> test.instructions() == 0).toList());
    return roster.zones().stream()
        .filter(zone -> !zone.isOfUnenrolled())
        .flatMap(zone -> zone.members().stream())
        .filter(
            member ->
                member.metrics().inputs()
                    && member.label(JOB).isEmpty()
                    && member.isSelectedBy(plain))
        .map(Member::id)
        .findFirst();
  }

  /** A window of more than one source may involve every zone. */
  private Future<Outcome> write(ApiRequest request, StartMaintenance start) {
    return start.selector() == null && start.sources().size() <= 1
        ? gateway.write(request, start)
        : gateway.writeCostly(request, start);
  }

  private static StartMaintenance command(String name, Body body, String owner) {
    return new StartMaintenance(
        name,
        body.has("sources") ? body.texts("sources") : List.of(),
        body.has("selector") ? Selector.parse(body.text("selector")) : null,
        durationUsOf(body),
        owner);
  }

  private Future<MaintenanceWindow> find(String name) {
    return gateway
        .ask(api -> Optional.ofNullable(api.catalog().fleet().maintenance().windows().get(name)))
        .map(
            found ->
                found.orElseThrow(
                    () ->
                        new ApiException(
                            ApiException.Code.CONFLICT,
                            "the window was started, but has already ended")));
  }

  private Future<Reply> end(ApiRequest request) {
    String name = request.id("maintenance name");
    return gateway
        .write(request, new EndMaintenance(name, request.owner()))
        .compose(
            done -> gateway.awaitEffect(done).map(Reply.json(new Ended(name, done.effectiveUs()))));
  }
}
