package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.evidence.Outliers;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutlierRegistryTest {
  private static final Roster ROSTER =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 100, 1))
          .withZone(2, 0, "ams", List.of(member("a"), member("b")));

  private final OutlierRegistry registry = new OutlierRegistry();

  /** The later instant was described before b's report of the earlier one came. */
  @Test
  void anOutlierOfALateReportIsKeptUntilAnInstantThatWasDescribedAfterIt() {
    learn(20, 0);
    learn(10, 0, 1);
    assertThat(outliers()).containsExactly("a", "b");

    learn(20, 0);
    assertThat(outliers()).containsExactly("a", "b");

    learn(30, 0);
    assertThat(outliers()).containsExactly("a");
  }

  private void learn(long instantUs, int... above) {
    Outliers outliers = new Outliers(0, new BitSet(), new BitSet());
    for (int position : above) {
      outliers.above().set(position);
    }
    Partial.Covered zone = new Partial.Covered(0, new BitSet(), List.of(outliers));
    registry.learn(instantUs, List.of(zone), ROSTER);
  }

  private List<String> outliers() {
    return registry.breaches(ROSTER).get(0).sources();
  }

  private static Member member(String id) {
    return new Member(id, new TreeMap<>());
  }
}
