package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sender of deltas, which counts 100 a second, and whose whole collections may not arrive. */
class OtlpLostCollectionsTest extends OtlpFixture {
  private final ServerExpression rate = rateOf("hits_total", 30);

  @BeforeEach
  void wantTheRate() {
    probe.want(rate);
  }

  @ParameterizedTest(name = "with starts: {0}, lost at {1} s, and sent again at {2} s")
  @CsvSource({"true, 160, 0", "true, 160, 168", "false, 160, 0", "false, 160, 168", "true, 102, 0"})
  void aMissingCollectionIsNotZero(boolean hasStarts, int lostAtS, int againAtS)
      throws IOException {
    for (int timeS = 100; timeS <= 220; timeS += 2) {
      if (timeS == againAtS) {
        take(parse("a", delta(hasStarts, lostAtS)), probe.nowUs);
      }
      if (timeS == lostAtS) {
        publishAfter(2);
      } else {
        pushAfter(2, "a", delta(hasStarts, timeS));
      }
      assertTrueOrUnknown();
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void everyOtherCollectionIsNotTakenForAll() throws IOException {
    for (int timeS = 100; timeS <= 200; timeS += 4) {
      pushAfter(4, "a", delta(true, timeS));
      assertTrueOrUnknown();
    }
  }

  @Test
  void aMissingCollectionIsNotZeroThoughTheNextHasOnlyOtherMetrics() throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    for (int timeS = 100; timeS <= 160; timeS += 2) {
      pushAfter(2, "a", delta(true, timeS), gauge(timeS, "x", 1));
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");

    pushAfter(4, "a", gauge(164, "x", 1));
    for (int timeS = 166; timeS <= 190; timeS += 2) {
      pushAfter(2, "a", delta(true, timeS), gauge(timeS, "x", 1));
      assertThat(probe.read(rate)).matches("[A-Z_]+");
    }
  }

  @Test
  void aSenderThatStallsAndLeavesNoHoleStaysKnown() throws IOException {
    for (int timeS = 100; timeS <= 160; timeS += 2) {
      pushAfter(2, "a", delta(true, timeS));
    }

    pushAfter(6, "a", startedAt(160, counter(DELTA, 166, 600)));

    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void aRareDeltaThatIsDatedFromItsEventDoesNotMakeEveryCollectionOverdue() throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    for (int timeS = 100; timeS <= 200; timeS += 4) {
      if (timeS == 108) {
        pushAfter(4, "a", startedAt(timeS - 1, counter(DELTA, timeS, 1)), gauge(timeS, "x", 1));
      } else {
        pushAfter(4, "a", gauge(timeS, "x", 1));
      }
    }

    assertThat(probe.read(rate)).isEqualTo("0.0");
  }

  /** The sender is flushed at 161 s, and that request is lost. */
  @Test
  void aMissingCollectionBetweenTwoRegularOnesIsNotZero() throws IOException {
    for (int timeS = 100; timeS <= 160; timeS += 2) {
      pushAfter(2, "a", delta(true, timeS));
    }

    pushAfter(2, "a", startedAt(161, counter(DELTA, 162, 100)));

    assertTrueOrUnknown();
  }

  @Test
  void aSenderThatLosesExtraCollectionsAgainAndAgainIsNeverWrongAndRecovers() throws IOException {
    for (int timeS = 100; timeS <= 300; timeS += 2) {
      boolean followsLoss = timeS == 160 || timeS == 162 || timeS == 220;
      pushAfter(
          2,
          "a",
          followsLoss ? startedAt(timeS - 1, counter(DELTA, timeS, 100)) : delta(true, timeS));
      assertTrueOrUnknown();
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void aSenderThatDatesDeltasFromTheirFirstEventsStaysKnownThoughSomeLeaveNoGap()
      throws IOException {
    for (int timeS = 100; timeS <= 200; timeS += 2) {
      String start = "'startTimeUnixNano':'%d%d00000000'".formatted(timeS - 2, timeS % 6);
      pushAfter(2, "a", with(start, counter(DELTA, timeS, timeS < 106 ? 300 : 200)));
      if (timeS >= 140) {
        assertThat(probe.read(rate)).isEqualTo("100.0");
      }
    }
  }

  @Test
  @ExpectedToFail("Bug 1044: without start times, nothing shows that an extra collection was made")
  void aMissingExtraCollectionWithoutStartTimesIsNotZero() throws IOException {
    for (int timeS = 100; timeS <= 160; timeS += 2) {
      pushAfter(2, "a", delta(false, timeS));
    }

    pushAfter(2, "a", counter(DELTA, 162, 100));

    assertTrueOrUnknown();
  }

  @Test
  void aMissingSecondCollectionWithoutStartTimesIsNotZeroInAShortWindow() throws IOException {
    ServerExpression brief = rateOf("hits_total", 4);
    probe.want(brief);
    pushAfter(20, "a", delta(false, 100));
    publishAfter(2);
    for (int timeS = 104; timeS <= 130; timeS += 2) {
      pushAfter(2, "a", delta(false, timeS));
      assertThat(probe.read(brief)).matches("[A-Z_]+|100\\.0");
    }
    assertThat(probe.read(brief)).isEqualTo("100.0");
  }

  @Test
  void aMissingSecondCollectionHidesNoLaterLoss() throws IOException {
    for (int timeS = 100; timeS <= 160; timeS += 2) {
      if (timeS == 102 || timeS == 108) {
        publishAfter(2);
      } else {
        pushAfter(2, "a", delta(false, timeS));
      }
      assertTrueOrUnknown();
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @Test
  void aMissingSecondCollectionWithoutStartTimesIsNotZero() throws IOException {
    aMissingCollectionIsNotZero(false, 102, 0);
  }

  private static String delta(boolean hasStart, int timeS) {
    String delta = counter(DELTA, timeS, 200);
    return hasStart ? startedAt(timeS - 2, delta) : delta;
  }

  private void assertTrueOrUnknown() {
    assertThat(probe.read(rate)).matches("[A-Z_]+|100\\.0");
  }
}
