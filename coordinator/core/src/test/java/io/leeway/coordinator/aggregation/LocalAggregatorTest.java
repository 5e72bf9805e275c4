package io.leeway.coordinator.aggregation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.formula.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalAggregatorTest {
  private static final long BEAT_US = 1_800_000;

  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 1_000, 1))
          .withZone(2, 0, "z", List.of(new Member("s", new TreeMap<>())));
  private final RelaySession relaySession =
      new RelaySession(1, roster.zones().get(0), roster.metrics());

  @Test
  void aSupplementProvesNothingWithoutTheDigestThatItSupplements() {
    LocalAggregator missedTheFirst = newAggregator();
    LocalAggregator sawBoth = newAggregator();

    sawBoth.add(relaySession, applied(BEAT_US, true, List.of(update(100))), 0);
    applied(BEAT_US / 2, true, List.of(update(50)));
    Digest supplement = applied(BEAT_US, false, List.of());
    sawBoth.add(relaySession, supplement, 0);
    missedTheFirst.add(relaySession, supplement, 0);

    assertThat(missedTheFirst.evidence(0)).isNull();
    assertThat(sawBoth.evidence(0))
        .extracting(zone -> zone.value(0, 0))
        .isEqualTo(new Interval(100, 100));
  }

  @Test
  void aZoneWhoseDigestThrowsCountsAsNotHeard() {
    LocalAggregator own = newAggregator();
    own.add(relaySession, applied(BEAT_US, true, List.of(update(100))), 0);
    BitSet unknown = BitSet.valueOf(new long[] {2});
    Digest unchecked =
        new Digest(
            1,
            0,
            BEAT_US,
            false,
            unknown,
            unknown,
            new BitSet(),
            true,
            List.of(),
            List.of(),
            0,
            unknown,
            List.of());

    assertThatThrownBy(() -> own.add(relaySession, unchecked, 0))
        .isInstanceOf(RuntimeException.class);

    assertThat(requireNonNull(own.amend(List.of(), Workers.NONE, 0)).zones()).isEmpty();
  }

  @Test
  void aDigestThatChangesNothingCausesNoAmendment() {
    LocalAggregator own = newAggregator();
    own.add(relaySession, applied(BEAT_US, true, List.of(update(100))), 0);
    assertThat(own.amend(List.of(), Workers.NONE, 0)).isNotNull();

    own.add(relaySession, applied(BEAT_US, false, List.of()), 0);

    assertThat(own.amend(List.of(), Workers.NONE, 0)).isNull();
  }

  @Test
  void aLaterDigestHasOnlyTheGroupsThatItTouchesWorkedOutAgain() {
    LocalAggregator own = newAggregator();
    SourceSet group = new SourceSet(0, Positions.only(0));
    own.add(relaySession, applied(BEAT_US, true, List.of(update(100))), 0);
    ZoneEvidence zone = requireNonNull(own.evidence(0));
    GroupEvidence first = zone.of(group);

    own.add(relaySession, applied(BEAT_US, false, List.of()), 0);
    assertThat(zone.of(group)).isSameAs(first);

    own.add(relaySession, applied(BEAT_US, false, List.of(update(100))), 0);
    assertThat(zone.of(group)).isNotSameAs(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTermThatThrowsCostsOnlyItself(int jobs) {

    RosterScanner scanner = new RosterScanner(Progress.IGNORED);
    TermRegistry registry =
        new TermRegistry(
            new QueryBudget(new Capacity(512L << 20, 1), scanner, Progress.IGNORED), scanner);
    LiveTerm failing = termOf(registry, "sum(other) within 1");
    LiveTerm sound = termOf(registry, "sum(load) within 1");
    List<String> failures = new ArrayList<>();
    LocalEvidence own = new LocalEvidence(BEAT_US, roster, TermsByZone.NONE);
    own.add(relaySession, applied(BEAT_US, true, List.of(update(100))));

    // The roster has no metric named "other".
    own.amend(
        List.of(
            new LocalEvidence.Request(failing, Interval.ZERO, 0),
            new LocalEvidence.Request(sound, Interval.ZERO, 0)),
        new OutlierRegistry(),
        (work, failure) -> failures.add(work),
        Progress.IGNORED,
        Workers.inTurn(jobs));

    assertThat(own.summaryOf(failing).absences().get(0).reason()).isEqualTo(Reason.INTERNAL_ERROR);
    assertThat(own.summaryOf(sound).value()).isEqualTo(new Interval(100, 100));
    assertThat(failures).hasSize(1);
  }

  @Test
  void endlessDigestsOfOneInstantStopCausingAmendments() {
    LocalAggregator own = newAggregator();
    for (int repeat = 0; repeat < 1_000; repeat++) {
      own.add(relaySession, applied(BEAT_US, true, List.of(update(repeat))), 0);
    }
    own.amend(List.of(), Workers.NONE, 0);

    own.add(relaySession, applied(BEAT_US, true, List.of(update(0))), 0);

    assertThat(own.dueAtUs()).isEqualTo(Long.MAX_VALUE);
  }

  private static LiveTerm termOf(TermRegistry registry, String query) {
    return registry.put(new StandingQuery(query, Query.parse(query), 1, 0, "")).terms().get(0);
  }

  private Digest applied(long instantUs, boolean first, List<Update> updates) {
    BitSet present = BitSet.valueOf(new long[] {1});
    BitSet none = new BitSet();
    Digest digest =
        new Digest(
            1, 0, instantUs, first, present, none, none, true, List.of(), updates, 0, none,
            List.of());
    relaySession.apply(digest);
    return digest;
  }

  private static Update update(long ticks) {
    Interval exactly = new Interval(ticks, ticks);
    return new Update(0, List.of(new Sample(exactly, exactly, ticks, 0, exactly)));
  }

  private LocalAggregator newAggregator() {
    return new LocalAggregator(
        BEAT_US,
        roster,
        TermsByZone.NONE,
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED);
  }
}
