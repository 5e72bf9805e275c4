package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.SourceReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a relay asks again for the reports of a beat, which is at time zero. */
class LateReportsTest {
  private static final int SOURCES = 100;
  private static final long MS = 1_000;

  private final SourceTable sourceTable = new SourceTable();
  private final ReportCollector collector = new ReportCollector(0, 0, 0, () -> 0, atUs -> false);
  private final List<SourceState> asked = new ArrayList<>();
  private final ReportCollector.Requester requester =
      new ReportCollector.Requester() {
        @Override
        public void ask(SourceState source, long instantUs) {
          asked.add(source);
        }

        @Override
        public void askAgain(SourceState source, long instantUs) {
          asked.add(source);
        }
      };

  @Test
  void aFewThatAreOverdueAreAskedForAtOnce() {
    open(0);
    hear(0, SOURCES - 3, 40 * MS);

    advance(70 * MS);
    assertThat(asked).hasSize(3);
  }

  @Test
  void manyThatAreOverdueAreGivenLongerButNotForEver() {
    open(0);
    hear(0, SOURCES / 2, 40 * MS);

    advance(110 * MS);
    assertThat(asked).isEmpty();
    advance(125 * MS);
    assertThat(asked).hasSize(SOURCES / 2);
  }

  @Test
  void manyThatWereLateLastTimeAreGivenAsMuchMore() {
    open(100 * MS);

    advance(200 * MS);
    hear(0, SOURCES, 200 * MS);
    advance(400 * MS);

    assertThat(asked).isEmpty();
    assertThat(collector.lagUs()).isEqualTo(200 * MS - ReportTimes.SPREAD_US);
  }

  @Test
  void aZoneThatIsLateAsAWholeIsAskedOnlyAFewAtATime() {
    open(0);

    advance(120 * MS);
    advance(145 * MS);
    advance(170 * MS);
    for (int source = 0; source < SOURCES; source++) {
      hear(source, source + 1, 180 * MS);
      advance(180 * MS);
    }

    assertThat(asked).hasSize(3 * 8).doesNotHaveDuplicates();
  }

  @Test
  void aZoneWhoseReportsWereAllLostIsAskedAsSoonAsOneAnswers() {
    open(0);
    advance(120 * MS);
    int answering = asked.get(3).position();
    asked.clear();

    hear(answering, answering + 1, 121 * MS);
    advance(121 * MS);

    assertThat(asked).hasSize(SOURCES - 1);
  }

  @Test
  void aReportThatIsLostInALateZoneIsAskedForAtTheNextRetry() {
    open(0);
    advance(120 * MS);
    asked.clear();

    hear(SOURCES / 2, SOURCES - 1, 130 * MS);
    hear(0, SOURCES / 2, 130 * MS);
    advance(145 * MS);

    assertThat(asked).extracting(SourceState::position).containsExactly(SOURCES - 1);
  }

  @Test
  void aSourceThatIsKnownToBeDeadDelaysNoDigestButIsStillAsked() {
    open(0, SOURCES - 1);
    hear(0, SOURCES - 1, 10 * MS);
    List<Digest> digests = new ArrayList<>();

    collector.advance(10 * MS, requester, digests::add);

    assertThat(digests).singleElement().matches(digest -> digest.presence().complete());
    assertThat(asked).hasSize(1);
  }

  @Test
  void aPollThatComesTooLateToAskDoesNotDeclareTheLivingSilent() {
    Session session = sessionWith(SOURCES);

    collector.onLatePoll(
        session, new Poll(session.assignment().occupied(), new Probe(0, List.of())), 1_000 * MS);

    assertThat(presenceAt(1_000 * MS).complete()).isFalse();
  }

  @Test
  void aRelayThatTakesOverTooLateToAskDoesNotDeclareTheLivingSilent() {
    Session session = sessionWith(SOURCES);
    collector.expectAll(session, 0, 300 * MS);

    collector.onLatePoll(
        session, new Poll(session.assignment().occupied(), new Probe(0, List.of())), 300 * MS);

    assertThat(presenceAt(300 * MS).complete()).isFalse();
  }

  @Test
  void aSourceThatWasLeftOutAsATwinIsNotSilentOnceItsTwinIsForgotten() {
    open(0);
    sourceTable.roster().get(7).twins().markTwinned(0, Timetable.DEFAULT);
    hear(0, SOURCES, 10 * MS);

    assertThat(presenceAt(60_000 * MS).twins().stream()).containsExactly(7);
  }

  @Test
  void aSlowZoneIsAskedOnlyForItsLastFewReports() {
    collector.expectLateReports();
    open(0);
    hear(0, SOURCES / 2, 40 * MS);

    advance(125 * MS);
    advance(150 * MS);
    assertThat(asked).isEmpty();

    hear(SOURCES / 2, SOURCES - 2, 160 * MS);
    advance(175 * MS);
    assertThat(asked).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false, 4", "true, 1"})
  void aSlowZoneIsTalliedOnlyOnce(boolean isSlow, int tallies) {
    List<Digest> digests = new ArrayList<>();
    if (isSlow) {
      collector.expectLateReports();
    }
    open(0);
    collector.advance(125 * MS, requester, digests::add);

    for (int third = 1; third <= 3; third++) {
      long nowUs = (400 + 250 * third) * MS;
      hear((third - 1) * SOURCES / 3, third * SOURCES / 3, nowUs);
      collector.advance(nowUs, requester, digests::add);
    }

    assertThat(digests).filteredOn(digest -> digest.covered().get(0)).hasSize(tallies);
    assertThat(digests.get(digests.size() - 1).covered().get(0)).isTrue();
  }

  @Test
  void aZoneIsSlowFromItsSecondLateBeatUntilItsFirstOnTime() {
    SlowZone zone = new SlowZone();
    List<Boolean> verdicts = new ArrayList<>();

    for (int late : new int[] {50, 0, 50, 50, 50, 12, 12}) {
      IntStream.range(0, late).forEach(zone::onLateReport);
      verdicts.add(zone.openBeat(SOURCES));
    }

    assertThat(verdicts).containsExactly(false, false, false, true, true, false, false);
  }

  private void open(long lagUs) {
    open(lagUs, SOURCES);
  }

  private void open(long lagUs, int alive) {
    collector.expectAll(sessionWith(alive), lagUs, 0);
  }

  private Presence presenceAt(long nowUs) {
    List<Digest> digests = new ArrayList<>();
    collector.onProbe(new Probe(0, List.of()), nowUs, digests::add);
    return digests.get(0).presence();
  }

  private Session sessionWith(int alive) {
    List<Enrolled> sources =
        IntStream.range(0, SOURCES)
            .mapToObj(source -> new Enrolled("s" + source, Fingerprint.NONE, Limits.NONE))
            .toList();
    Assignment assignment =
        new Assignment(1, true, Timetable.DEFAULT, ReportTimes.SPREAD_US, List.of(), sources);
    sourceTable.assign(sources, 0);
    sourceTable.roster().subList(0, alive).forEach(state -> state.await(0, Timetable.DEFAULT));
    ReportSchedule slots = ReportSchedule.of("z", SOURCES, ReportTimes.SPREAD_US);
    DigestChecker checker = new DigestChecker(assignment);
    Question sum =
        new Question(EncodedExpression.of(SeriesSelector.of("load")), Combination.SUM, null);
    Subject ofAll = new Subject(sum, Positions.of(assignment.occupied()));
    checker.follow(
        new Plan(0, new BitSet(), List.of(new Plan.Addition(0, ofAll)), 0, List.of(), null));
    return new Session(assignment, sourceTable.roster(), slots, checker);
  }

  private void hear(int from, int until, long nowUs) {
    for (SourceState state : sourceTable.roster().subList(from, until)) {
      Report report = new Report(state.id(), 1, 0, 0, 0, false, false, List.of());
      collector.onReport(
          state,
          new SourceReport(
              report,
              new Member(report.source(), new TreeMap<>()),
              Fingerprint.NONE,
              List.of(),
              ReadingsDecoder.Readings.NONE),
          false,
          nowUs);
    }
  }

  private void advance(long nowUs) {
    collector.advance(nowUs, requester, digest -> {});
  }
}
