package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.evidence.Outliers;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A silent zone's members are only counted while all of them are assumed to be in one range. */
class AssumedRangesTest {
  private static final Metric LOAD = new Metric("load", "", 0, 100, 1);

  private final Roster plain =
      Roster.EMPTY
          .withMetric(1, LOAD)
          .withZone(2, 0, "ams", List.of(member("a", Map.of()), member("b", Map.of())));
  private final Roster limited = with(plain, "b", member("b", Map.of("load", 400.0)));
  private final OutlierRegistry outliers = new OutlierRegistry();
  private final CommonRanges known = new CommonRanges(outliers);

  @Test
  void aLimitCountsFromTheVersionThatBringsItUntilTheOneThatDropsIt() {
    Roster joined = with(limited, "c", member("c", Map.of()));
    Roster left = with(joined, "b", null);

    assertThat(hasOneRange(plain, plain)).isTrue();
    assertThat(hasOneRange(limited, limited)).isFalse();
    assertThat(hasOneRange(joined, joined)).isFalse();
    assertThat(joined.zones().get(0).assumedRanges(LOAD))
        .extracting(range -> range.hi())
        .containsExactly(100.0, 400.0, 100.0);
    assertThat(hasOneRange(left, left)).isTrue();
    assertThat(left.zones().get(0).commonAssumedRange(LOAD)).isEqualTo(LOAD.range());
  }

  @Test
  void betweenBeatsTheLimitsOfTheNextRosterCountToo() {
    assertThat(hasOneRange(plain, with(plain, "a", null))).isTrue();
    assertThat(hasOneRange(plain, limited)).isFalse();
  }

  @Test
  void anOutlierCountsAsSoonAsItIsLearnedOf() {
    assertThat(hasOneRange(plain, plain)).isTrue();

    learn(10, List.of(new Outliers(0, BitSet.valueOf(new long[] {1}), new BitSet())));
    assertThat(hasOneRange(plain, plain)).isFalse();

    learn(20, List.of());
    assertThat(hasOneRange(plain, plain)).isTrue();
  }

  private void learn(long instantUs, List<Outliers> found) {
    outliers.learn(instantUs, List.of(new Partial.Covered(0, new BitSet(), found)), plain);
  }

  private boolean hasOneRange(Roster roster, Roster next) {
    OutlierRegistry.Scope scope = new OutlierRegistry.Scope(roster, next, false);
    return new AssumedRanges(scope, List.of(LOAD), new PartialMerger(new Summariser()), known)
        .silentZones()
        .get(0);
  }

  private static Roster with(Roster roster, String id, @Nullable Member record) {
    SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    changes.put(id, record);
    Zone next = roster.zones().get(0).next(roster.version() + 1, changes, new BitSet(), Map.of());
    return roster.withZones(next.version(), List.of(next));
  }

  private static Member member(String id, Map<String, Double> limits) {
    return new Member(id, new TreeMap<>(), Limits.of(limits), MemberMetrics.ANY);
  }
}
