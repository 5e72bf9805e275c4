package io.leeway.client;

import static io.leeway.client.FakeCoordinator.answer;
import static io.leeway.client.FakeCoordinator.event;
import static io.leeway.client.FakeCoordinator.nowUs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class WatchTest {
  private static final int CROWD = 5 * ConnectionLimiter.AT_A_TIME;

  private final FakeCoordinator first = new FakeCoordinator();
  private final FakeCoordinator second = new FakeCoordinator();
  private final LeewayClient client =
      LeewayClient.builder(List.of(first.address(), second.address())).build();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final WatchListener listener =
      new WatchListener() {
        @Override
        public void onAnswer(Answer answer) {
          heard.add(answer.query() + " " + answer.status() + " " + answer.timestampUs());
        }

        @Override
        public void onEstimate(Estimate estimate) {
          heard.add(estimate.query() + " about " + estimate.value());
        }

        @Override
        public void onNotice(Notice notice) {
          heard.add(notice.query() + " spike " + notice.lo());
        }

        @Override
        public void onDenied(LeewayException refusal) {
          heard.add("refused as " + refusal.code());
        }

        @Override
        public void onDeleted(String query) {
          heard.add(query + " deleted");
        }
      };

  @AfterEach
  void stop() {
    client.close();
    first.close();
    second.close();
  }

  @Test
  void endsIfEveryCoordinatorFindsItTooLarge() throws InterruptedException {
    refuseAsTooLarge();
    client.watch(List.of("a"), listener);

    expect("refused as too_large");
  }

  @Test
  void endsIfItGrowsTooLargeWhileAStreamIsOpen() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 200));
    second.opening.addAll(first.opening);
    Watch watch = client.watch(List.of("a"), listener);
    expect("a bounded 200");

    refuseAsTooLarge();
    watch.add("b");

    expect("a unavailable 200", "refused as too_large");
  }

  private void refuseAsTooLarge() {
    String refusal = "{\"error\":{\"code\":\"too_large\",\"message\":\"watch fewer\"}}";
    first.replyWith(413, refusal);
    second.replyWith(413, refusal);
  }

  @Test
  void movesOffAPausedCoordinatorWithoutRepeatingOrGoingBack() throws InterruptedException {
    String replayed = answered("a", "bounded", 200);
    first.opening.addAll(List.of(replayed, answered("b", "bounded", 200)));
    client.watch(List.of("a", "b"), listener);
    expect("a bounded 200", "b bounded 200");

    second.opening.addAll(
        List.of(replayed, answered("b", "bounded", 100), answered("b", "widened", 300)));
    first.paused = true;

    expect("b widened 300");
  }

  @Test
  void movesOffADeadCoordinator() throws InterruptedException {
    watchOnFirst();
    second.opening.add(answered("a", "bounded", 200));

    first.close();

    expect("a bounded 200");
  }

  @Test
  void movesOffAnUnhealthyCoordinatorBehindALoadBalancer() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 100));
    try (LeewayClient balanced = LeewayClient.builder(List.of(first.address())).build()) {
      balanced.watch(List.of("a"), listener);
      expect("a bounded 100");
      first.opening.add(answered("a", "bounded", 200));
      first.makeOpenStreamsUnhealthy();
      expect("a bounded 200");
    }
  }

  @Test
  void movesOffAnUnhealthyCoordinator() throws InterruptedException {
    watchOnFirst();
    second.opening.add(answered("a", "bounded", 200));

    first.healthy = false;

    expect("a bounded 200");
    await(() -> first.openStreams() == 0);
  }

  @Test
  void returnsToItsFirstCoordinatorOnceThatIsHealthyAgain() throws InterruptedException {
    first.healthy = false;
    second.opening.add(answered("a", "bounded", 200));
    try (LeewayClient homing =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .probeIntervalUs(200_000)
            .build()) {
      homing.watch(List.of("a"), listener);
      expect("a bounded 200");
      assertThat(heard.poll(1, TimeUnit.SECONDS)).isNull();

      first.opening.add(answered("a", "bounded", 300));
      first.healthy = true;

      expect("a bounded 300");
      await(() -> second.openStreams() == 0);
    }
  }

  @Test
  void movesToAMuchNearerCoordinatorAndStaysThere() throws InterruptedException {
    first.roundTripMs = 350;
    first.opening.add(answered("a", "bounded", 100));
    second.opening.add(answered("a", "bounded", 200));
    try (LeewayClient measuring =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .probeIntervalUs(200_000)
            .build()) {
      measuring.watch(List.of("a"), listener);
      expect("a bounded 100", "a bounded 200");
      await(() -> first.openStreams() == 0);

      first.opening.add(answered("a", "bounded", 300));
      assertThat(heard.poll(1, TimeUnit.SECONDS)).isNull();
    }
  }

  @Test
  void keepsAStreamThatSpeaksAgainBeforeAnotherCoordinatorHasAnswered()
      throws InterruptedException {
    second.paused = true;
    watchOnFirst();

    first.paused = true;
    await(() -> !second.requests.isEmpty());
    first.paused = false;
    first.send(answered("a", "bounded", 200));

    expect("a bounded 200");
    assertThat(first.requests).hasSize(1);
  }

  @Test
  void oneDelayedHeartbeatDoesNotReplaceAStream() throws InterruptedException {
    watchOnFirst();
    Thread.sleep(1_200);

    first.send(event("heartbeat", "{\"now_us\":%d,\"healthy\":true}".formatted(nowUs() - 700_000)));

    Thread.sleep(300);
    assertThat(first.requests).hasSize(1);
  }

  @Test
  void showsWhatUnhealthyCoordinatorsSayWhenThereIsNoOther() throws InterruptedException {
    for (FakeCoordinator coordinator : List.of(first, second)) {
      coordinator.healthy = false;
      coordinator.opening.add(answered("a", "widened", 100));
    }
    client.watch(List.of("a"), listener);
    expect("a widened 100");

    second.opening.add(answered("a", "bounded", 200));
    second.healthy = true;
    second.send(answered("a", "bounded", 200));

    expect("a bounded 200");
  }

  @Test
  void watchesDoNotKeepCallingCoordinatorsThatAreKnownToBeUnhealthy() throws InterruptedException {
    try (LeewayClient other =
        LeewayClient.builder(List.of(second.address(), first.address())).build()) {
      for (int i = 0; i < CROWD; i++) {
        client.watch(List.of("a"), listener);
        other.watch(List.of("a"), listener);
      }
      await(() -> first.openStreams() + second.openStreams() == 2 * CROWD);
      int before = first.requests.size() + second.requests.size();

      first.healthy = false;
      second.healthy = false;
      Thread.sleep(2_000);

      assertThat(first.requests.size() + second.requests.size() - before).isLessThan(2 * CROWD);
    }
  }

  @Test
  void aCrowdOfWatchesMovesOffAPausedCoordinator() throws InterruptedException {
    first.paused = true;

    for (int i = 0; i < CROWD; i++) {
      client.watch(List.of("a"), listener);
    }

    await(() -> second.openStreams() == CROWD);
  }

  @Test
  void withdrawsAnAnswerThatExpiresWhileNoCoordinatorIsLeft() throws InterruptedException {
    watchOnFirst();
    first.send(event("answer", answer("a", "bounded", 200, nowUs() + 2_500_000)));
    expect("a bounded 200");

    first.close();
    second.close();

    expect("a unavailable 200");
  }

  @Test
  void anAnswerThatSatInABufferIsNotTakenAsCurrent() throws InterruptedException {
    watchOnFirst();

    first.lagUs = 10_000_000;
    first.send(
        event("heartbeat", "{\"now_us\":%d,\"healthy\":true}".formatted(nowUs() - first.lagUs))
            + event("answer", answer("a", "bounded", 200, nowUs() - first.lagUs + 3_000_000)));

    expect("a unavailable 200");
  }

  @Test
  void aStreamThatLagsIsReplaced() throws InterruptedException {
    watchOnFirst();
    first.opening.add(answered("a", "bounded", 200));

    first.lagUs = 1_000_000;

    expect("a bounded 200");
  }

  @Test
  void aLagThatNewStreamsDoNotCureCostsOnlyAFewOfThem() throws InterruptedException {
    watchOnFirst();
    int before = first.requests.size();

    first.lagUs = 1_000_000;
    Thread.sleep(5_500);

    assertThat(first.requests.size() - before).isBetween(1, 3);
    second.opening.add(answered("a", "bounded", 200));
    first.close();
    expect("a bounded 200");
  }

  @Test
  void theQueriesChangeWithoutDisturbingTheOthers() throws InterruptedException {
    Watch watch = watchOnFirst();
    first.opening.add(answered("b", "bounded", 50));

    watch.add("b");
    expect("b bounded 50");
    watch.remove("b");
    first.opening.add(answered("b", "bounded", 200));
    first.opening.add(answered("a", "bounded", 200));
    first.send(answered("b", "bounded", 200) + answered("a", "bounded", 200));
    expect("a bounded 200");

    watch.remove("a");
    await(() -> first.openStreams() == 0);
    watch.add("a");
    expect("a bounded 200");
  }

  @Test
  void aWatchDoesNotGoBackBehindARead() throws InterruptedException {
    watchOnFirst();
    first.replyWith(200, answer("a", "bounded", 300));
    client.freshAnswer("a");

    first.send(answered("a", "bounded", 200));

    expect("a bounded 300");
  }

  @Test
  void dropsANoticeAboutAnEarlierRevisionThanItsAnswers() throws InterruptedException {
    watchOnFirst();
    String spike =
        """
        {"query":"a","revision":%d,"source":"s","from_us":1,"until_us":2,"lo":%s}""";

    first.send(answered("a", "bounded", 300));
    first.send(event("notice", spike.formatted(6, 1.5)) + event("notice", spike.formatted(7, 2.5)));

    expect("a bounded 300", "a spike 2.5");
  }

  @Test
  void passesOnNoticesOnceAndDeletions() throws InterruptedException {
    watchOnFirst();
    String spike =
        event(
            "notice", "{\"query\":\"a\",\"source\":\"s\",\"from_us\":1,\"until_us\":2,\"lo\":7.5}");

    first.send(spike + spike + event("novelty", "{}") + event("deleted", "{\"query\":\"a\"}"));

    expect("a spike 7.5", "a deleted");
  }

  @Test
  void passesOnOnlyEstimatesThatFollowTheBoundedAnswerThatIsHeld() throws InterruptedException {
    first.opening.addAll(List.of(answered("a", "bounded", 200), answered("b", "widened", 200)));
    client.watch(List.of("a", "b"), listener);
    expect("a bounded 200", "b widened 200");

    first.send(estimated("a", 100, 1) + estimated("b", 200, 2) + estimated("a", 200, 3));

    expect("a about 3.0");
  }

  private static String estimated(String query, long answerUs, int value) {
    return event(
        "estimate",
        "{\"query\":\"%s\",\"at_us\":300,\"answer_us\":%d,\"value\":%d}"
            .formatted(query, answerUs, value));
  }

  @Test
  void outlivesAListenerThatThrows() throws InterruptedException {
    first.opening.addAll(List.of(answered("a", "bounded", 100), answered("b", "bounded", 100)));

    client.watchAll(
        answer -> {
          listener.onAnswer(answer);
          if (answer.query().equals("a")) {
            throw new IllegalStateException("thrown on purpose by a test");
          }
        });

    expect("a bounded 100", "b bounded 100");
  }

  private Watch watchOnFirst() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 100));
    Watch watch = client.watch(List.of("a"), listener);
    expect("a bounded 100");
    return watch;
  }

  private static String answered(String query, String status, long timestampUs) {
    return event("answer", answer(query, status, timestampUs));
  }

  private void expect(String... calls) throws InterruptedException {
    for (String call : calls) {
      assertThat(heard.poll(20, TimeUnit.SECONDS)).isEqualTo(call);
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  @Test
  void anIdThatNoQueryCanHaveIsRefusedAndHarmsNoOther() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 100));
    Watch watch = client.watch(List.of("a"), listener);
    expect("a bounded 100");

    for (String id : List.of("", "x".repeat(101), "é".repeat(51), "a\nb", "\ud800")) {
      assertThatIllegalArgumentException().isThrownBy(() -> watch.add(id));
      assertThatIllegalArgumentException().isThrownBy(() -> client.watch(List.of(id), listener));
    }
    watch.add("x".repeat(100));

    second.opening.add(answered("a", "bounded", 200));
    first.close();
    expect("a bounded 200");
  }

  @Test
  void frequentChangesLetEachStreamDeliverItsFirstAnswers() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 100));
    Stream<String> yetToCome = IntStream.range(0, 1_000).mapToObj(n -> "q" + n);
    Watch watch = client.watch(Stream.concat(Stream.of("a"), yetToCome).toList(), listener);
    expect("a bounded 100");

    long startUs = FakeCoordinator.nowUs();
    for (int n = 0; n < 400; n++) {
      watch.add("added" + n);
      first.send(answered("q" + n, "bounded", 100));
      Thread.sleep(2);
    }

    long heartbeats = (FakeCoordinator.nowUs() - startUs) / 50_000;
    assertThat((long) first.requests.size()).isLessThan(heartbeats / 2);
  }

  @Test
  void aSlowListenerSkipsToTheNewestAnswer() throws InterruptedException {
    for (int timestampUs = 1; timestampUs <= 100; timestampUs++) {
      first.opening.add(answered("a", "bounded", timestampUs));
    }
    CountDownLatch sawNewest = new CountDownLatch(1);

    client.watch(
        List.of("a"),
        answer -> {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
          if (answer.timestampUs() == 100) {
            sawNewest.countDown();
          }
        });

    assertThat(sawNewest.await(3, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aSlowListenerOfManyQueriesIsNotToldThatRenewedAnswersHaveExpired()
      throws InterruptedException {
    List<String> ids = IntStream.range(0, 20).mapToObj(number -> "q" + number).toList();
    client.watch(
        ids,
        answer -> {
          heard.add(answer.status().toString());
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
        });

    while (heard.size() < 2 * ids.size()) {
      ids.forEach(
          id -> first.send(event("answer", answer(id, "bounded", nowUs(), nowUs() + 2_000_000))));
      Thread.sleep(300);
    }

    assertThat(heard).containsOnly("bounded");
  }

  @Test
  void leavesEachOfManySilentCoordinatorsAtOnce() throws InterruptedException {
    first.opening.add(answered("a", "bounded", 0));
    client.watch(List.of("a"), listener);
    expect("a bounded 0");

    for (int move = 1; move <= 6; move++) {
      FakeCoordinator next = move % 2 == 1 ? second : first;
      next.opening.add(answered("a", "bounded", move));
      first.paused = next != first;
      second.paused = next != second;

      assertThat(heard.poll(4, TimeUnit.SECONDS)).isEqualTo("a bounded " + move);
    }
  }
}
