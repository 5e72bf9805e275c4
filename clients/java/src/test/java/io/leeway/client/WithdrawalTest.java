package io.leeway.client;

import static io.leeway.client.FakeCoordinator.answer;
import static io.leeway.client.FakeCoordinator.event;
import static io.leeway.client.FakeCoordinator.nowUs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nothing that blocks or throws keeps an expired answer standing. */
@Timeout(value = 15, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WithdrawalTest {
  private static final long LIFE_US = 1_000_000;

  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
  private final Map<String, Answer.Status> held = new ConcurrentHashMap<>();
  private final WatchListener holder = answer -> held.put(answer.query(), answer.status());
  private final LeewayClient.Builder builder = LeewayClient.builder(List.of(coordinator.address()));
  private LeewayClient client = builder.build();
  private volatile boolean hanging;

  @AfterEach
  void stop() {
    testEnded.complete(null);
    client.close();
    coordinator.close();
  }

  @Test
  void anAnswerIsWithdrawnWhileNamesCannotBeLookedUp() throws InterruptedException {
    client = builder.httpClient(withLookUpsThatCanHang()).probeIntervalUs(1_000).build();
    watch(holder, "a");

    hanging = true;

    await(() -> held.get("a") == Answer.Status.UNAVAILABLE);
  }

  @Test
  void anAnswerIsWithdrawnWhileTheTokensSupplierHangs() throws InterruptedException {
    client = builder.token(() -> hangIfTold("secret")).build();
    watch(holder, "a");

    hanging = true;
    coordinator.close();

    await(() -> held.get("a") == Answer.Status.UNAVAILABLE);
  }

  @Test
  void aRequestKeepsItsTimeoutWhileNamesCannotBeLookedUp() {
    client = builder.httpClient(withLookUpsThatCanHang()).timeout(Duration.ofMillis(200)).build();
    hanging = true;

    assertThatThrownBy(client::listQueries).hasMessageContaining("no reply in time");
  }

  @Test
  void everyAnswerIsWithdrawnThoughTheListenerThrowsErrors() throws InterruptedException {
    watch(
        answer -> {
          holder.onAnswer(answer);
          if (answer.status() == Answer.Status.UNAVAILABLE) {
            throw new AssertionError("thrown on purpose by a test");
          }
        },
        "a",
        "b");

    await(() -> !held.containsValue(Answer.Status.BOUNDED));
  }

  @Test
  void anAnswerIsWithdrawnWhileTheListenersOfOtherWatchesHang() throws InterruptedException {
    int others = 8;
    for (int i = 0; i < others; i++) {
      client.watch(List.of("other"), answer -> testEnded.join());
    }
    await(() -> coordinator.openStreams() >= others);
    watch(holder, "a");

    coordinator.opening.add(event("answer", answer("other", "bounded", 100)));
    coordinator.send(event("answer", answer("other", "bounded", 100)));

    await(() -> held.get("a") == Answer.Status.UNAVAILABLE);
  }

  /** Returns once the listener has an answer to each query, which soon expires. */
  private void watch(WatchListener listener, String... queries) throws InterruptedException {
    coordinator.opening.add(event("answer", answer("ready", "unavailable", 100)));
    client.watchAll(
        answer -> {
          if (answer.query().equals("ready")) {
            holder.onAnswer(answer);
          } else if (List.of(queries).contains(answer.query())) {
            listener.onAnswer(answer);
          }
        });
    await(() -> held.containsKey("ready"));
    long expiresUs = nowUs() + LIFE_US;
    for (String query : queries) {
      String answered = event("answer", answer(query, "bounded", 100, expiresUs));
      coordinator.opening.add(answered);
      coordinator.send(answered);
    }
    await(() -> held.size() > queries.length);
    assertThat(held).containsKeys(queries);
  }

  /** The JDK asks for a proxy on the same thread as it looks up a name, just before. */
  private HttpClient withLookUpsThatCanHang() {
    ProxySelector selector =
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI uri) {
            return hangIfTold(List.of(Proxy.NO_PROXY));
          }

          @Override
          public void connectFailed(URI uri, SocketAddress address, IOException failure) {}
        };
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .executor(Runnable::run)
        .proxy(selector)
        .build();
  }

  private <T> T hangIfTold(T result) {
    if (hanging) {
      testEnded.join();
    }
    return result;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      TimeUnit.MILLISECONDS.sleep(10);
    }
  }
}
