package io.leeway.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class TimetableTest {
  private static final long FAR_US = 4_000_000_000_000_000L;

  @Provide
  Arbitrary<Timetable> timetables() {
    return Arbitraries.longs().between(2_000_000, 60_000_000).map(Timetable::new);
  }

  @Example
  void theDefaultKeepsThePromisedTimes() {
    Timetable timetable = Timetable.DEFAULT;

    assertThat(timetable.beatUs()).isEqualTo(1_800_000);
    assertThat(timetable.answerLifetimeUs()).isEqualTo(3_000_000);
    assertThat(timetable.beatUs() + AnswerTimes.LOCAL_DUE_US)
        .as("the next answer comes before this one expires")
        .isLessThan(timetable.answerLifetimeUs());
  }

  @Property
  void everyInstantLiesBetweenTwoBeatsInARow(
      @ForAll("timetables") Timetable timetable,
      @ForAll @LongRange(min = -FAR_US, max = FAR_US) long instantUs) {
    long beforeUs = timetable.beatAtOrBefore(instantUs);

    assertThat(beforeUs % timetable.beatUs()).isZero();
    assertThat(instantUs).isBetween(beforeUs, timetable.beatAfter(instantUs) - 1);
    assertThat(timetable.beatAfter(instantUs) - beforeUs).isEqualTo(timetable.beatUs());
    assertThat(timetable.isBeat(instantUs)).isEqualTo(instantUs == beforeUs);
  }

  @Property
  void anAnswerOutlastsTheNextDeadlineButNotTheBeatAfterThat(
      @ForAll("timetables") Timetable timetable,
      @ForAll @LongRange(min = -FAR_US, max = FAR_US) long instantUs) {
    long nextBeatUs = timetable.beatAfter(instantUs);

    assertThat(timetable.expiryOf(instantUs))
        .isStrictlyBetween(nextBeatUs + AnswerTimes.LOCAL_DUE_US, nextBeatUs + timetable.beatUs());
  }

  @Property(tries = 200)
  void subBeatsDivideABeatWithNoneSkippedOrRepeated(
      @ForAll("timetables") Timetable timetable,
      @ForAll short beat,
      @ForAll @IntRange(min = 1, max = 64) int parts) {
    long startUs = beat * timetable.beatUs();
    long[] expected =
        LongStream.rangeClosed(0, parts)
            .map(part -> startUs + part * timetable.beatUs() / parts)
            .toArray();

    for (int part = 1; part <= parts; part++) {
      assertThat(timetable.subBeatAfter(expected[part - 1], parts)).isEqualTo(expected[part]);
      assertThat(timetable.subBeatAfter(expected[part] - 1, parts)).isEqualTo(expected[part]);
    }
  }

  @Property
  void partsAreTheFewestPowerOfTwoThatIsShortEnough(
      @ForAll("timetables") Timetable timetable,
      @ForAll @LongRange(min = 1_000, max = 99_000_000) long lengthUs) {
    int parts = timetable.partsNoLongerThan(lengthUs);

    assertThat(Integer.bitCount(parts)).isOne();
    assertThat(timetable.beatUs() / parts).isLessThanOrEqualTo(lengthUs);
    assertThat(parts == 1 || timetable.beatUs() / (parts / 2) > lengthUs).isTrue();
  }

  @Property
  void everyLeaseKeepsTheInequalities(
      @ForAll @LongRange(min = Timetable.SHORTEST_LEASE_US, max = Timetable.LONGEST_LEASE_US)
          long leaseUs) {
    assertThatNoException().isThrownBy(() -> new Timetable(leaseUs));
  }

  @Property
  void everyPairOfRoundTripsKeepsTheInequalities(
      @ForAll @LongRange(min = -1, max = 1_000_000) long relayRoundTripUs,
      @ForAll @LongRange(min = -1, max = 1_000_000) long peerRoundTripUs) {
    AnswerTimes times = new AnswerTimes(relayRoundTripUs, peerRoundTripUs, 0);

    assertThatNoException().isThrownBy(times::checkOrder);
    assertThat(times.dueUs()).isBetween(AnswerTimes.LOCAL_DUE_US, times.deadlineUs());
  }

  @Example
  void aBrokenInequalityIsNamedByItsPurpose() {
    assertThatIllegalStateException()
        .isThrownBy(() -> PlanningTimes.check(1_000_000))
        .withMessageContaining("a plan reaches its relay before the next beat");
  }

  @Example
  void aLeaseOutOfRangeIsRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Timetable(1_999_999));
    assertThatIllegalArgumentException().isThrownBy(() -> new Timetable(60_000_001));
  }
}
