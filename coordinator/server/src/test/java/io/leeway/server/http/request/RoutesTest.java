package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.network.Newcomers;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private final Vertx vertx = Vertx.vertx();
  private final AtomicLong nowUs = new AtomicLong();

  /** Each reading is a microsecond after the last, so a second reading would show in the stamp. */
  private final Clock ticking =
      new Clock() {
        @Override
        public long monotonicUs() {
          return 0;
        }

        @Override
        public long wallUs() {
          return nowUs.incrementAndGet();
        }
      };

  @AfterEach
  void close() {
    vertx.close().await();
  }

  @Test
  void sendsAReplyInItsLastMicrosecond() throws Exception {
    HttpResponse<String> response = readReplyThatExpiresAt(1_002);

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Leeway-Now-Us")).contains("1001");
    assertThat(response.headers().firstValue("Connection")).isEmpty();
  }

  @Test
  void refusesAReplyThatExpiresBetweenItsMakingAndItsStamp() throws Exception {
    HttpResponse<String> response = readReplyThatExpiresAt(1_001);

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("expired before it could be sent");
  }

  @Test
  void endsTheConnectionOfARequestThatItCannotServeSoThatABalancerChoosesAnew() throws Exception {
    assertThat(readReplyThatExpiresAt(1_001).headers().firstValue("Connection")).contains("close");
  }

  @Test
  void aBusyClusterSaysWhenToRetryAndKeepsTheConnection() throws Exception {
    HttpResponse<String> response = read(Future.failedFuture(ApiException.busy("busy", 1_200_000)));

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("Retry-After")).contains("2");
    assertThat(response.headers().firstValue("Connection")).isEmpty();
  }

  private HttpResponse<String> readReplyThatExpiresAt(long expiresUs) throws Exception {
    return read(Future.succeededFuture(Reply.json("an answer").expiringAt(expiresUs)));
  }

  /** Reads a reply that is made at 1,000 us. */
  private HttpResponse<String> read(Future<Reply> reply) throws Exception {
    Routes routes =
        new Routes(
            vertx,
            null,
            new Connections(Long.MAX_VALUE, new Newcomers()),
            new FairQueue(1, Runnable::run, Clock.SYSTEM),
            new ApiClock(ticking),
            () -> 0);
    routes.add(
        HttpMethod.GET,
        "/answer",
        request -> {
          nowUs.set(1_000);
          return reply;
        });
    int port =
        vertx
            .createHttpServer()
            .requestHandler(routes::handle)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    URI uri = URI.create("http://127.0.0.1:" + port + "/answer");
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .build()
        .send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
  }
}
