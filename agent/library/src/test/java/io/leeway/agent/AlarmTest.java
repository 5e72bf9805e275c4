package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.MoveRule.Tail;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both gauges start at 100, and have filters from 85 to 115, for notices alone. */
class AlarmTest {
  private final SourceFixture fixture = new SourceFixture();

  @BeforeEach
  void enrol() {
    MoveRule rule = withThreshold(105);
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

    assertThat(fixture.take(Move.class))
        .singleElement()
        .satisfies(
            alarm -> {
              assertThat(alarm.isAlarm()).isTrue();
              assertThat(alarm.gauge()).isOne();
              assertThat(alarm.value()).isEqualTo(116);
              assertThat(atUs).isBetween(alarm.when().earliestUs(), alarm.when().latestUs());
            });
  }

  @Test
  void soIsADip() {
    spike(fixture.load, 84);
    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(84.0);
  }

  @Test
  void aPauseDoesNotHoldItBack() {
    fixture.deliver(SourceFixture.RELAY, new MovePause("s1"));
    spike(fixture.load, 116);
    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(116.0);
  }

  @Test
  void aRiseWithinTheMarginWaitsForTheBeat() {
    spike(fixture.load, 115);
    assertThat(fixture.take()).isEmpty();
  }

  @Test
  void soDoesASpikeThatStaysUnderTheThreshold() {
    fixture.order(2, withThreshold(500), withThreshold(500));
    spike(fixture.load, 500);
    assertThat(fixture.take()).isEmpty();

    spike(fixture.load, 501);
    assertThat(fixture.take(Move.class)).hasSize(1);
  }

  @Test
  void aSpikeTooSoonAfterAnotherRidesOnOneReport() {
    spike(fixture.load, 200);
    spike(fixture.load, 300);
    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(200.0);

    assertThat(nextLoad().peak()).isEqualTo(300);
    assertThat(nextLoad().peak()).isNaN();
  }

  @Test
  void aRestlessGaugeIsLimitedAndDoesNotSilenceAQuietOne() {
    for (int second = 0; second < 300; second++) {
      spike(fixture.load, 1_000 + 100 * second);
      fixture.pass(SECOND);
    }
    assertThat(fixture.take(Move.class))
        .as("a burst of 3, then one in 30 s")
        .hasSizeBetween(12, 13);

    spike(fixture.errors, 200);
    assertThat(fixture.take(Move.class)).extracting(Move::gauge).containsExactly(1);
  }

  @Test
  void aSpikeIsNotHiddenByTheGaugeBeingClearedJustAfter() {
    fixture.load.set(200);
    fixture.load.clear();
    fixture.pass(MS);

    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(200.0);
  }

  @Test
  void anInfiniteValueIsASpikeToTheLargestDouble() {
    spike(fixture.load, Double.POSITIVE_INFINITY);

    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(Double.MAX_VALUE);
  }

  @Test
  void aSpikeFromBeforeTheHostSleptIsNotGivenALaterTime() {
    fixture.load.set(200);
    fixture.load.set(100);
    fixture.clock.pass(MS);
    fixture.clock.trueUs += 60 * SECOND;
    fixture.order(1);

    assertThat(fixture.take(Move.class)).isEmpty();
    assertThat(nextLoad().peak()).isNaN();
  }

  private static MoveRule withThreshold(float threshold) {
    float unlimited = Float.POSITIVE_INFINITY;
    return new MoveRule(
        unlimited, new Tail(threshold, unlimited, 15), new Tail(-95, unlimited, 15));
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
