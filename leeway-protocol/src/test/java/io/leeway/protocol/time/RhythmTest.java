package io.leeway.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class RhythmTest {
  private static final long FAR_US = 4_000_000_000_000_000L;

  @Provide
  Arbitrary<Rhythm> rhythms() {
    return Arbitraries.longs().between(2_000_000, 60_000_000).map(Rhythm::new);
  }

  @Example
  void theDefaultKeepsThePromisedTimes() {
    Rhythm rhythm = Rhythm.DEFAULT;

    assertThat(rhythm.beatUs()).isEqualTo(1_800_000);
    assertThat(rhythm.shelfLifeUs()).isEqualTo(3_000_000);
    assertThat(rhythm.beatUs() + Rhythm.VERDICT_US)
        .as("the next answer comes before this one expires")
        .isLessThan(rhythm.shelfLifeUs());
  }

  @Property
  void everyInstantLiesBetweenTwoBeatsInARow(
      @ForAll("rhythms") Rhythm rhythm,
      @ForAll @LongRange(min = -FAR_US, max = FAR_US) long instantUs) {
    long beforeUs = rhythm.beatAtOrBefore(instantUs);

    assertThat(beforeUs % rhythm.beatUs()).isZero();
    assertThat(instantUs).isBetween(beforeUs, rhythm.beatAfter(instantUs) - 1);
    assertThat(rhythm.beatAfter(instantUs) - beforeUs).isEqualTo(rhythm.beatUs());
    assertThat(rhythm.isBeat(instantUs)).isEqualTo(instantUs == beforeUs);
  }

  @Property
  void anAnswerOutlastsTheNextVerdictButNotTheBeatAfterThat(
      @ForAll("rhythms") Rhythm rhythm,
      @ForAll @LongRange(min = -FAR_US, max = FAR_US) long instantUs) {
    long nextBeatUs = rhythm.beatAfter(instantUs);

    assertThat(rhythm.expiryOf(instantUs))
        .isStrictlyBetween(nextBeatUs + Rhythm.VERDICT_US, nextBeatUs + rhythm.beatUs());
  }

  @Property(tries = 200)
  void subBeatsDivideABeatWithNoneSkippedOrRepeated(
      @ForAll("rhythms") Rhythm rhythm,
      @ForAll short beat,
      @ForAll @IntRange(min = 1, max = 64) int parts) {
    long startUs = beat * rhythm.beatUs();
    long[] expected =
        LongStream.rangeClosed(0, parts)
            .map(part -> startUs + part * rhythm.beatUs() / parts)
            .toArray();

    for (int part = 1; part <= parts; part++) {
      assertThat(rhythm.subBeatAfter(expected[part - 1], parts)).isEqualTo(expected[part]);
      assertThat(rhythm.subBeatAfter(expected[part] - 1, parts)).isEqualTo(expected[part]);
    }
  }

  @Property
  void partsAreTheFewestPowerOfTwoThatIsShortEnough(
      @ForAll("rhythms") Rhythm rhythm,
      @ForAll @LongRange(min = 1_000, max = 99_000_000) long lengthUs) {
    int parts = rhythm.partsNoLongerThan(lengthUs);

    assertThat(Integer.bitCount(parts)).isOne();
    assertThat(rhythm.beatUs() / parts).isLessThanOrEqualTo(lengthUs);
    assertThat(parts == 1 || rhythm.beatUs() / (parts / 2) > lengthUs).isTrue();
  }

  @Example
  void aLeaseOutOfRangeIsRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Rhythm(1_999_999));
    assertThatIllegalArgumentException().isThrownBy(() -> new Rhythm(60_000_001));
  }
}
