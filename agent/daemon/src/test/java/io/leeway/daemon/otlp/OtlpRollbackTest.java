package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes of one job take turns, and each has a gauge of 100 that it pushes every second. */
class OtlpRollbackTest extends OtlpFixture {
  private final ServerExpression depth =
      Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));
  private int timeS = 100;

  @BeforeEach
  void wantTheSum() {
    probe.want(depth);
  }

  @ParameterizedTest(name = "after {0} s, with starts: {1}, with an overlap at first: {2}")
  @CsvSource({"20, true, false", "4, false, false", "20, false, true", "4, true, true"})
  void aProcessThatReturnsIsNotAddedToTheOneThatItReplaces(
      int awayS, boolean hasStarts, boolean overlap) throws IOException {
    runAlone("blue", 15, hasStarts);
    assertThat(probe.read(depth)).isEqualTo("100.0");
    if (overlap) {
      take(parse("green", depthSince(hasStarts ? timeS - 1 : 0)), probe.nowUs);
      pushAfter(1, "blue", depthSince(hasStarts ? 99 : 0));
      timeS++;
    }
    for (int second = 0; second < awayS; second++, timeS++) {
      pushAfter(1, "green", depthSince(hasStarts ? 114 : 0));
    }

    runAlone("blue", 400, hasStarts);

    assertThat(probe.read(depth)).isEqualTo("100.0");
  }

  /** An SDK that exports as it starts and as it stops is never overdue. */
  @Test
  void aProcessThatRestartsInTimeIsNotAddedToTheOneThatItReplaces() throws IOException {
    for (; timeS <= 200; timeS += 4) {
      pushAfter(4, "blue", depthSince(99));
    }
    timeS = 202;
    pushAfter(2, "green", depthSince(201));
    timeS = 204;
    pushAfter(2, "green", depthSince(201));

    for (timeS = 206; timeS < 260; timeS += 2) {
      pushAfter(2, "blue", depthSince(205));
      assertThat(probe.read(depth)).matches("[A-Z_]+|100\\.0");
    }
  }

  /** With delta temporality, an SDK starts each gauge at its last collection. */
  @Test
  void norIsOneWhoseStartsHadFollowedItsCollections() throws IOException {
    for (; timeS <= 200; timeS += 4) {
      pushAfter(4, "blue", depthSince(timeS - 4));
    }
    timeS = 202;
    pushAfter(2, "green", depthSince(201));
    timeS = 204;
    pushAfter(2, "green", depthSince(202));

    for (timeS = 206; timeS < 260; timeS += 2) {
      pushAfter(2, "blue", depthSince(timeS == 206 ? 205 : timeS - 2));
      assertThat(probe.read(depth)).matches("[A-Z_]+|100\\.0");
    }
  }

  @Test
  void twoProcessesWhoseGaugesStartAtEachPushDoNotKeepEachOtherUnknown() throws IOException {
    for (; timeS < 220; timeS++) {
      pushAfter(1, timeS % 2 == 0 ? "blue" : "green", depthSince(timeS - 1));
      if (timeS >= 140) {
        assertThat(probe.read(depth)).isEqualTo("200.0");
      }
    }
  }

  @Test
  void aProcessThatReturnsBesideAnotherCountsOnceThatIsHeardAgain() throws IOException {
    runAlone("blue", 15, true);
    runAlone("green", 20, true);

    for (int second = 0; second < 10; second++, timeS++) {
      take(parse("blue", depthSince(134)), probe.nowUs);
      pushAfter(1, "green", depthSince(114));
      assertThat(probe.read(depth)).isEqualTo("200.0");
    }
  }

  @Test
  void twoProcessesThatPushInBurstsDoNotKeepEachOtherUnknown() throws IOException {
    for (; timeS < 220; timeS++) {
      take(parse(timeS % 8 < 4 ? "blue" : "green", depthSince(99)), probe.nowUs);
      publishAfter(1);
      if (timeS >= 140) {
        assertThat(probe.read(depth)).isEqualTo("200.0");
      }
    }
  }

  @Test
  void norDoTwoWhoseGaugesStartAtEachPushOfABurst() throws IOException {
    for (; timeS < 220; timeS += 2) {
      pushAfter(2, timeS % 12 < 6 ? "blue" : "green", depthSince(timeS - 1));
      if (timeS >= 140) {
        assertThat(probe.read(depth)).isEqualTo("200.0");
      }
    }
  }

  @Test
  void aProcessWithoutStartsThatRestartsInTimeIsNotAddedToTheOneThatItReplaces()
      throws IOException {
    assertAQuickRollbackCountsOneProcess(() -> closeConnections(number -> true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartInTimeIsAlsoSeenThroughAConnectionThatStaysOpen(boolean uniqueResources)
      throws IOException {
    startAgainWith(promising(false, uniqueResources));
    shared = new Connection();
    assertAQuickRollbackCountsOneProcess(() -> {});
  }

  @Test
  void twoProcessesWithoutStartsBehindACollectorDoNotKeepEachOtherUnknown() throws IOException {
    startAgainWith(promising(false, true));
    shared = new Connection();
    runAlone("blue", 20, false);
    for (; timeS < 220; timeS++) {
      pushAfter(1, timeS % 2 == 0 ? "green" : "blue", depthSince(0));
      assertThat(probe.read(depth)).isEqualTo(timeS < 123 ? "INPUT_FAILED" : "200.0");
    }
  }

  private void assertAQuickRollbackCountsOneProcess(Runnable onExit) throws IOException {
    for (; timeS <= 200; timeS += 4) {
      pushAfter(4, "blue", depthSince(0));
    }
    onExit.run();
    timeS = 202;
    pushAfter(2, "green", depthSince(0));
    timeS = 204;
    pushAfter(2, "green", depthSince(0));
    onExit.run();

    for (timeS = 206; timeS < 260; timeS += 2) {
      pushAfter(2, "blue", depthSince(0));
      assertThat(probe.read(depth)).matches("[A-Z_]+|100\\.0");
    }
  }

  private void runAlone(String process, int seconds, boolean hasStarts) throws IOException {
    int startS = timeS - 1;
    for (int second = 0; second < seconds; second++, timeS++) {
      pushAfter(1, process, depthSince(hasStarts ? startS : 0));
      assertThat(probe.read(depth)).matches("[A-Z_]+|100\\.0");
    }
  }

  private String depthSince(int startS) {
    String gauge = gauge(timeS, "x", 100);
    return startS == 0 ? gauge : startedAt(startS, gauge);
  }
}
