package io.leeway.coordinator.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Bound;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CostModelTest {
  @Test
  @ExpectedToFail(
      value = "Bug 3283: a server's price rises when a looser bound takes it in",
      withExceptions = AssertionError.class)
  void aLooserBoundOfAMaxNeverCostsMore() {
    List<MeasuredMember> members =
        IntStream.range(0, 10)
            .mapToObj(i -> new MeasuredMember("s" + i, i, Range.exactly(i == 0 ? 10 : 7), 1))
            .toList();
    List<MeasuredGroup> groups =
        List.of(
            new MeasuredGroup(Query.parse("max(load) within 1").expression(), List.of(members)));

    assertThat(new CostModel(groups, new Bound(2, 0), false).reportsPerBeat())
        .isLessThanOrEqualTo(new CostModel(groups, new Bound(1, 0), false).reportsPerBeat());
  }
}
