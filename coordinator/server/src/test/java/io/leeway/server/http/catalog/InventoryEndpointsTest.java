package io.leeway.server.http.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.coordinator.Coordinator;
import io.leeway.network.Newcomers;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.LoneCoordinator;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.Connections;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test plays the catalog's log, and the clock by which work waits for a worker. */
class InventoryEndpointsTest implements CatalogLog, Clock {
  private final Vertx vertx = Vertx.vertx();
  private final Context context = vertx.getOrCreateContext();
  private final Executor loop = work -> context.runOnContext(unused -> work.run());
  private final Coordinator coordinator = LoneCoordinator.on(this);
  private long entries;
  private long waitedUs;

  @AfterEach
  void close() {
    vertx.close().await();
  }

  @Test
  void aLoadThatWasMadeIsNotRefusedForWantOfAWorker() throws Exception {
    HttpRequest.Builder inventory =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + serve() + "/v1/inventory"));

    HttpResponse<String> load =
        send(
            inventory
                .copy()
                .header("Content-Type", "application/json")
                .header("Leeway-After-Sequence", "0")
                .PUT(BodyPublishers.ofString("[{\"targets\":[\"a0\"]}]")));

    assertThat(load.statusCode()).as(load.body()).isEqualTo(200);
    assertThat(send(inventory).body()).contains("waited too long");
  }

  private int serve() {
    ApiClock clock = new ApiClock(Clock.SYSTEM);
    Connections connections = new Connections(Long.MAX_VALUE, new Newcomers());
    Routes routes =
        new Routes(vertx, null, connections, new FairQueue(1, loop, this), clock, () -> 0);
    CoordinatorGateway gateway =
        new CoordinatorGateway(coordinator.coordinatorApi(), loop, loop, vertx, loop, clock);
    new InventoryEndpoints(gateway, routes).addRoutes();
    vertx.setPeriodic(5, timer -> coordinator.poll());
    return vertx
        .createHttpServer()
        .requestHandler(routes::handle)
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .build()
        .send(request.build(), BodyHandlers.ofString());
  }

  /** From when the catalog has an inventory, all work waits too long. */
  @Override
  public long monotonicUs() {
    if (!coordinator.coordinatorApi().catalog().fleet().inventory().isEmpty()) {
      waitedUs += TimeUnit.MINUTES.toMicros(1);
    }
    return waitedUs;
  }

  @Override
  public long wallUs() {
    return waitedUs;
  }

  @Override
  public void append(byte[] entry) {
    loop.execute(() -> coordinator.logListener().onEntry(++entries, entry));
  }

  @Override
  public void confirm(long token) {
    loop.execute(() -> coordinator.logListener().onCurrent(token));
  }

  @Override
  public void compact(long index, byte[] snapshot) {}
}
