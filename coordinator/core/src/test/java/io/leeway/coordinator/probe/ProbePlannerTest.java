package io.leeway.coordinator.probe;

import static io.leeway.coordinator.ScriptedRelay.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Update;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three zones of two sources each, whose filters are 10, 100 and 40 wide and all start at zero. */
class ProbePlannerTest {
  private static final long BEAT_US = 1_800_000;
  private static final long PASS_US = 200_000;
  private static final long DEADLINE_US = 1_000_000;
  private static final List<Float> FILTER_WIDTHS = List.of(10f, 100f, 40f);
  private static final Key BIN_OF_ZERO = Key.of("0", "0");

  private final TermRegistry registry = Fixtures.registry();
  private final LiveTerm sum = Fixtures.termOf(registry, "sum(load) within 1");
  private final LiveTerm max = Fixtures.termOf(registry, "max(load) within 1");
  private final LiveTerm median = Fixtures.termOf(registry, "quantile(0.5, load) within 1");
  private final LiveTerm top = Fixtures.termOf(registry, "topk(1, load) within 1");
  private final Roster roster = threeZones();
  private final List<ScriptedRelay> relays =
      IntStream.range(0, FILTER_WIDTHS.size())
          .mapToObj(zone -> new ScriptedRelay(roster, zone))
          .toList();
  private final ZonePlans plans = new ZonePlans(registry, new Sessions());
  private final LocalAggregator own =
      new LocalAggregator(
          new LocalEvidence(BEAT_US, roster, registry.index(), new Summariser()),
          new OutlierRegistry(),
          FailureListener.RETHROW,
          Progress.IGNORED);
  private final ProbePlanner planner = new ProbePlanner(own, plans, (term, pass, nowUs) -> {});
  private final Map<Integer, Probe> probes = new TreeMap<>();

  ProbePlannerTest() {
    plans.onSession();
    plans.poll(0);
    for (int zone = 0; zone < relays.size(); zone++) {
      ScriptedRelay relay = relays.get(zone);
      float half = FILTER_WIDTHS.get(zone) / 2;
      Rule rule = new Rule(Map.of(), new Slack(new HalfWidth(half, false), null), Listing.ALL);
      Plan plan =
          new Plan(
              relay.session.nextPlan(),
              new BitSet(),
              List.of(),
              0,
              IntStream.range(0, 4).mapToObj(number -> new Plan.NewRule(number, rule)).toList(),
              null);
      relay.session.record(plan);
      relay.follow(plan);
      List<KeyedValue> sources =
          List.of(
              KeyedValue.of(Key.of("a" + zone), half, half),
              KeyedValue.of(Key.of("b" + zone), half, half));
      Update[] updates = {
        update(relay.numberOf(sum), half),
        update(relay.numberOf(max), half),
        update(relay.numberOf(median), List.of(KeyedValue.of(BIN_OF_ZERO, 2, 2))),
        update(relay.numberOf(top), sources)
      };
      Arrays.sort(updates, Comparator.comparingInt(Update::number));
      relay.say(0, true, updates);
      own.add(relay.say(BEAT_US, true), 0);
    }
  }

  @Test
  void aSumIsNarrowedByTheSumsOfItsWidestZones() {
    narrow(sum, 100, 0);

    assertThat(probes).containsOnlyKeys(1);
    assertThat(requireNonNull(probes.get(1)).requests())
        .map(Probe.Request::number)
        .containsExactly(relays.get(1).numberOf(sum));
  }

  @Test
  void aMaxIsNarrowedOnlyWhereAMemberMayBeTooHigh() {
    narrow(max, 20, 0);

    assertThat(probes).containsOnlyKeys(1, 2);
  }

  @Test
  void aQuantileIsCountedInEveryZoneInBinsThatFitItsWidth() {
    Range window = new Range(64, 100);

    narrow(median, new ProbeTarget(Key.NONE, window, 1), 0);

    assertThat(probes).containsOnlyKeys(0, 1, 2);
    // Between 64 and 128, seven bits make bins of half the width.
    Listing bins = Listing.ofBins(window, Range.ALL, 7);
    probes.forEach(
        (zone, probe) ->
            assertThat(probe.requests())
                .containsExactly(new Probe.Request(relays.get(zone).numberOf(median), bins)));
  }

  @Test
  void aRankingIsAskedOfEveryZoneThatHasNotJustGivenItsLeaders() {
    List<KeyedValue> leader = List.of(KeyedValue.of(Key.of("a2"), 7, 7));
    own.add(relays.get(2).say(BEAT_US, false, update(relays.get(2).numberOf(top), leader)), 0);

    narrow(top, new ProbeTarget(Key.of("a1"), new Range(0, 100), 0), 0);

    assertThat(probes).containsOnlyKeys(0, 1);
    probes.forEach(
        (zone, probe) ->
            assertThat(probe.requests())
                .containsExactly(new Probe.Request(relays.get(zone).numberOf(top), Listing.of(1))));
  }

  @Test
  void eachPassWaitsForTheLastAndAsksForMore() {
    long againAtUs = narrow(sum, 100, 0);

    narrow(sum, 100, againAtUs - 1);
    assertThat(probes).isEmpty();

    narrow(sum, 100, againAtUs);
    assertThat(probes).as("the widest has been asked already").containsOnlyKeys(2);
  }

  @Test
  void withLittleTimeLeftTheSecondPassAsksForEverything() {
    long againAtUs = narrow(sum, 100, DEADLINE_US - 2 * PASS_US + 1);
    assertThat(probes).containsOnlyKeys(1);

    narrow(sum, 100, againAtUs);
    assertThat(probes).containsOnlyKeys(0, 2);
  }

  @Test
  void aZoneThatHasJustGivenItsValueIsNotProbed() {
    own.add(relays.get(1).say(BEAT_US, false, update(relays.get(1).numberOf(sum), 7)), 0);

    narrow(sum, 0, 0);

    assertThat(probes).containsOnlyKeys(0, 2);
  }

  /** Bug 3420. */
  @Test
  void aSubjectThatLeavesWhileItsProbeWaitsIsNotAskedFor() {
    Set<RelaySession> left = new HashSet<>();
    SubjectNumbers numbers =
        new SubjectNumbers() {
          @Override
          public int require(RelaySession session, LiveTerm term, Positions sources) {
            return plans.require(session, term, sources);
          }

          @Override
          public int numberOf(RelaySession session, Subject subject) {
            return left.contains(session) ? -1 : plans.numberOf(session, subject);
          }

          @Override
          public void send() {}
        };
    ProbePlanner waiting = new ProbePlanner(own, numbers, (term, pass, nowUs) -> {});
    own.amend(registry.terms(), 0);
    waiting.narrow(
        sum, new ProbeTarget(Key.NONE, Range.ALL, 0), new ProbePlanner.Pacing(0, 1, DEADLINE_US));

    left.add(relays.get(1).session);
    waiting.flush(BEAT_US, (session, probe) -> probes.put(session.zone().number(), (Probe) probe));

    assertThat(probes).containsOnlyKeys(0, 2);
  }

  private long narrow(LiveTerm term, double width, long nowUs) {
    own.amend(registry.terms(), nowUs);
    Range value = requireNonNull(own.summaryOf(term).values().get(Key.NONE)).range();
    return narrow(term, new ProbeTarget(Key.NONE, value, width), nowUs);
  }

  private long narrow(LiveTerm term, ProbeTarget target, long nowUs) {
    own.amend(registry.terms(), nowUs);
    long againAtUs =
        planner.narrow(term, target, new ProbePlanner.Pacing(nowUs, PASS_US, DEADLINE_US));
    probes.clear();
    planner.flush(BEAT_US, (session, probe) -> probes.put(session.zone().number(), (Probe) probe));
    return againAtUs;
  }

  private static Roster threeZones() {
    Roster roster = Roster.EMPTY.withMetric(1, new Metric("load", "", 0, 1_000, 1));
    for (int zone = 0; zone < FILTER_WIDTHS.size(); zone++) {
      List<Member> members =
          List.of(new Member("a" + zone, new TreeMap<>()), new Member("b" + zone, new TreeMap<>()));
      roster = roster.withZone(2 + zone, zone, "z" + zone, members);
    }
    return roster;
  }

  private final class Sessions implements ZonePlans.Context {
    @Override
    public boolean isUntrusted(Zone zone) {
      return false;
    }

    @Override
    public Roster rosterInFocus() {
      return roster;
    }

    @Override
    public Map<Integer, RelaySession> relaySessions() {
      return relays.stream()
          .collect(
              Collectors.toMap(relay -> relay.session.zone().number(), relay -> relay.session));
    }

    @Override
    public void sendToRelay(RelaySession session, Frame frame) {
      relays.get(session.zone().number()).follow((Plan) frame);
    }

    @Override
    public long latestTimeUs() {
      return Long.MAX_VALUE;
    }

    @Override
    public Progress progress() {
      return Progress.IGNORED;
    }
  }
}
