package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MoveOrder;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.MoveRule.Tail;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.time.EstimateTimes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both start at 100. The load has a deadband of 20; the errors have one of 5, above 110. */
class MoveTest {
  private final SourceFixture fixture = new SourceFixture();

  @BeforeEach
  void enrol() {
    fixture.load.set(100);
    fixture.errors.set(100);
    Order order = fixture.writeOrder(1, FilterRule.OPEN, FilterRule.OPEN);
    fixture.deliver(RELAY, order);
    fixture.passBeat();
    List<MoveRule> rules =
        List.of(
            new MoveRule(20, Tail.NONE, Tail.NONE),
            new MoveRule(Float.POSITIVE_INFINITY, new Tail(110, 5), Tail.NONE));
    fixture.deliver(RELAY, new MoveOrder("s1", order.incarnation(), rules));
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
  void rulesLapseUnlessTheyAreRepeated() {
    for (long passedUs = 0; passedUs <= EstimateTimes.RULE_LIFETIME_US; passedUs += SECOND) {
      fixture.passBeat();
      fixture.order(1);
    }

    assertThat(movesFor(fixture.load, 500)).isEmpty();
  }

  private List<Double> movesFor(Gauge gauge, double... values) {
    for (double value : values) {
      gauge.set(value);
      fixture.pass(MS);
    }
    return fixture.take(Move.class).stream().map(Move::value).toList();
  }
}
