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
  private final SourceFixture fixture = new SourceFixture();

  @BeforeEach
  void enrol() {
    FilterRule rule = withCeiling(105);
    fixture.load.set(100);
    fixture.errors.set(100);
    fixture.order(1, rule, rule);
    fixture.passBeat();
    fixture.take();
  }

  @Test
  void aSpikeIsAnnouncedAtOnceHoweverBrief() {
    long atUs = fixture.clock.trueUs;
    spike(fixture.errors, 116);

    assertThat(fixture.take(Alarm.class))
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
    spike(fixture.load, 84);
    assertThat(fixture.take(Alarm.class)).extracting(Alarm::value).containsExactly(84.0);
  }

  @Test
  void anEscapeWithinTheMarginWaitsForTheBeat() {
    spike(fixture.load, 115);
    assertThat(fixture.take()).isEmpty();
  }

  @Test
  void soDoesASpikeThatStaysUnderTheCeiling() {
    fixture.order(2, withCeiling(500), withCeiling(500));
    spike(fixture.load, 500);
    assertThat(fixture.take()).isEmpty();

    spike(fixture.load, 501);
    assertThat(fixture.take(Alarm.class)).hasSize(1);
  }

  @Test
  void aSpikeTooSoonAfterAnotherRidesOnOneReport() {
    spike(fixture.load, 200);
    spike(fixture.load, 300);
    assertThat(fixture.take(Alarm.class)).extracting(Alarm::value).containsExactly(200.0);

    assertThat(nextLoad().peak()).isEqualTo(300);
    assertThat(nextLoad().peak()).isNaN();
  }

  @Test
  void aRestlessGaugeIsLimitedAndDoesNotSilenceAQuietOne() {
    for (int second = 0; second < 300; second++) {
      spike(fixture.load, 1_000 + 100 * second);
      fixture.pass(SECOND);
    }
    assertThat(fixture.take(Alarm.class))
        .as("a burst of 3, then one in 30 s")
        .hasSizeBetween(12, 13);

    spike(fixture.errors, 200);
    assertThat(fixture.take(Alarm.class)).extracting(Alarm::gauge).containsExactly(1);
  }

  @Test
  void aSpikeIsNotHiddenByTheGaugeBeingClearedJustAfter() {
    fixture.load.set(200);
    fixture.load.clear();
    fixture.pass(MS);

    assertThat(fixture.take(Alarm.class)).extracting(Alarm::value).containsExactly(200.0);
  }

  @Test
  void anInfiniteValueIsASpikeToTheLargestDouble() {
    spike(fixture.load, Double.POSITIVE_INFINITY);

    assertThat(fixture.take(Alarm.class))
        .extracting(Alarm::value)
        .containsExactly(Double.MAX_VALUE);
  }

  @Test
  void aSpikeFromBeforeTheHostSleptIsNotGivenALaterTime() {
    fixture.load.set(200);
    fixture.load.set(100);
    fixture.clock.pass(MS);
    fixture.clock.trueUs += 60 * SECOND;
    fixture.order(1);

    assertThat(fixture.take(Alarm.class)).isEmpty();
    assertThat(nextLoad().peak()).isNaN();
  }

  private static FilterRule withCeiling(float ceiling) {
    HalfWidth halfWidth = new HalfWidth(5, false);
    HalfWidth margin = new HalfWidth(10, false);
    return new FilterRule(halfWidth, 95, ceiling, halfWidth, margin, margin);
  }

  private void spike(Gauge gauge, double value) {
    gauge.set(value);
    gauge.set(100);
    fixture.pass(10 * MS);
  }

  private Reading nextLoad() {
    fixture.passBeat();
    return fixture.take(Report.class).get(0).readings().get(0);
  }
}
