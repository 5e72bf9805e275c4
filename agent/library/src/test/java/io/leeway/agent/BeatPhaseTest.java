package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.Timetable;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class PulseTest {
  private final BeatPhase pulse = new BeatPhase(Timetable.DEFAULT, 5_000_000, 5_004_000);

  @Example
  void samplesFallShortlyBeforeEachBeatAndEvenlyBetween() {
    assertThat(pulse.sampleAfter(5_000_000, 1_000_000)).isEqualTo(5_800_000);
    assertThat(pulse.sampleAfter(5_800_000, 1_000_000)).isEqualTo(6_700_000);
    assertThat(pulse.sampleAfter(5_000_000, 60_000_000)).isEqualTo(6_700_000);
  }

  @Property
  void aSampleComesWithinTheIntervalAndClearOfBeats(
      @ForAll int nowUs, @ForAll @LongRange(min = 100_000, max = 9_000_000) long intervalUs) {
    long atUs = pulse.sampleAfter(nowUs, intervalUs);

    assertThat(atUs - nowUs).isBetween(1L, intervalUs);
    assertThat(pulse.clearOfBeatAt(atUs)).isEqualTo(atUs);
  }

  @Example
  void aValueThatWouldLandOnABeatWaitsForItToPass() {
    assertThat(pulse.clearOfBeatAt(6_780_000)).isEqualTo(6_780_000);
    assertThat(pulse.clearOfBeatAt(6_795_000)).isEqualTo(6_814_000);
    assertThat(pulse.clearOfBeatAt(6_803_000)).isEqualTo(6_814_000);
  }

  @Example
  void aSourceKnowsWhereItsBeatsFall() {
    SourceFixture scene = new SourceFixture();
    scene.order(1);
    long beatAtUs = scene.clock.monotonicUs + scene.nextBeatUs() - scene.clock.trueUs;
    scene.passBeat();

    assertThat(beatAtUs).isBetween(scene.source.pulse().fromUs(), scene.source.pulse().untilUs());
  }
}
