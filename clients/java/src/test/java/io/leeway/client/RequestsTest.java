package io.leeway.client;

import static io.leeway.client.FakeCoordinator.answer;
import static io.leeway.client.FakeCoordinator.nowUs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.client.LeewayException.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestsTest {
  private static final String REGISTERED =
      "{\"id\":\"q\",\"query\":\"sum(x) within 1\",\"revision\":9}";
  private static final String NO_QUORUM =
      "{\"error\":{\"code\":\"no_quorum\",\"message\":\"no quorum\"}}";

  private final FakeCoordinator first = new FakeCoordinator();
  private final FakeCoordinator second = new FakeCoordinator();
  private final LeewayClient client =
      LeewayClient.builder(List.of(first.address(), second.address())).build();

  @AfterEach
  void stop() {
    first.close();
    second.close();
  }

  @Test
  void aWriteMovesPastAPausedCoordinatorUnderTheSameKey() {
    first.paused = true;
    second.replyWith(200, REGISTERED);

    assertThat(client.putQuery("q", "sum(x) within 1"))
        .isEqualTo(new Query("q", "sum(x) within 1", 9, "", Map.of(), Map.of(), List.of()));

    assertThat(second.requests.get(0).idempotencyKey()).isNotBlank();
    assertThat(first.requests.get(0)).isEqualTo(second.requests.get(0));
  }

  @Test
  void aWriteThatStaysPendingSaysSoThoughAnotherCoordinatorIsCutOff() {
    first.replyWith(
        503, "{\"error\":{\"code\":\"uncertain\",\"message\":\"saved\",\"pending\":true}}");
    second.replyWith(503, NO_QUORUM);
    LeewayClient brief =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .timeout(Duration.ofSeconds(3))
            .build();

    assertThatThrownBy(() -> brief.deleteQuery("q"))
        .isInstanceOfSatisfying(
            LeewayException.class, failure -> assertThat(failure.isPending()).isTrue())
        .hasMessage("saved");
  }

  @Test
  void aBusyClusterIsAskedAgainWhenItSays() {
    first.busyReplies = 1;
    first.replyWith(200, REGISTERED);
    long beganUs = nowUs();

    assertThat(client.putQuery("q", "sum(x) within 1").revision()).isEqualTo(9);

    assertThat(nowUs() - beganUs).isGreaterThanOrEqualTo(1_000_000);
    assertThat(first.requests).hasSize(2).containsOnly(first.requests.get(0));
  }

  @Test
  void aClusterThatStaysBusyPastTheTimeoutSaysWhenToTryAgain() {
    first.busyReplies = Integer.MAX_VALUE;
    first.retryAfterSeconds = 3_600;

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(() -> client.putQuery("q", "sum(x) within 1"))
        .satisfies(e -> assertThat(e.retryAfter()).hasValue(Duration.ofHours(1)));
  }

  /** Bug 6950. The timeout ends the second attempt, which the coordinator never answers. */
  @Test
  void aRetryThatTheTimeoutCutsShortStillSaysWhenToTryAgain() {
    first.busyReplies = 1;
    first.retryAfterSeconds = 3;
    first.pausesAfterBusyReplies = true;
    second.paused = true;
    LeewayClient impatient =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .timeout(Duration.ofMillis(4_500))
            .build();

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(() -> impatient.putQuery("q", "sum(x) within 1"))
        .satisfies(e -> assertThat(e.retryAfter()).hasValue(Duration.ofSeconds(3)));
  }

  @Test
  void aSlowAttemptStillCountsAfterTheNextHasBegun() {
    first.slownessMs = 1_500;
    first.replyWith(200, REGISTERED);
    second.paused = true;

    assertThat(client.putQuery("q", "sum(x) within 1").revision()).isEqualTo(9);

    assertThat(first.requests).hasSize(1);
  }

  @Test
  void theNextWriteAvoidsTheCoordinatorThatFailedAndHasANewKey() {
    first.replyWith(503, NO_QUORUM);
    second.replyWith(200, REGISTERED);

    client.putQuery("q", "sum(x) within 1");
    client.putQuery("q", "sum(x) within 1");

    assertThat(first.requests).hasSize(1);
    assertThat(second.requests)
        .extracting(FakeCoordinator.Request::idempotencyKey)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRequestIsServedWhileTheCommonPoolIsBusy() {
    first.replyWith(200, REGISTERED);
    CountDownLatch served = new CountDownLatch(1);
    for (int i = 0; i < ForkJoinPool.getCommonPoolParallelism(); i++) {
      var unused = ForkJoinPool.commonPool().submit(() -> served.await(1, TimeUnit.MINUTES));
    }

    try {
      assertThat(client.putQuery("q", "sum(x) within 1").revision()).isEqualTo(9);
    } finally {
      served.countDown();
    }
  }

  @Test
  void aRefusalIsFinalAndSaysWhere() {
    first.replyWith(
        400, "{\"error\":{\"code\":\"syntax\",\"message\":\"expected )\",\"column\":6}}");

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(() -> client.putQuery("q", "sum(x"))
        .withMessage("expected )")
        .satisfies(e -> assertThat(e.kind()).isEqualTo(Kind.BAD_REQUEST))
        .satisfies(e -> assertThat(e.column()).hasValue(6));
    assertThat(second.requests).isEmpty();
  }

  @Test
  void givingUpSaysWhatEachCoordinatorDid() {
    first.replyWith(503, NO_QUORUM);
    second.close();
    LeewayClient hasty =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .timeout(Duration.ofSeconds(2))
            .build();

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(hasty::listQueries)
        .withMessageContaining(first.address() + ": no quorum")
        .withMessageContaining(second.address() + ": cannot connect")
        .satisfies(e -> assertThat(e.kind()).isEqualTo(Kind.UNAVAILABLE));
  }

  @Test
  void aReadFromALaggingCoordinatorDoesNotGoBack() {
    first.replyWith(200, answer("q", "bounded", 200));
    second.replyWith(200, answer("q", "bounded", 100));
    Answer before = client.answer("q");
    first.close();

    assertThat(client.answer("q")).isEqualTo(before);
    assertThat(before.bounded()).contains(new Interval(1, 2));
    assertThat(second.requests).isNotEmpty();
  }

  @Test
  void aReadThatHasExpiredByTheCoordinatorsClockIsUnavailable() {
    first.replyWith(200, answer("q", "bounded", 200, nowUs()));

    Answer answer = client.answer("q");

    assertThat(answer.status()).isEqualTo(Answer.Status.UNAVAILABLE);
    assertThat(answer.lo()).isNull();
    assertThat(answer.timestampUs()).isEqualTo(200);
  }

  @Test
  void theStatusIsAReadyCoordinatorsIfThereIsOne() {
    first.replyWith(200, "{\"coordinator\":\"c1\",\"ready\":false}");
    second.replyWith(200, "{\"coordinator\":\"c2\",\"ready\":true}");
    assertThat(client.status().coordinator()).isEqualTo("c2");

    second.close();
    assertThat(client.status().coordinator()).isEqualTo("c1");
  }

  @Test
  void anIdCannotEscapeItsPlaceInThePath() {
    client.deleteQuery("a/b c?");

    assertThat(first.requests.get(0).target()).isEqualTo("/v1/queries/a%2Fb%20c%3F");
  }

  @Test
  void aBackupMovesPastAPausedCoordinator() {
    first.paused = true;
    second.replyWith(200, "{\"queries\":[]}");

    assertThat(client.backup()).isEqualTo("{\"queries\":[]}");
  }

  @Test
  void aBackupThatCannotBeWrittenIsNotAskedForAgain(@TempDir Path dir) {
    first.replyWith(200, "{}");
    second.replyWith(200, "{}");

    assertThatThrownBy(() -> client.backup(dir.resolve("gone/saved")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("gone");
    assertThat(first.requests)
        .filteredOn(request -> request.target().equals("/v1/backup"))
        .hasSizeLessThan(2);
  }

  @Test
  void aBackupOfManyPiecesIsWrittenWhole(@TempDir Path dir) throws IOException {
    String large = "0123456789".repeat(100_001);
    first.replyWith(200, "{\"text\":\"" + large + "\"}");
    second.replyWith(200, "{\"text\":\"" + large + "\"}");

    client.backup(dir.resolve("saved"));

    assertThat(dir.resolve("saved")).hasContent("{\"text\":\"" + large + "\"}");
  }

  @Test
  void anUploadMovesPastAPausedCoordinator() {
    first.paused = true;

    client.restore("{}");

    assertThat(second.requests).extracting(FakeCoordinator.Request::target).contains("/v1/backup");
  }

  @Test
  void anUploadMovesPastAPausedCoordinatorBehindALoadBalancer() {
    first.ignoresFirstRequest = true;

    LeewayClient.builder(List.of(first.address())).build().restore("{}");

    assertThat(first.requests)
        .extracting(FakeCoordinator.Request::target)
        .containsOnlyOnce("/v1/backup");
  }

  @Test
  void aPatientReadHasTimeLeftBesideAPausedCoordinator() {
    first.paused = true;
    second.replyWith(200, "{\"writes\":[]}");
    LeewayClient brief =
        LeewayClient.builder(List.of(first.address(), second.address()))
            .timeout(Duration.ofSeconds(5))
            .build();

    assertThat(brief.listPending()).isEmpty();
  }

  @Test
  void aUrlThatIsTooLongIsNotSentAgain() {
    first.replyWith(414, "");
    second.replyWith(414, "");

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(client::listQueries)
        .satisfies(e -> assertThat(e.kind()).isEqualTo(LeewayException.Kind.BAD_REQUEST));
  }
}
