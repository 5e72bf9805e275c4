package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.keyed.EncodedExpression;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownColumnsTest {
  private static final EncodedExpression LOAD = expressionOf("sum(max_over_time(load[10s]))");
  private static final EncodedExpression OTHER = expressionOf("sum(rate(requests[10s]))");

  private final KnownColumns known = new KnownColumns();

  @Test
  void aColumnOutlastsASessionButNotTheRangesThatItRestsOn() {
    known.declare(List.of(new Metric("load", "", 0, 100, 1)));
    Column first = known.of(LOAD);

    known.declare(List.of(new Metric("load", "", 0, 100, 1)));
    assertThat(known.of(LOAD)).isSameAs(first);

    known.declare(List.of());
    assertThat(first.reliesOn()).isNotEmpty();
    assertThat(known.of(LOAD).reliesOn()).isEmpty();
  }

  @Test
  void aColumnThatIsNoLongerAskedForIsForgotten() {
    Column kept = known.of(LOAD);
    Column dropped = known.of(OTHER);

    known.keepOnly(List.of(kept));

    assertThat(known.of(LOAD)).isSameAs(kept);
    assertThat(known.of(OTHER)).isNotSameAs(dropped);
  }

  private static EncodedExpression expressionOf(String query) {
    return EncodedExpression.of(
        Query.parse(query + " within 1").expression().terms().get(0).expression());
  }
}
