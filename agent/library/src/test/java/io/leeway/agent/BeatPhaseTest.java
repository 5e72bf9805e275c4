package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.Timetable;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class BeatPhaseTest {
  private final BeatPhase beatPhase = new BeatPhase(Timetable.DEFAULT, 5_000_000, 5_004_000);

  @Example
  void samplesFallShortlyBeforeEachBeatAndEvenlyBetween() {
    assertThat(beatPhase.sampleAfter(5_000_000, 1_000_000)).isEqualTo(5_800_000);
    assertThat(beatPhase.sampleAfter(5_800_000, 1_000_000)).isEqualTo(6_700_000);
    assertThat(beatPhase.sampleAfter(5_000_000, 60_000_000)).isEqualTo(6_700_000);
  }

  @Property
  void aSampleComesWithinTheIntervalAndClearOfBeats(
      @ForAll int nowUs, @ForAll @LongRange(min = 100_000, max = 9_000_000) long intervalUs) {
    long atUs = beatPhase.sampleAfter(nowUs, intervalUs);

    assertThat(atUs - nowUs).isBetween(1L, intervalUs);
    assertThat(beatPhase.clearOfBeatAt(atUs)).isEqualTo(atUs);
  }

  @Example
  void aValueThatWouldLandOnABeatWaitsForItToPass() {
    assertThat(beatPhase.clearOfBeatAt(6_765_000)).isEqualTo(6_765_000);
    assertThat(beatPhase.clearOfBeatAt(6_780_000)).isEqualTo(6_814_000);
    assertThat(beatPhase.clearOfBeatAt(6_795_000)).isEqualTo(6_814_000);
    assertThat(beatPhase.clearOfBeatAt(6_803_000)).isEqualTo(6_814_000);
  }

  @Example
  void aSourceKnowsWhereItsBeatsFall() {
    SourceFixture fixture = new SourceFixture();
    fixture.order(1);
    long beatAtUs = fixture.clock.monotonicUs + fixture.nextBeatUs() - fixture.clock.trueUs;
    fixture.passBeat();

    assertThat(beatAtUs)
        .isBetween(fixture.source.beatPhase().fromUs(), fixture.source.beatPhase().untilUs());
  }

  @Property
  void anAgentThatIsUnsureOfTheTimeHoldsNoValueBack(
      @ForAll int nowUs, @ForAll @LongRange(max = 4_000_000) long doubtUs) {
    BeatPhase unsure = new BeatPhase(Timetable.DEFAULT, 5_000_000, 5_000_000 + doubtUs);

    assertThat(unsure.clearOfBeatAt(nowUs) - nowUs).isBetween(0L, 100_000L);
  }
}
