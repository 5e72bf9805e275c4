package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Edit;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The sources that are expected. A load that broke off can be repeated. */
public final class InventoryEndpoints {
  /** A load needs several times its size: once as it is read, and again as it is compared. */
  private static final long MAX_BODY_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private record Load(TargetGroups listed, boolean isForced, boolean retires) {}

  private final CoordinatorGateway gateway;
  private final Routes routes;

  public InventoryEndpoints(CoordinatorGateway gateway, Routes routes) {
    this.gateway = gateway;
    this.routes = routes;
  }

  public void addRoutes() {
    routes.add(GET, "/v1/inventory", this::list);
    routes.add(PUT, "/v1/inventory", this::load);
    routes.add(
        DELETE,
        "/v1/inventory",
        request -> replace(request, new Load(new TargetGroups(), true, false)));
  }

  private Future<Reply> list(ApiRequest request) {
    return gateway
        .readCostly(request, catalog -> List.copyOf(catalog.fleet().inventory().keySet()))
        .compose(ids -> routes.offLoop(request, () -> Reply.json(Map.of("sources", ids))));
  }

  private Future<Reply> load(ApiRequest request) {
    // force lets a large change through; there is no figure for that gain. It is off by default
    // because an inventory that is cut off looks the same. Turn it on for one load that has been
    // checked. See journal/bugs/bug-213-yaml-inventory.md.
    boolean forced = request.allowing("force", "id_label", "retire").flag("force");
    // retire ends the widening that an autoscaler's crashed servers cause. It is off by default
    // because a list that is kept by hand proves nothing of a silent server. Turn it on for an
    // inventory that follows the autoscaler. See journal/edges-fail-aloud.md.
    boolean retires = request.flag("retire");
    String idLabel = request.parameter("id_label");
    return request.stream(MAX_BODY_BYTES)
        .compose(
            json -> routes.offLoop(request, () -> requireSome(new TargetGroups(json, idLabel))))
        .compose(listed -> replace(request, new Load(listed, forced, retires)));
  }

  /** A load is judged before it begins, so that one that is refused overtakes no other. */
  private Future<Reply> replace(ApiRequest request, Load load) {
    return compare(request, load)
        .compose(change -> routes.offLoop(request, () -> judge(request, change, load.isForced())))
        .compose(seen -> begin(request, load, seen));
  }

  /**
   * Returns the sequence that the load follows. One that repeats what is in force needs none from
   * its client, and follows the catalog as it was compared.
   */
  private static OptionalLong judge(ApiRequest request, InventoryChange change, boolean forced) {
    if (!forced) {
      requirePlausible(change);
    }
    return request.sequenceSeen().isEmpty() && change.listsTheSame()
        ? OptionalLong.of(change.comparedAt())
        : request.sequenceSeen();
  }

  private Future<Reply> begin(ApiRequest request, Load load, OptionalLong seen) {
    return gateway
        .begin(request, BeginWrite.Scope.INVENTORY, seen)
        .compose(
            begun ->
                compare(request, load)
                    .compose(
                        change -> {
                          if (!seen.equals(request.sequenceSeen()) && !change.listsTheSame()) {
                            throw new ApiException(
                                ApiException.Code.SEQUENCE_REQUIRED,
                                "this try changed nothing, since another load came first");
                          }
                          return apply(request, begun, change);
                        }));
  }

  private Future<InventoryChange> compare(ApiRequest request, Load load) {
    Future<Optional<ClusterOverview>> overview =
        load.retires()
            ? gateway.overviewOfSilence().map(Optional::of)
            : Future.succeededFuture(Optional.empty());
    return overview.compose(
        seen ->
            gateway
                .readCostly(request, InventoryChange.Current::of)
                .compose(
                    current ->
                        routes.offLoop(
                            request,
                            () -> new InventoryChange(current, load.listed(), seen.orElse(null)))));
  }

  /**
   * The reply is made first, since a refusal for want of a worker says that nothing was changed.
   */
  private Future<Reply> apply(ApiRequest request, long begun, InventoryChange change) {
    return routes
        .offLoop(request, () -> Reply.json(change.summary()))
        .compose(
            reply ->
                routes
                    .offLoop(request, change::commands)
                    .compose(commands -> gateway.writeAll(request, begun, commands))
                    // A load that finds nothing left to do may repeat one that is pending.
                    .compose(done -> gateway.requireAcknowledged(List.of(Edit.INVENTORY)))
                    .compose(acknowledged -> gateway.awaitLatestRoster())
                    .map(reply));
  }

  private static TargetGroups requireSome(TargetGroups listed) {
    if (listed.isEmpty()) {
      throw ApiException.badRequest(
          "the inventory has no targets, so the last one stays; to expect nobody, clear it");
    }
    return listed;
  }

  private static void requirePlausible(InventoryChange change) {
    String doubt = change.doubt();
    if (doubt != null) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "the inventory was not loaded: " + doubt + ". If it is right, force it");
    }
  }
}
