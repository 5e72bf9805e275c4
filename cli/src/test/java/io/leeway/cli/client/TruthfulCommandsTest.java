package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.client.StubCoordinator.Reply;
import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command undoes nobody's write, and its exit code says whether anything has changed. */
@Timeout(30)
class TruthfulCommandsTest {
  private static final String CONFLICT = "{\"error\":{\"code\":\"conflict\",\"message\":\"no\"}}";
  private static final String PENDING =
      "{\"error\":{\"code\":\"uncertain\",\"message\":\"saved\",\"pending\":true}}";

  private final StubCoordinator coordinator = new StubCoordinator();

  TruthfulCommandsTest() throws IOException {}

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void aNewTextKeepsLabelsThatChangeAfterTheyWereRead() {
    changeBeforeTheFirstPut("GET /v1/queries/hot", "{\"labels\":{\"team\":\"%s\"}}");

    assertThat(coordinator.leeway("query", "add", "hot", "max(x) > 2").exit()).isZero();

    assertThat(coordinator.received.get("PUT /v1/queries/hot")).contains("\"team\":\"new\"");
  }

  @Test
  void aNewRangeKeepsAUnitThatChangesAfterItWasRead() {
    changeBeforeTheFirstPut("GET /v1/metrics", "{\"metrics\":[{\"name\":\"x\",\"unit\":\"%s\"}]}");

    Run run = coordinator.leeway("metric", "add", "x", "--min=0", "--max=9", "--resolution=1");

    assertThat(run.exit()).isZero();
    assertThat(coordinator.received.get("PUT /v1/metrics/x")).contains("\"unit\":\"new\"");
  }

  @Test
  void aRefusedRetirementStopsNoOtherAndIsNotCalledNoChange() {
    coordinator.reply("GET /v1/inventory", 200, "{\"sources\":[\"b\"]}");
    coordinator.reply("DELETE /v1/sources/a", 200, "{}");
    coordinator.reply("DELETE /v1/sources/b", 409, CONFLICT);
    coordinator.reply("DELETE /v1/sources/c", 200, "{}");

    Run run = coordinator.leeway("source", "retire", "a", "b", "c");

    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.out()).contains("Retired a", "Retired c");
    assertThat(run.err()).contains("b: no");
    assertThat(coordinator.leeway("source", "retire", "b", "b").exit()).isEqualTo(4);
  }

  @Test
  void aBadIdAfterADeletionIsNotCalledNoChange() {
    coordinator.reply("DELETE /v1/queries/a", 200, "{}");

    assertThat(coordinator.leeway("query", "rm", "--force", "a", "..").exit()).isEqualTo(1);
  }

  @Test
  void aPendingDeletionIsPendingAgainAndHoldsUpNoOther() {
    coordinator.reply(
        "GET /v1/pending", 200, "{\"writes\":[{\"kind\":\"query\",\"name\":\"one\"}]}");
    coordinator.reply("GET /v1/queries/two", 200, "{}");
    coordinator.reply("DELETE /v1/queries/one", 503, PENDING);
    coordinator.reply("DELETE /v1/queries/two", 200, "{}");

    Run run = coordinator.leeway("query", "rm", "one", "two", "--timeout=3s");

    assertThat(run.exit()).isEqualTo(5);
    assertThat(run.out()).contains("Deleted two");
  }

  /**
   * Has another client's write come just before the first put, and refuses puts as a catalog does.
   */
  private void changeBeforeTheFirstPut(String read, String form) {
    AtomicLong sequence = new AtomicLong(1);
    coordinator.sequence = sequence::get;
    coordinator.reply(read, 200, form.formatted("old"));
    coordinator.review(
        (request, prepared) -> {
          if (!request.startsWith("PUT")) {
            return prepared;
          }
          sequence.set(2);
          coordinator.reply(read, 200, form.formatted("new"));
          return "2".equals(coordinator.headers.getFirst("Leeway-After-Sequence"))
              ? new Reply(200, "{\"warnings\":[]}")
              : new Reply(503, "{\"error\":{\"code\":\"stale_write\",\"message\":\"stale\"}}");
        });
  }
}
