package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.formula.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Three zones have two sources each. The index has only the first two zones. */
class RunningSummariesTest {
  private static final long BEAT_US = 1_800_000;

  private final Roster roster = threeZones();
  private final List<RelaySession> sessions =
      roster.zones().stream().map(zone -> new RelaySession(1, zone, roster.metrics())).toList();
  private final ResolvedTerm sum = termOf("sum(load) within 1");
  private final ResolvedTerm max = termOf("max(load) within 1");
  private final TermsByZone index =
      new TermsByZone(List.of(sum, max), roster, firstBits(2), Progress.IGNORED);
  private final LocalEvidence own = new LocalEvidence(BEAT_US, roster, index);

  @Test
  void addsUpEachZoneAsItArrives() {
    RunningSummaries running = new RunningSummaries(roster, index);

    running.onEvidence(1, new ZoneEvidence(sessions.get(1), applied(1, true, 5, 40)));
    running.onEvidence(0, new ZoneEvidence(sessions.get(0), applied(0, true, 7)));

    assertThat(running.of(sum)).extracting(TermSummary::value).isEqualTo(exactly(52));
    assertThat(running.of(max)).extracting(TermSummary::value).isEqualTo(exactly(40));
    assertThat(running.of(sum)).extracting(TermSummary::reporting).isEqualTo(3);
    assertThat(running.of(sum)).extracting(TermSummary::givenUp).isEqualTo(1);
  }

  @Test
  void aSecondDigestIsCountedOnce() {
    add(0, true, 7);
    add(1, true, 5, 40);
    add(0, false, 7, 90);

    assertSummaries(4, 142, 90);
  }

  @Test
  void aZoneThatIsNotInTheIndexIsCounted() {
    add(0, true, 7, 8);
    add(2, true, 5, 40);

    assertSummaries(4, 60, 40);
  }

  @Test
  void aZoneWhoseEvidenceWasDiscardedIsNotCounted() {
    add(0, true, 7, 8);
    add(1, true, 5, 40);

    assertThatThrownBy(() -> add(1, false, 6, 40)).isInstanceOf(MalformedMessageException.class);

    assertSummaries(2, 15, 8);
  }

  @Test
  void anIndexOfAnotherRosterIsNotUsed() {
    RunningSummaries running = new RunningSummaries(threeZones(), index);

    running.onEvidence(0, new ZoneEvidence(sessions.get(0), applied(0, true, 7)));

    assertThat(running.of(sum)).isNull();
  }

  private void assertSummaries(int reporting, long total, long highest) {
    own.amend(
        List.of(
            new LocalEvidence.Request(sum, Interval.ZERO, 0),
            new LocalEvidence.Request(max, Interval.ZERO, 0)),
        new OutlierRegistry(),
        FailureListener.RETHROW,
        Progress.IGNORED,
        Workers.NONE);
    assertThat(own.summaryOf(sum).reporting()).isEqualTo(reporting);
    assertThat(own.summaryOf(sum).value()).isEqualTo(exactly(total));
    assertThat(own.summaryOf(max).value()).isEqualTo(exactly(highest));
  }

  private void add(int zone, boolean first, long... ticks) {
    own.add(sessions.get(zone), applied(zone, first, ticks));
  }

  /** A digest in which the zone's first sources have these values, and any other is silent. */
  private Digest applied(int zone, boolean first, long... ticks) {
    List<Update> updates = new ArrayList<>();
    for (long one : ticks) {
      Sample sample = new Sample(exactly(one), exactly(one), one, 0, exactly(one));
      updates.add(new Update(updates.size(), List.of(sample)));
    }
    BitSet present = firstBits(ticks.length);
    BitSet none = new BitSet();
    Digest digest =
        new Digest(
            1, 0, BEAT_US, first, present, none, none, true, List.of(), updates, 0, none,
            List.of());
    sessions.get(zone).apply(digest);
    return digest;
  }

  private static Roster threeZones() {
    Roster roster = Roster.EMPTY.withMetric(1, new Metric("load", "", 0, 1_000, 1));
    for (int zone = 0; zone < 3; zone++) {
      List<Member> members =
          List.of(new Member("a" + zone, new TreeMap<>()), new Member("b" + zone, new TreeMap<>()));
      roster = roster.withZone(2 + zone, zone, "z" + zone, members);
    }
    return roster;
  }

  private static ResolvedTerm termOf(String query) {
    Term term = Query.parse(query).expression().terms().get(0);
    return new ResolvedTerm(
        term, new MemberSetCache(term.selector(), new RosterScanner(Progress.IGNORED)));
  }

  private static Interval exactly(long ticks) {
    return new Interval(ticks, ticks);
  }

  private static BitSet firstBits(int count) {
    BitSet bits = new BitSet();
    bits.set(0, count);
    return bits;
  }
}
