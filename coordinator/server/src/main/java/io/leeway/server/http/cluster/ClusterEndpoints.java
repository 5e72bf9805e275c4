package io.leeway.server.http.cluster;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.ClusterOverview.ZoneState;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.RedundancyChecks;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiException.Code;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.redundancy.Redundancy;
import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an operator sees of the fleet and the coordinators, and can do to them. */
public final class ClusterEndpoints {
  /** A replaced process is forgotten as ID@HOST:PORT, and a host's name may have 253 bytes. */
  private static final int LONGEST_NAME_OF_PROCESS = Names.MAX_LENGTH + 260;

  private static final int DEFAULT_SOURCES = 1_000;
  private static final int MAX_SOURCES = 100_000;

  record SourceJson(
      String id,
      String zone,
      Map<String, String> labels,
      boolean silent,
      boolean enrolled,
      @Nullable List<String> metrics,
      @Nullable Long maintenanceUntilUs) {
    static SourceJson of(ZoneState state, int position) {
      Zone zone = state.zone();
      Member member = zone.member(position);
      return new SourceJson(
          member.id(),
          zone.name(),
          member.labels(),
          state.silent().get(position),
          !zone.isOfUnenrolled(),
          member.metrics().open() ? null : member.metrics().names(),
          zone.maintenance().get(member.id()));
    }
  }

  private record Filter(
      boolean silentOnly,
      @Nullable String zone,
      @Nullable String withoutMetric,
      @Nullable TokenNumber joinToken) {
    boolean passes(ZoneState state, int position) {
      return (zone == null || zone.equals(state.zone().name()))
          && (!silentOnly || state.silent().get(position))
          && (joinToken == null || joinToken.gave(state.zone().member(position).salt()))
          && (withoutMetric == null
              || !state.zone().member(position).metrics().includes(withoutMetric));
    }
  }

  record RetiredSource(String id, String zone) {}

  record SourcePage(int total, List<SourceJson> sources) {}

  record Retirement(String id, long effectiveUs) {}

  record Draining(String id, boolean draining) {}

  private static final long AGENT_PATIENCE_US = 2_000_000;

  private final CoordinatorGateway gateway;
  private final RedundancyChecks redundancy;
  private final ApiClock clock;

  public ClusterEndpoints(CoordinatorGateway gateway, RedundancyChecks redundancy, ApiClock clock) {
    this.gateway = gateway;
    this.redundancy = redundancy;
    this.clock = clock;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/status", request -> status(request, routes));
    routes.add(GET, "/v1/sources", request -> listSources(request, routes));
    routes.add(DELETE, "/v1/sources/:id", this::retire);
    routes.add(DELETE, "/v1/sources/:id/silent-senders", this::forgetSenders);
    routes.add(GET, "/v1/retirements", request -> listRetirements());
    routes.add(DELETE, "/v1/retirements", this::confirmRetirements);
    routes.add(PUT, "/v1/coordinators/:id/drain", request -> drain(request, true));
    routes.add(DELETE, "/v1/coordinators/:id/drain", request -> drain(request, false));
    routes.add(DELETE, "/v1/coordinators/:id", this::forget);
    routes.add(DELETE, "/v1/relays", this::forgetRelay);
    for (HttpMethod method : List.of(GET, HttpMethod.HEAD)) {
      routes.add(method, "/healthz", request -> liveness());
      routes.add(method, "/readyz", request -> readiness());
    }
  }

  private Future<Reply> status(ApiRequest request, Routes routes) {
    return redundancy.check().compose(found -> status(request, routes, found));
  }

  private Future<Reply> status(ApiRequest request, Routes routes, Redundancy found) {
    return gateway
        .overviewForStatus()
        .compose(
            seen ->
                routes.offLoop(
                    request, () -> Reply.json(StatusJson.of(seen, found, clock.nowUs()))));
  }

  private Future<Reply> listSources(ApiRequest request, Routes routes) {
    request.allowing("silent", "zone", "without_metric", "join_token", "limit");
    String joinToken = request.parameter("join_token");
    Filter filter =
        new Filter(
            request.flag("silent"),
            request.parameter("zone"),
            request.parameter("without_metric"),
            joinToken == null ? null : TokenNumber.parse(joinToken));
    long limit = Math.min(request.whole("limit", DEFAULT_SOURCES), MAX_SOURCES);
    return gateway
        .overviewOfSilence()
        .compose(seen -> routes.offLoop(request, () -> Reply.json(page(seen, filter, limit))));
  }

  private static SourcePage page(ClusterOverview overview, Filter filter, long limit) {
    List<SourceJson> sources = new ArrayList<>();
    int total = 0;
    for (ZoneState state : overview.zones()) {
      for (Member member : state.zone().members()) {
        int position = state.zone().positionOf(member.id());
        if (filter.passes(state, position) && total++ < limit) {
          sources.add(SourceJson.of(state, position));
        }
      }
    }
    return new SourcePage(total, sources);
  }

  private Future<Reply> retire(ApiRequest request) {
    String id = request.pathPart("id");
    Names.checkText("source id", id);
    return gateway
        .write(request, new Command.Retire(List.of(id)))
        .map(done -> Reply.json(new Retirement(id, done.effectiveUs())));
  }

  private Future<Reply> forgetSenders(ApiRequest request) {
    String id = request.pathPart("id");
    Names.checkText("source id", id);
    long tooLateUs = clock.nowUs() + CatalogTimes.ORDER_TO_FORGET_US;
    return gateway
        .actOnce(request, new FleetChange.NoteForgottenSenders(id), () -> tellAgent(id, tooLateUs))
        .map(Reply.json(Map.of("id", id)));
  }

  /** A coordinator that has been paused may have missed the record of another try. */
  private Future<?> tellAgent(String id, long tooLateUs) {
    return gateway
        .ask(api -> Optional.ofNullable(api.catalog().rosters().zoneOf(id)).map(Zone::number))
        .map(zone -> zone.orElseThrow(() -> new ApiException(Code.NOT_FOUND, "no source " + id)))
        .compose(
            zone ->
                gateway.<Boolean>visitWithin(
                    AGENT_PATIENCE_US,
                    (api, reply) -> {
                      if (api.nowUs() < tooLateUs) {
                        api.dropSilentSenders(id, zone, reply);
                      }
                    }))
        .map(
            isDone -> {
              if (isDone.isEmpty()) {
                throw ApiException.unavailable(
                    "the agent of " + id + " did not reply; if its server is gone, retire it");
              } else if (!isDone.get()) {
                throw new ApiException(
                    Code.CONFLICT, "the agent of " + id + " is too old for this; restart it");
              }
              return true;
            });
  }

  private Future<Reply> listRetirements() {
    return gateway
        .read(
            catalog ->
                catalog.fleet().retirements().unconfirmed().entrySet().stream()
                    .map(one -> new RetiredSource(one.getKey(), one.getValue()))
                    .toList())
        .map(retired -> Reply.json(Map.of("sources", retired)));
  }

  private Future<Reply> confirmRetirements(ApiRequest request) {
    return gateway
        .write(request, new FleetChange.ConfirmRetirements())
        .map(done -> Reply.json(Map.of("revision", done.revision())));
  }

  private Future<Reply> drain(ApiRequest request, boolean draining) {
    String id = request.id("coordinator id");
    return gateway
        .write(request, new Command.Drain(id, draining))
        .map(Reply.json(new Draining(id, draining)));
  }

  private Future<Reply> forget(ApiRequest request) {
    String id = request.pathPart("id");
    Names.checkText("coordinator id", id, LONGEST_NAME_OF_PROCESS);
    // force is off by default, since a coordinator that is only cut off would then answer without
    // writes that are acknowledged. It ends the wait of pending writes, so turn it on once the
    // process has surely stopped. See journal/pending-writes.md.
    boolean force = request.allowing("force").flag("force");
    return gateway.write(request, new Command.Forget(id, force)).map(Reply.json(Map.of("id", id)));
  }

  /** The names are parameters, since a relay's id is any text and is often an address. */
  private Future<Reply> forgetRelay(ApiRequest request) {
    request.allowing("zone", "id");
    String zone = request.parameter("zone");
    String id = request.parameter("id");
    if (zone == null || id == null) {
      throw ApiException.badRequest("give the relay's zone and id");
    }
    return gateway
        .write(request, new Command.ForgetRelay(zone, id))
        .map(Reply.json(Map.of("zone", zone, "id", id)));
  }

  /** Answered whenever both threads run. Restarting would cure no other trouble. */
  private Future<Reply> liveness() {
    return gateway.ask(CoordinatorApi::nowUs).map(Reply.json(Map.of("status", "alive")));
  }

  /** A balancer inside a region that is cut off has no better coordinator to turn to. */
  private Future<Reply> readiness() {
    return gateway
        .ask(api -> Optional.ofNullable(api.answersForItsRegion() ? null : api.problem()))
        .map(
            problem -> {
              if (problem.isPresent()) {
                throw ApiException.unavailable(problem.get());
              }
              return Reply.json(Map.of("status", "ready"));
            });
  }
}
