package io.leeway.coordinator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.step.Step.Group;
import io.leeway.coordinator.step.Step.Value;
import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StepTest {
  @Test
  void copiesGiveTheirIntersectionAndTheReportedValueWithFewerMissing() {
    Value fewMissing = value(new Range(90, 200), new Range(90, 91), 1);
    Value manyMissing = value(new Range(40, 150), new Range(40, 40), 5);
    Value both = value(new Range(90, 150), new Range(90, 91), 1);

    assertThat(fewMissing.merge(manyMissing)).isEqualTo(both);
    assertThat(manyMissing.merge(fewMissing)).isEqualTo(both);
  }

  @Test
  void copiesThatContradictEachOtherGiveTheirHull() {
    Value low = value(Range.exactly(1), Range.exactly(1), 0);
    Value high = value(Range.exactly(9), Range.exactly(9), 0);

    Range both = new Range(1, 9);
    Value disputed =
        new Value(
            Truth.TRUE, both, Truth.TRUE, both, 10, 0, true, false, null, true, Unreported.NONE);
    assertThat(low.merge(high)).isEqualTo(disputed);
    assertThat(disputed.merge(low)).as("bug 5061").isEqualTo(disputed);
    assertThat(high.merge(disputed)).isEqualTo(disputed);
    assertThat(low.merge(Value.ABSENT).exists()).isEqualTo(Truth.UNKNOWN);
  }

  @Test
  void aGroupThatOneCopyCouldNotListIsTakenFromTheOther() {
    Value one = value(Range.exactly(1), Range.exactly(1), 0);
    Group first = new Group(new TreeMap<>(Map.of("site", "ams")), one);
    Group second = new Group(new TreeMap<>(Map.of("site", "lon")), one);
    Step cut = new Step(List.of(first), Value.UNKNOWN);
    Step whole = new Step(List.of(first, second), Value.ABSENT);

    assertThat(cut.merge(whole)).isEqualTo(whole);
    assertThat(whole.merge(cut)).isEqualTo(whole);
  }

  private static Value value(Range certain, Range reported, int missing) {
    return new Value(Truth.TRUE, certain, Truth.TRUE, reported, 10, missing, true, false);
  }
}
