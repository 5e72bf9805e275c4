package io.leeway.coordinator.probe;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.formula.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Three zones of two sources each, whose filters are 10, 100 and 40 ticks wide. */
class ProbePlannerTest {
  private static final long BEAT_US = 1_800_000;
  private static final long PASS_US = 200_000;
  private static final long DEADLINE_US = 1_000_000;
  private static final long[] FILTER_WIDTHS = {10, 100, 40};

  private final TermRegistry registry = Fixtures.registry();
  private final LocalAggregator own;
  private final Map<Integer, Probe> probes = new TreeMap<>();

  ProbePlannerTest() {
    Roster roster = Roster.EMPTY.withMetric(1, new Metric("load", "", 0, 1_000, 1));
    for (int zone = 0; zone < FILTER_WIDTHS.length; zone++) {
      List<Member> members =
          List.of(new Member("a" + zone, new TreeMap<>()), new Member("b" + zone, new TreeMap<>()));
      roster = roster.withZone(2 + zone, zone, "z" + zone, members);
    }
    own =
        new LocalAggregator(
            BEAT_US,
            roster,
            TermsByZone.NONE,
            new OutlierRegistry(),
            FailureListener.RETHROW,
            Progress.IGNORED);
    for (Zone zone : roster.zones()) {
      RelaySession session = new RelaySession(1, zone, roster.metrics());
      Interval filter = new Interval(0, FILTER_WIDTHS[zone.number()]);
      List<Sample> samples = List.of(new Sample(Interval.ZERO, filter, 0, 1, Interval.ZERO));
      session.apply(digest(0, List.of(new Update(0, samples), new Update(1, samples))));
      Digest unchanged = digest(BEAT_US, List.of());
      session.apply(unchanged);
      own.add(session, unchanged, 0);
    }
  }

  @Test
  void aSumIsNarrowedByTheSumsOfItsWidestZones() {
    narrow(new ProbePlanner(own, true, (term, pass, nowUs) -> {}), "sum(load) within 1", 150, 0);

    assertThat(probes).containsOnlyKeys(1);
    assertThat(requireNonNull(probes.get(1)).groups()).hasSize(1);
  }

  @Test
  void aMaxIsNarrowedOnlyWhereAMemberMayBeTooHigh() {
    narrow(new ProbePlanner(own, true, (term, pass, nowUs) -> {}), "max(load) within 1", 20, 0);

    assertThat(probes).containsOnlyKeys(1, 2);
  }

  @Test
  void eachPassWaitsForTheLastAndAsksForMore() {
    ProbePlanner planner = new ProbePlanner(own, true, (term, pass, nowUs) -> {});
    long againAtUs = narrow(planner, "sum(load) within 1", 150, 0);

    narrow(planner, "sum(load) within 1", 150, againAtUs - 1);
    assertThat(probes).isEmpty();

    narrow(planner, "sum(load) within 1", 150, againAtUs);
    assertThat(probes).containsOnlyKeys(1, 2);
  }

  @Test
  void withLittleTimeLeftTheSecondPassAsksForEverything() {
    ProbePlanner planner = new ProbePlanner(own, true, (term, pass, nowUs) -> {});
    long againAtUs = narrow(planner, "sum(load) within 1", 150, DEADLINE_US - 2 * PASS_US + 1);
    assertThat(probes).containsOnlyKeys(1);

    narrow(planner, "sum(load) within 1", 150, againAtUs);
    assertThat(probes).containsOnlyKeys(0, 1, 2);
  }

  private long narrow(ProbePlanner planner, String query, double allowedTicks, long nowUs) {
    LiveTerm term = Fixtures.termOf(registry, query);
    own.amend(registry.terms(), Workers.NONE, nowUs);
    Pacing pacing = new Pacing(nowUs, PASS_US, DEADLINE_US);
    long againAtUs = planner.narrow(term, own.summaryOf(term).value(), allowedTicks, pacing);
    probes.clear();
    planner.flush(BEAT_US, (session, probe) -> probes.put(session.zone().number(), (Probe) probe));
    return againAtUs;
  }

  private static Digest digest(long instantUs, List<Update> updates) {
    BitSet both = BitSet.valueOf(new long[] {0b11});
    BitSet none = new BitSet();
    return new Digest(
        1, 0, instantUs, true, both, none, none, true, List.of(), updates, 0, none, List.of());
  }
}
