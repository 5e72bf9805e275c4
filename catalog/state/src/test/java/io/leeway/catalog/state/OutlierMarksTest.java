package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.ManualClock;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** An index of a zone's marks may be kept only for as long as none of them can have changed. */
class OutlierMarksTest {
  private final CatalogReplica replica = new LoneReplica(new ManualClock()).replica;

  @Test
  void aMarkOutdatesItsOwnZoneAndEveryEarlierVersion() {
    enrol("a", "a1");
    Zone earlier = enrol("b", "b1");
    Zone latest = enrol("b", "b2");
    long since = marks().changes();
    assertThat(mayDiffer(earlier, since)).isFalse();

    BitSet above = BitSet.valueOf(new long[] {1});
    apply(
        new FleetChange.MarkOutliers(List.of(new OutlierMarks.Change("a1", new BitSet(), above))));

    assertThat(mayDiffer(zone("a"), since)).isTrue();
    assertThat(mayDiffer(earlier, since)).isTrue();
    assertThat(mayDiffer(latest, since)).isFalse();
  }

  @Test
  void aDeclarationOutdatesEveryZone() {
    Zone zone = enrol("a", "a1");
    long since = marks().changes();

    apply(new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)));

    assertThat(mayDiffer(zone, since)).isTrue();
  }

  private boolean mayDiffer(Zone zone, long since) {
    return marks().mayDifferIn(zone, since, replica.catalog().rosters());
  }

  private OutlierMarks marks() {
    return replica.catalog().fleet().outliers();
  }

  private Zone enrol(String zone, String id) {
    apply(new Command.Enrol(zone, List.of(new Member(id, new TreeMap<>()))));
    return zone(zone);
  }

  private Zone zone(String name) {
    return requireNonNull(replica.catalog().rosters().zoneNamed(name));
  }

  private void apply(Command command) {
    replica.onEntry(0, LogEntry.encode(0, List.of(command)));
  }
}
