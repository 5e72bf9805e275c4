package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.catalog.Backup.SavedQuery;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiException.Code;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.PackedBody;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.timeline.Timeline;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Saves the catalog, and restores it in a new cluster. A restore that broke off can be repeated.
 */
public final class BackupEndpoints {
  /** A compressed backup is smaller than the catalog that it holds. */
  private static final long MAX_PACKED_BYTES = Runtime.getRuntime().maxMemory() / 5;

  record Restored(int metrics, int sources, int queries) {}

  private record Restoration(Backup backup, Queue<Command> commands) {
    static Restoration of(PackedBody body, boolean isRepeated) throws IOException {
      Backup backup = Backup.read(HeapGuard.of(body.open(), isRepeated));
      return new Restoration(backup, new ArrayDeque<>(backup.commands()));
    }
  }

  /** What a cluster has that may stand in the way of a restore. */
  private record Present(List<StandingQuery> queries, Optional<String> conflict) {
    static Present in(Catalog catalog, Backup backup) {
      return new Present(
          List.copyOf(catalog.queries().values()),
          Stream.concat(
                  Stream.of(backup.beginning()).map(catalog.origin()::problemWith),
                  backup.zones().stream()
                      .map(zone -> catalog.fleet().problemWithRestoring(zone.name(), zone.ids())))
              .filter(Objects::nonNull)
              .findFirst());
    }
  }

  private record Attempt(String key, int checksum) {}

  /** The restores that are under way. It belongs to the API's loop. */
  private final Map<Attempt, Future<Reply>> running = new HashMap<>();

  private final CoordinatorGateway gateway;
  private final Timeline timeline;

  /** A backup is made in memory, so only one is made at a time. */
  private final FairQueue saves;

  public BackupEndpoints(CoordinatorGateway gateway, Timeline timeline, FairQueue saves) {
    this.timeline = timeline;
    this.saves = saves;
    this.gateway = gateway;
  }

  public void addTo(Routes routes) {
    routes.addLarge(GET, "/v1/backup", request -> save(request, routes));
    routes.add(
        PUT,
        "/v1/backup",
        request ->
            request.packed(MAX_PACKED_BYTES).compose(body -> restoreOnce(request, body, routes)));
  }

  /**
   * A long restore can outlast its connection, and the heap has no room for its retry beside it.
   */
  private Future<Reply> restoreOnce(ApiRequest request, PackedBody body, Routes routes) {
    Attempt attempt = new Attempt(request.idempotencyKey(), body.checksum());
    Future<Reply> reply = running.get(attempt);
    if (reply == null) {
      reply =
          gateway
              .<Boolean>visit((api, done) -> done.accept(api.catalog().origin().hasBegunRestore()))
              .compose(
                  isRepeated -> routes.offLoop(request, () -> Restoration.of(body, isRepeated)))
              .compose(restoration -> restore(request, restoration));
      running.put(attempt, reply);
      reply.onComplete(ended -> running.remove(attempt));
    }
    return reply;
  }

  private Future<PackedBody> save(ApiRequest request, Routes routes) {
    return gateway.readWithSlot(
        request,
        saves,
        catalog -> Backup.of(catalog, timeline.cluster(), Clock.SYSTEM.wallUs()),
        copy -> routes.offLoop(request, () -> PackedBody.of(copy.get())));
  }

  /** A restore is judged before it begins, so that one that is refused overtakes no other write. */
  private Future<Reply> restore(ApiRequest request, Restoration restoration) {
    Backup backup = restoration.backup();
    // The writing must not refer to the backup, which would stay in memory beside the catalog.
    Queue<Command> commands = restoration.commands();
    int sources = backup.zones().stream().mapToInt(zone -> zone.sources().size()).sum();
    return gateway
        .read(catalog -> Present.in(catalog, backup))
        .compose(
            present -> {
              requireAllInBackup(present.queries(), backup);
              if (present.conflict().isPresent()) {
                throw new ApiException(Code.CONFLICT, present.conflict().get());
              }
              return gateway.begin(request, BeginWrite.Scope.EVERYTHING, request.sequenceSeen());
            })
        .compose(begun -> gateway.writeLong(request, begun, commands))
        .compose(written -> gateway.read(BackupEndpoints::effectIn))
        .compose(gateway::awaitEffect)
        .map(Reply.json(new Restored(backup.metrics().size(), sources, backup.queries().size())));
  }

  /** Until the restored roster counts, a new query would be answered for a part of the fleet. */
  private static Outcome effectIn(Catalog catalog) {
    long soundUs = catalog.latestSoundStartUs(Clock.SYSTEM.wallUs());
    long startUs = Math.min(catalog.rosters().latestStartUs(), soundUs);
    return new Outcome(Outcome.Kind.DONE, catalog.revision(), startUs, "");
  }

  /** Restoring into a cluster that is in use would bring back old settings and retired sources. */
  private static void requireAllInBackup(List<StandingQuery> present, Backup backup) {
    Map<String, Long> saved =
        backup.queries().stream()
            .collect(Collectors.toMap(SavedQuery::id, SavedQuery::revision, Math::max));
    for (StandingQuery query : present) {
      if (!query.isAlertRanking()
          && !query.isOfSteps()
          && saved.getOrDefault(query.id(), 0L) != query.revision()) {
        throw new ApiException(
            Code.CONFLICT,
            "the query %s here is not the backup's; restore into a new cluster, or delete it first"
                .formatted(query.id()));
      }
    }
  }
}
