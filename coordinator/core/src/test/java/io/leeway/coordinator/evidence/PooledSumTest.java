package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.formula.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PooledSumTest {
  private static final Positions ONE = Positions.only(0);
  private static final BitSet FIRST = BitSet.valueOf(new long[] {1});

  @Test
  void aPoolsSlackDoesNotReachWhereTheFiltersRuleItOut() {
    Zone zone =
        Roster.EMPTY.withZone(1, 0, "a", List.of(new Member("s", new TreeMap<>()))).zones().get(0);
    RelaySession relaySession =
        new RelaySession(1, zone, List.of(new Metric("load", "", 0, 100, 1)));
    PoolPlan plan =
        relaySession.record(
            List.of(new PoolPlan.Pool(new SourceSet(0, ONE), new HalfWidth(200, false))),
            List.of(),
            List.of(),
            List.of());
    Interval reading = new Interval(10, 10);
    Sample sample = new Sample(reading, new Interval(0, 1_000), 10, 1, reading);
    relaySession.apply(digest(plan, List.of(new Digest.Update(0, List.of(sample)))));

    Digest unchanged = digest(plan, List.of());
    relaySession.apply(unchanged);
    ZoneEvidence nextBeat = new ZoneEvidence(relaySession, unchanged);

    assertThat(nextBeat.of(new SourceSet(0, ONE)).sum()).isEqualTo(new Interval(0, 210));
  }

  @Test
  void aPoolThatContradictsItsMembersFiltersIsRefused() {
    Zone zone =
        Roster.EMPTY.withZone(1, 0, "a", List.of(new Member("s", new TreeMap<>()))).zones().get(0);
    RelaySession relaySession =
        new RelaySession(1, zone, List.of(new Metric("load", "", 0, 100, 1)));
    PoolPlan plan =
        relaySession.record(
            List.of(new PoolPlan.Pool(new SourceSet(0, ONE), new HalfWidth(5, false))),
            List.of(),
            List.of(),
            List.of());
    Interval reading = new Interval(10, 10);
    Sample sample = new Sample(reading, new Interval(0, 20), 500, 1, reading);
    relaySession.apply(digest(plan, List.of(new Digest.Update(0, List.of(sample)))));
    Digest unchanged = digest(plan, List.of());
    relaySession.apply(unchanged);

    assertThatThrownBy(() -> new ZoneEvidence(relaySession, unchanged))
        .hasMessageContaining("do not overlap");
  }

  private static Digest digest(PoolPlan plan, List<Digest.Update> updates) {
    return new Digest(
        1,
        0,
        0,
        true,
        FIRST,
        new BitSet(),
        new BitSet(),
        true,
        List.of(),
        updates,
        plan.id(),
        FIRST,
        List.of());
  }
}
