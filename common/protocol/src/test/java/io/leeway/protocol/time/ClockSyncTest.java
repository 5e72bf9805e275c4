package io.leeway.protocol.time;

import static io.leeway.protocol.time.DriftingClock.MAX_DRIFT_PPM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClockSyncTest {
  private static final long DECLARED_ERROR_US = 1_000;
  private static final long SECOND = 1_000_000;

  private final DriftingClock clock = new DriftingClock();

  @Example
  void aDeclaredClockIsBelievedAgainOnceItsRefutationIsTakenBack() {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    List<Boolean> believed = new ArrayList<>();

    for (long lagUs : new long[] {0, 90_000, 40_000, 0}) {
      long toldUs = clock.trueUs() - lagUs;
      sync.onEchoOfRelay(new Echo(clock.monotonicUs(), 0, new TimeInterval(toldUs, toldUs)));
      keepReading(sync, 1);
      believed.add(sync.believesWall());
    }

    assertThat(believed).containsExactly(true, false, false, true);
  }

  @Example
  void anAgentWithADeclaredClockKeepsNoTimeThatALaggingRelayHasTakenBack() {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(50_000));
    for (long lagUs : new long[] {90_000, 0}) {
      long toldUs = clock.trueUs() - lagUs;
      sync.onEchoOfRelay(
          new Echo(clock.monotonicUs(), 0, new TimeInterval(toldUs - 50_000, toldUs + 50_000)));
    }

    assertThat(requireNonNull(sync.read()).time().latestUs())
        .isGreaterThanOrEqualTo(clock.trueUs());
  }

  @Example
  void aDeclaredClockIsBelievedAfterItsPathWasSlowForAWhile() {
    assertThat(isBelievedAfterASlowMinute(0)).isTrue();
  }

  @Property(tries = 50)
  void aPauseWhileThePathWasSlowEndsTheBelief(
      @ForAll @LongRange(min = 6_000, max = 200_000) long pauseUs) {
    assertThat(new ClockSyncTest().isBelievedAfterASlowMinute(pauseUs)).isFalse();
  }

  /** Bug 2512. */
  @Example
  void soIsThatOfARelayWhichStartedWhileItWasSlow() {
    assertThat(isBelievedAfterASlowStart(15_000, 0)).isTrue();
  }

  @Property(tries = 50)
  void aPauseOfSuchARelayEndsTheBeliefToo(
      @ForAll @LongRange(min = 6_000, max = 200_000) long pauseUs) {
    assertThat(new ClockSyncTest().isBelievedAfterASlowStart(15_000, pauseUs)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2512: a path that becomes faster than ever only inwards looks like a pause",
      withExceptions = AssertionError.class)
  void aDeclaredClockIsBelievedAfterOnlyItsRepliesWereSlowSinceItsStart() {
    assertThat(isBelievedAfterASlowStart(0, 0)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2502: each message on the faster way in looks like a pause",
      withExceptions = AssertionError.class)
  void aDeclaredClockIsBelievedBetweenCoordinatorsWhoseSlowWaysAreOpposite() {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    for (int second = 0; second < 80; second++) {
      roundTrip(sync, 10_000, 100_000);
      roundTrip(sync, 100_000, 10_000);
      keepReading(sync, 1);
    }

    assertThat(sync.believesWall()).isTrue();
  }

  private boolean isBelievedAfterASlowStart(long slowerOutUs, long pauseUs) {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    for (int second = 0; second < 80; second++) {
      roundTrip(sync, 80_000 + slowerOutUs, 95_000);
      keepReading(sync, 1);
    }
    clock.sleep(pauseUs);
    clock.wallErrorUs -= pauseUs;
    TimeInterval sent = new TimeInterval(clock.trueUs(), clock.trueUs());
    clock.pass(80_000);
    sync.onStamp(sent, 160_000);
    for (int second = 0; second < 10; second++) {
      roundTrip(sync, 160_000);
      keepReading(sync, 1);
    }
    return sync.believesWall();
  }

  private boolean isBelievedAfterASlowMinute(long pauseUs) {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    for (int second = 0; second < 90; second++) {
      if (second == 70) {
        clock.sleep(pauseUs);
        clock.wallErrorUs -= pauseUs;
      }
      roundTrip(sync, second >= 20 && second < 80 ? 190_000 : 160_000);
      keepReading(sync, 1);
    }
    return sync.believesWall();
  }

  @Example
  void aTimeThatWouldOverflowIsIgnored() {
    ClockSync misled = new ClockSync(clock, ClockError.UNKNOWN);

    for (long absurdUs : new long[] {Long.MIN_VALUE, Long.MAX_VALUE}) {
      misled.onEcho(new Echo(clock.monotonicUs(), 0, new TimeInterval(absurdUs, absurdUs)));
      assertThat(misled.read()).isNull();
    }
  }

  @Example
  void timesThatWereFarAheadWidenNoInstantAfterTheyWerePutRight() {
    ClockSync misled = new ClockSync(clock, ClockError.UNKNOWN);
    roundTrip(misled, 100);
    for (long aheadUs : new long[] {7_200 * SECOND, 3_600 * SECOND}) {
      long toldUs = clock.trueUs() + aheadUs;
      misled.onEcho(new Echo(clock.monotonicUs(), 0, new TimeInterval(toldUs, toldUs)));
    }
    roundTrip(misled, 100);
    keepReading(misled, 2);

    TimeFix now = requireNonNull(misled.read());
    assertThat(misled.forInstant(clock.trueUs() - SECOND, now)).isEqualTo(now);
  }

  /** The right time then contradicts nothing, so it is no correction. */
  @Example
  void norDoTheyIfTheTimeWasForgottenBeforeItWasPutRight() {
    ClockSync misled = new ClockSync(clock, ClockError.UNKNOWN);
    for (long aheadUs : new long[] {7_200 * SECOND, 3_600 * SECOND}) {
      long toldUs = clock.trueUs() + aheadUs;
      misled.onEcho(new Echo(clock.monotonicUs(), 0, new TimeInterval(toldUs, toldUs)));
    }
    clock.pass(2 * ClockTimes.LONGEST_UNREAD_US);
    assertThat(misled.read()).isNull();
    roundTrip(misled, 100);
    keepReading(misled, 2);

    TimeFix now = requireNonNull(misled.read());
    assertThat(misled.forInstant(clock.trueUs() - SECOND, now)).isEqualTo(now);
  }

  @Example
  void aSlowEchoThatShowsALagLeavesTheTrueTimeInside() {
    ClockSync misled = new ClockSync(clock, ClockError.UNKNOWN);
    long toldUs = clock.trueUs() - 3_600 * SECOND;
    misled.onEcho(new Echo(clock.monotonicUs(), 0, new TimeInterval(toldUs, toldUs)));
    Echo slow = new Echo(clock.monotonicUs(), 0, new TimeInterval(clock.trueUs(), clock.trueUs()));
    clock.pass(300_000);

    misled.onEcho(slow);

    TimeInterval time = requireNonNull(misled.read()).time();
    assertThat(clock.trueUs()).isBetween(time.earliestUs(), time.latestUs());
  }

  @Example
  void theTimeDoesNotSwingBetweenANearAndAFarCoordinator() {
    ClockSync sync = new ClockSync(clock, ClockError.UNKNOWN);
    for (long delayUs : new long[] {80_000, 0, 80_000}) {
      TimeInterval told = new TimeInterval(clock.trueUs() - 50_000, clock.trueUs() + 50_000);
      Echo echo = new Echo(clock.monotonicUs(), 0, told);
      clock.pass(delayUs);
      sync.onEcho(echo);
    }

    assertThat(widthUs(sync)).isLessThan(101_000);
  }

  @Property
  void holdsTheTrueTimeWhateverHappensToClocksAndMessages(
      @ForAll long seed, @ForAll boolean declared) {
    Random random = new Random(seed);
    DriftingClock host = new DriftingClock();
    host.wallErrorUs = random.nextLong(-DECLARED_ERROR_US, DECLARED_ERROR_US);
    ClockSync sync =
        new ClockSync(
            host, declared ? new ClockError.Declared(DECLARED_ERROR_US) : ClockError.UNKNOWN);
    List<Echo> sent = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(20)) {
        case 0 -> host.sleep(random.nextLong(10_000, 100 * SECOND));
        // A declared error is a promise. It may be broken, but only by more than a round trip.
        case 1 ->
            host.wallErrorUs = random.nextBoolean() ? 0 : random.nextInt(-9, 9) * 3_600 * SECOND;
        case 2, 3 -> host.driftPpm = random.nextInt(-1, 2) * MAX_DRIFT_PPM;
        case 4, 5, 6 -> sent.add(answer(host, random));
        case 7, 8 -> sync.onEcho(answer(host, random));
        case 9, 10 ->
            sent.stream().skip(random.nextInt(sent.size() + 1)).findFirst().ifPresent(sync::onEcho);
        default -> host.pass(duration(random, 2 * SECOND));
      }
      TimeFix now = sync.read();
      if (now != null) {
        assertThat(host.trueUs())
            .as("step %d", step)
            .isBetween(now.time().earliestUs(), now.time().latestUs());
      }
    }
  }

  @Property
  void anInstantFallsBetweenItsTwoMonotonicReadings(
      @ForAll @IntRange(min = -MAX_DRIFT_PPM, max = MAX_DRIFT_PPM) int driftPpm,
      @ForAll @LongRange(max = SECOND) long startUs,
      @ForAll @LongRange(max = 100 * SECOND) long gapUs) {
    DriftingClock host = new DriftingClock();
    host.driftPpm = driftPpm;
    host.pass(startUs);
    TimeFix first = new TimeFix(host.monotonicUs(), new TimeInterval(host.trueUs(), host.trueUs()));
    host.pass(gapUs);
    TimeFix second =
        new TimeFix(host.monotonicUs(), new TimeInterval(host.trueUs(), host.trueUs()));

    assertPlaces(first, second);
    assertPlaces(second, first);
  }

  @Example
  void knowsNothingUntilARoundTripAndThenIsAsSharpAsThat() {
    ClockSync sync = new ClockSync(clock, ClockError.UNKNOWN);
    assertThat(sync.read()).isNull();

    roundTrip(sync, 10_000);
    assertThat(widthUs(sync)).isBetween(10_000L, 10_020L);

    roundTrip(sync, 400);
    roundTrip(sync, 50_000);
    assertThat(widthUs(sync)).as("a slow round trip does not spoil a quick one").isLessThan(450);
  }

  @Example
  void aDeclaredErrorSharpensASlowRoundTrip() {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    roundTrip(sync, 80_000);

    assertThat(widthUs(sync)).isLessThan(2 * DECLARED_ERROR_US + 100);
  }

  @Example
  void aMeasuredErrorIsUsedOnlyWhileThereIsOne() {
    AtomicReference<OptionalLong> boundUs = new AtomicReference<>(OptionalLong.empty());
    clock.wallErrorUs = 60_000;
    ClockSync sync = new ClockSync(clock, () -> requireNonNull(boundUs.get()));
    roundTrip(sync, 80_000);
    assertThat(widthUs(sync)).isGreaterThanOrEqualTo(80_000);

    boundUs.set(OptionalLong.of(61_000));
    assertThat(widthUs(sync)).isLessThan(42_000);

    boundUs.set(OptionalLong.empty());
    assertThat(widthUs(sync)).isGreaterThanOrEqualTo(80_000);
  }

  @Example
  void aWallClockOnceProvedWrongIsNotBelievedWhenDoubtGrowsToCoverIt() {
    clock.wallErrorUs = 5_000;
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    roundTrip(sync, 400);
    sync.read();
    keepReading(sync, 60);

    assertThat(requireNonNull(sync.read()).time().earliestUs()).isLessThanOrEqualTo(clock.trueUs());
  }

  @Example
  void aStepTooSmallForARoundTripToSeeIsDoubtedThroughItsProbation() {
    ClockSync sync = new ClockSync(clock, new ClockError.Declared(DECLARED_ERROR_US));
    roundTrip(sync, 80_000);
    clock.wallErrorUs = 5_000;
    assertThat(sync.read()).isNull();

    roundTrip(sync, 80_000);
    keepReading(sync, WallClock.PROBATION_US / SECOND - 1);
    assertThat(requireNonNull(sync.read()).time().earliestUs()).isLessThanOrEqualTo(clock.trueUs());
  }

  @Example
  void aSleepThatAStepHidesDuringAPauseDoesNotLeaveTheTimeWrong() {
    ClockSync sync = new ClockSync(clock, ClockError.UNKNOWN);
    roundTrip(sync, 1_000);
    Echo waiting =
        new Echo(clock.monotonicUs(), 0, new TimeInterval(clock.trueUs(), clock.trueUs()));
    clock.pass(60 * SECOND);
    clock.sleep(118_000);
    clock.wallErrorUs -= 126_000;

    sync.onEcho(waiting);
    assertThat(sync.read()).isNull();
    assertThat(sync.awakeSinceUs()).isEqualTo(clock.monotonicUs());
    roundTrip(sync, 200_000);
    TimeInterval time = requireNonNull(sync.read()).time();
    assertThat(clock.trueUs()).isBetween(time.earliestUs(), time.latestUs());
  }

  /** Takes a question to the tier above, whose own clock is unsure and drifts too. */
  private static Echo answer(DriftingClock host, Random random) {
    long askedAtUs = host.monotonicUs();
    host.pass(duration(random, 200_000));
    long heldUs = duration(random, 500_000);
    host.pass(heldUs);
    long heldByItsClockUs = heldUs + heldUs * MAX_DRIFT_PPM / SECOND * random.nextInt(-1, 2);
    TimeInterval time =
        new TimeInterval(
            host.trueUs() - duration(random, 5_000), host.trueUs() + duration(random, 5_000));
    return new Echo(askedAtUs, heldByItsClockUs, time);
  }

  /** Often zero, since an interval has least to spare when a delay is all in one direction. */
  private static long duration(Random random, long longestUs) {
    return random.nextBoolean() ? 0 : random.nextLong(longestUs);
  }

  private static void assertPlaces(TimeFix known, TimeFix other) {
    long instantUs = other.time().earliestUs();
    TimeInterval then = known.at(other.monotonicUs());
    assertThat(instantUs).isBetween(then.earliestUs(), then.latestUs());
    assertThat(other.monotonicUs())
        .isBetween(known.monotonicBefore(instantUs), known.monotonicAfter(instantUs));
  }

  private void keepReading(ClockSync sync, long seconds) {
    for (long second = 0; second < seconds; second++) {
      clock.pass(SECOND);
      sync.read();
    }
  }

  private void roundTrip(ClockSync sync, long lengthUs) {
    roundTrip(sync, lengthUs / 2, lengthUs / 2);
  }

  private void roundTrip(ClockSync sync, long outUs, long backUs) {
    long askedAtUs = clock.monotonicUs();
    clock.pass(outUs);
    Echo echo = new Echo(askedAtUs, 0, new TimeInterval(clock.trueUs(), clock.trueUs()));
    clock.pass(backUs);
    sync.onEcho(echo);
  }

  private static long widthUs(ClockSync sync) {
    return requireNonNull(sync.read()).time().widthUs();
  }
}
