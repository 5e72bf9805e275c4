package io.leeway.server.http.prometheus;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.network.Newcomers;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.Connections;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PrometheusRoutesTest {
  private final Vertx vertx = Vertx.vertx();

  @AfterEach
  void close() {
    vertx.close().await();
  }

  @Test
  @SuppressWarnings("NullAway") // The endpoint asks neither the coordinator nor the history.
  void aBusyClusterSaysWhenToRetry() throws Exception {
    Routes routes =
        new Routes(
            vertx,
            null,
            new Connections(Long.MAX_VALUE, new Newcomers()),
            new FairQueue(1, Runnable::run, Clock.SYSTEM),
            new ApiClock(Clock.SYSTEM),
            () -> 0);
    new PrometheusRoutes(routes, null, null)
        .addGet(
            "/busy", (request, form) -> Future.failedFuture(ApiException.busy("no", 1_200_000)));
    int port =
        vertx
            .createHttpServer()
            .requestHandler(routes::handle)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    HttpResponse<String> response =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .build()
            .send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/busy")).build(),
                BodyHandlers.ofString());

    assertThat(response.body()).contains("\"errorType\":\"unavailable\"");
    assertThat(response.headers().firstValue("Retry-After")).contains("2");
  }
}
