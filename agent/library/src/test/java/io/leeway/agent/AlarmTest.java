package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both gauges start at 100, in a filter from 95 to 105, and trip below 85 and above 115. */
class AlarmTest {
  private final SourceFixture scene = new SourceFixture();

  @BeforeEach
  void enrol() {
    FilterRule rule = withCeiling(105);
    scene.load.set(100);
    scene.errors.set(100);
    scene.order(1, rule, rule);
    scene.passBeat();
    scene.take();
  }

  @Test
  void aSpikeIsAnnouncedAtOnceHoweverBrief() {
    long atUs = scene.clock.trueUs;
    spike(scene.errors, 116);

    assertThat(scene.take(Alarm.class))
        .singleElement()
        .satisfies(
            alarm -> {
              assertThat(alarm.gauge()).isOne();
              assertThat(alarm.value()).isEqualTo(116);
              assertThat(atUs).isBetween(alarm.when().earliestUs(), alarm.when().latestUs());
            });
  }

  @Test
  void soIsADip() {
    spike(scene.load, 84);
    assertThat(scene.take(Alarm.class)).extracting(Alarm::value).containsExactly(84.0);
  }

  @Test
  void anEscapeWithinTheMarginWaitsForTheBeat() {
    spike(scene.load, 115);
    assertThat(scene.take()).isEmpty();
  }

  @Test
  void soDoesASpikeThatStaysUnderTheCeiling() {
    scene.order(2, withCeiling(500), withCeiling(500));
    spike(scene.load, 500);
    assertThat(scene.take()).isEmpty();

    spike(scene.load, 501);
    assertThat(scene.take(Alarm.class)).hasSize(1);
  }

  @Test
  void aSpikeTooSoonAfterAnotherRidesOnOneReport() {
    spike(scene.load, 200);
    spike(scene.load, 300);
    assertThat(scene.take(Alarm.class)).extracting(Alarm::value).containsExactly(200.0);

    assertThat(nextLoad().peak()).isEqualTo(300);
    assertThat(nextLoad().peak()).isNaN();
  }

  @Test
  void aRestlessGaugeIsLimitedAndDoesNotSilenceAQuietOne() {
    for (int second = 0; second < 300; second++) {
      spike(scene.load, 1_000 + 100 * second);
      scene.pass(SECOND);
    }
    assertThat(scene.take(Alarm.class)).as("a burst of 3, then one in 30 s").hasSizeBetween(12, 13);

    spike(scene.errors, 200);
    assertThat(scene.take(Alarm.class)).extracting(Alarm::gauge).containsExactly(1);
  }

  @Test
  void aSpikeIsNotHiddenByTheGaugeBeingClearedJustAfter() {
    scene.load.set(200);
    scene.load.clear();
    scene.pass(MS);

    assertThat(scene.take(Alarm.class)).extracting(Alarm::value).containsExactly(200.0);
  }

  @Test
  void anInfiniteValueIsASpikeToTheLargestDouble() {
    spike(scene.load, Double.POSITIVE_INFINITY);

    assertThat(scene.take(Alarm.class)).extracting(Alarm::value).containsExactly(Double.MAX_VALUE);
  }

  @Test
  void aSpikeFromBeforeTheHostSleptIsNotGivenALaterTime() {
    scene.load.set(200);
    scene.load.set(100);
    scene.clock.pass(MS);
    scene.clock.trueUs += 60 * SECOND;
    scene.order(1);

    assertThat(scene.take(Alarm.class)).isEmpty();
    assertThat(nextLoad().peak()).isNaN();
  }

  private static FilterRule withCeiling(float ceiling) {
    HalfWidth reach = new HalfWidth(5, false);
    HalfWidth margin = new HalfWidth(10, false);
    return new FilterRule(reach, 95, ceiling, reach, margin, margin);
  }

  private void spike(Gauge gauge, double value) {
    gauge.set(value);
    gauge.set(100);
    scene.pass(10 * MS);
  }

  private Reading nextLoad() {
    scene.passBeat();
    return scene.take(Report.class).get(0).readings().get(0);
  }
}
