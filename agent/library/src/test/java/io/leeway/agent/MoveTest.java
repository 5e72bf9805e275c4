package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.MoveRule.Tail;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Both start at 100. The load has a deadband of 20; the errors have one of 5, above 110, where a
 * rise by 50 is a spike.
 */
class MoveTest {
  private final SourceFixture fixture = new SourceFixture();

  @BeforeEach
  void enrol() {
    fixture.load.set(100);
    fixture.errors.set(100);
    fixture.order(
        1,
        new MoveRule(20, Tail.OPEN, Tail.OPEN),
        new MoveRule(Float.POSITIVE_INFINITY, new Tail(110, 5, 50), Tail.OPEN));
    fixture.passBeat();
    fixture.take();
  }

  @Test
  void aMoveIsMeasuredFromTheValueLastSent() {
    assertThat(movesFor(fixture.load, 119, 121, 140, 100)).containsExactly(121.0, 100.0);
  }

  @Test
  void aReportRecentresTheFilter() {
    fixture.load.set(115);
    fixture.passBeat();

    assertThat(movesFor(fixture.load, 130, 94)).containsExactly(94.0);
  }

  @Test
  void forAMaxOnlyMovesThatStartOrEndAboveTheThresholdAreSent() {
    assertThat(movesFor(fixture.errors, 50, 109, 112, 116, 20, 90)).containsExactly(112.0, 20.0);
  }

  @Test
  void aRestlessGaugeIsLimitedAndItsLastValueIsSentInTheEnd() {
    double[] values = IntStream.rangeClosed(1, 50).mapToDouble(step -> 1_000 * step).toArray();
    assertThat(movesFor(fixture.load, values)).hasSizeLessThan(10);

    fixture.pass(SECOND / 2);

    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(50_000.0);
  }

  @Test
  void aPauseLastsUntilTheNextReport() {
    fixture.deliver(RELAY, new MovePause("s1"));
    assertThat(movesFor(fixture.load, 500)).isEmpty();

    fixture.passBeat();

    assertThat(movesFor(fixture.load, 510, 600)).containsExactly(600.0);
  }

  @Test
  void aSpikeThatIsAlreadyOverIsSentAsAnAlarmAndThenItsEnd() {
    fixture.errors.set(200);
    fixture.errors.set(100);
    fixture.pass(MS);

    assertThat(fixture.take(Move.class))
        .extracting(Move::value, Move::isAlarm)
        .containsExactly(tuple(200.0, true), tuple(100.0, false));
  }

  @Test
  void aNarrowerRuleAppliesAtOnce() {
    assertThat(movesFor(fixture.load, 110)).isEmpty();

    fixture.order(2, new MoveRule(5, Tail.OPEN, Tail.OPEN), MoveRule.OPEN);

    assertThat(fixture.take(Move.class)).extracting(Move::value).containsExactly(110.0);
  }

  private List<Double> movesFor(Gauge gauge, double... values) {
    for (double value : values) {
      gauge.set(value);
      fixture.pass(MS);
    }
    return fixture.take(Move.class).stream().map(Move::value).toList();
  }
}
