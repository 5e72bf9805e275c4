package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Requests that give one process and one start time come by several connections, or by one. */
class OtlpConnectionsTest extends OtlpFixture {
  private static final ServerExpression DEPTH =
      Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));

  @Test
  void aSenderThatNeverKeepsItsConnectionHasARateIfResourcesAreUnique() throws IOException {
    startAgainWith(promising(false, true));
    assertThat(rateAt(230, timeS -> timeS)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatReconnectsNowAndThenHasARate() throws IOException {
    assertThat(rateAt(230, timeS -> timeS / 15)).isEqualTo("100.0");
  }

  /** A collector may do this when two of its exports overlap. */
  @Test
  void aSenderThatUsesASecondConnectionOnceKeepsItsRateIfResourcesAreUnique() throws IOException {
    startAgainWith(promising(false, true));
    assertThat(rateAt(230, timeS -> timeS == 200 ? 2 : 1)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatUsesAPoolInTurnHasARateIfResourcesAreUnique() throws IOException {
    startAgainWith(promising(false, true));
    assertThat(rateAt(230, timeS -> 1 + timeS / 5 % 3)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatUsedASecondConnectionOnceHasARateAWindowLater() throws IOException {
    assertThat(rateAt(300, timeS -> timeS == 200 ? 2 : 1)).isEqualTo("100.0");
  }

  @Test
  void workersThatTakeTurnsAtSendingSeveralCollectionsAreNotOneSender() throws IOException {
    probe.want(DEPTH);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection = 1 + timeS / 4 % 2;
      pushAfter(2, "a", startedAt(1, gauge(timeS, "x", connection == 1 ? 500 : 10)));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
  }

  @Test
  void workersBehindAnIntermediaryThatNamesItselfAreNotOneSender() throws IOException {
    shared = new Connection();
    shared.onIntermediarySeen();
    push500And10InTurn();
    assertThat(probe.read(DEPTH)).isEqualTo("AMBIGUOUS");
  }

  @Test
  void aProxyThatDoesNotNameItselfIsKnownByASecondResource() throws IOException {
    shared = new Connection();
    push500And10InTurn();
    pushAfter(1, "b", counter(CUMULATIVE, 159, 1));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    pushAfter(1, "a", startedAt(1, gauge(160, "x", 500)));
    assertThat(probe.read(DEPTH)).isEqualTo("AMBIGUOUS");
    assertThat(problems()).contains("service.instance.id", "unique_resources");
  }

  /** Two workers behind a hidden proxy send these very bytes: see docs/guarantees.md. */
  @Test
  void oneResourceWithOneStartOnOneConnectionIsOneProcessHoweverItsGaugeSwings()
      throws IOException {
    push500And10InTurn();
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  private void push500And10InTurn() throws IOException {
    probe.want(DEPTH);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      pushAfter(2, "a", startedAt(1, gauge(timeS, "x", timeS % 4 == 0 ? 500 : 10)));
    }
  }

  @Test
  void aSenderThatFallsSilentWhileItsMetricIsGivenUpIsUnknownUntilItIsForgotten()
      throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 500));
    pushAfter(1, "b", gauge(100, "x", 10), gauge(100, "x", 11));
    for (int timeS = 105; timeS <= 395; timeS += 5) {
      pushAfter(5, "b", gauge(timeS, "x", 10));
      assertThat(probe.read(DEPTH)).isIn("AMBIGUOUS", "NOT_EVALUATED", "INPUT_FAILED");
    }
    pushAfter(5, "b", gauge(400, "x", 10));
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  @Test
  void aTwinDoesNotStandInForASilentProcessWhoseConnectionIsStillOpen() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 500));
    connection++;
    for (int timeS = 105; timeS < 300; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 10));
      assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    }
    closeOtherConnections();
    pushAfter(5, "a", gauge(300, "x", 10));
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  private String rateAt(int endS, IntUnaryOperator connectionAt) throws IOException {
    ServerExpression rate = rateOf("hits_total", 60);
    probe.want(rate);
    for (int timeS = 100; timeS <= endS; timeS += 5) {
      connection = connectionAt.applyAsInt(timeS);
      closeOtherConnections();
      pushAfter(5, "a", startedAt(1, counter(CUMULATIVE, timeS, 100 * timeS)));
    }
    return probe.read(rate);
  }
}
