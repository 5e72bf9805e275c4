package io.leeway.coordinator.load;

import static io.leeway.coordinator.frame.LoadReport.NO_SHEDDING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** There are 1,000 queries of equal weight, and 600 of them are critical. */
class ShedLevelTest {
  private static final BeatLoad SATURATED = new BeatLoad(1, 1.3, 0);
  private static final BeatLoad FULL_BUT_IN_TIME = new BeatLoad(1, 0.9, 1);
  private static final BeatLoad LATE_FOR_OTHERS = new BeatLoad(0.3, 0.4, 0);
  private static final BeatLoad JUST_FITS = new BeatLoad(0.7, 0.9, 1);

  private final ShedOrder order =
      new ShedOrder(
          IntStream.range(0, 1_000)
              .mapToObj(
                  n ->
                      new ShedOrder.Entry(
                          n, "q" + n, "", n < 600 ? Rank.CRITICAL : Rank.WATCHED, 1, n))
              .toList());
  private final ShedLevel level = new ShedLevel();

  @Test
  void burstsOfTwoLateBeatsShedNothing() {
    for (int burst = 0; burst < 10; burst++) {
      assertThat(after(2, SATURATED)).isEqualTo(NO_SHEDDING);
      after(1, JUST_FITS);
    }
  }

  @Test
  void nothingIsShedWhileAnswersAreInTimeOrLateForAnotherReason() {
    assertThat(after(20, FULL_BUT_IN_TIME)).isEqualTo(NO_SHEDDING);
    assertThat(after(20, LATE_FOR_OTHERS)).isEqualTo(NO_SHEDDING);
  }

  @Test
  void criticalQueriesAreShedOnlyOnceTheyHaveBeenLateAlone() {
    assertThat(after(3, SATURATED)).isEqualTo(600);
    assertThat(after(2, SATURATED)).isEqualTo(600);
    assertThat(after(1, SATURATED)).isLessThan(600);
  }

  @Test
  void aSaturatedCoordinatorThatGaveMostAnswersInTimeKeepsAsManyQueries() {
    assertThat(after(3, new BeatLoad(1, 1, 0.75))).isEqualTo(750);
  }

  @Test
  void aPeersCutIsGivenTimeToWork() {
    after(2, SATURATED);

    level.onBeat(SATURATED, 800, () -> order);
    assertThat(level.get()).isEqualTo(NO_SHEDDING);

    level.onBeat(SATURATED, 800, () -> order);
    assertThat(level.get()).isEqualTo(600);
  }

  @Test
  void whateverFitsIsServedAgainThoughItLeavesLittleHeadroom() {
    after(3, SATURATED);

    assertThat(after(20, JUST_FITS)).isEqualTo(NO_SHEDDING);
  }

  /** Bug 3941. Rises of a fifteenth, which would each reach the target, would take eight beats. */
  @Test
  void aLoadThatHardlyGrowsWithTheLevelIsSoonServedAgain() {
    after(3, SATURATED);

    assertThat(after(4, new BeatLoad(0.5, 0.75, 1))).isEqualTo(NO_SHEDDING);
  }

  @Test
  void aCoordinatorThatMadeNoCutStillLimitsTheRiseAfterAPeers() {
    level.onBeat(new BeatLoad(0.5, 0.64, 1), 400, () -> order);

    assertThat(level.get()).isEqualTo(500);
  }

  /** Bug 4181. Over long links the answers are late at a load that leaves some headroom. */
  @Test
  void aLastingOverloadIsSeldomLateAndIsSoonForgotten() {
    Random noise = new Random(1);
    int late = 0;
    for (int beat = 0; beat < 200; beat++) {
      double share = Math.min(1_000, level.get()) / 900.0 * (1 + 0.05 * noise.nextGaussian());
      boolean isLate = share > 0.88;
      late += isLate && beat >= 10 ? 1 : 0;
      after(1, new BeatLoad(0.6, share, isLate ? 0.5 : 1));
    }
    assertThat(late).isLessThan(8);
    assertThat(level.get()).isGreaterThanOrEqualTo(600);

    assertThat(after(4, new BeatLoad(0.3, 0.5, 1))).isEqualTo(NO_SHEDDING);
  }

  @Test
  void oneLateBeatAmongGoodOnesShedsNoCriticalQuery() {
    after(3, SATURATED);
    for (int relapse = 0; relapse < 10; relapse++) {
      after(1, JUST_FITS);
      assertThat(after(1, SATURATED)).isGreaterThanOrEqualTo(600);
    }
  }

  /**
   * Bug 3961. The last loads are those of a replay, in which plans filled the beats after a surge.
   */
  @Test
  void allAreServedTwoBeatsAfterABurst() {
    after(3, SATURATED);

    assertThat(after(2, new BeatLoad(0.84, 0.43, 0.99))).isEqualTo(NO_SHEDDING);
  }

  @Test
  void aLongBurstEndsSoonThoughMostOfTheLoadIsNotTheQueries() {
    assertThat(after(12, SATURATED)).isLessThan(50);

    assertThat(after(7, new BeatLoad(0.78, 0.7, 1))).isEqualTo(NO_SHEDDING);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 3961: queries stay shed for several beats after a long burst has ended",
      withExceptions = AssertionError.class)
  void allAreServedTwoBeatsAfterALongBurst() {
    after(12, SATURATED);

    assertThat(after(2, new BeatLoad(0.6, 0.5, 1))).isEqualTo(NO_SHEDDING);
  }

  @Test
  void theBeatsOfATakeoverDoNotCount() {
    level.onTakeover();

    assertThat(after(4, SATURATED)).isEqualTo(NO_SHEDDING);
    assertThat(after(1, SATURATED)).isEqualTo(600);
  }

  /** The loads are those of three survivors at full size, which shed more at each such beat. */
  @Test
  void beatsWithAFewLateAnswersDoNotWearTheLevelDown() {
    long cut = after(3, new BeatLoad(0.87, 1.01, 0.66));
    for (int round = 0; round < 5; round++) {
      after(1, new BeatLoad(0.57, 0.86, 1));

      assertThat(after(1, new BeatLoad(0.6, 1.05, 0.84))).isGreaterThan(cut);
    }
  }

  @Test
  void aLeapThatFailsIsNotSoonRepeated() {
    BeatLoad flat = new BeatLoad(0.8, 0.5, 1);
    after(3, SATURATED);
    assertThat(after(2, flat)).isEqualTo(NO_SHEDDING);

    after(3, SATURATED);

    assertThat(after(8, flat)).isLessThan(800);
  }

  private long after(int beats, BeatLoad load) {
    for (int beat = 0; beat < beats; beat++) {
      level.onBeat(load, level.get(), () -> order);
    }
    return level.get();
  }
}
