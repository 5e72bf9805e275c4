package io.leeway.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.Assignment;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Update;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.SourceReport;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a zone's digests cost and cover. Every value starts at 1,000, and cells have a slack of 10.
 */
class InstantDigestsTest {
  private static final int SOURCES = 20;
  private static final Slack TEN = new Slack(new HalfWidth(10, false), null);

  private final Assignment assignment =
      new Assignment(
          1,
          true,
          Timetable.DEFAULT,
          ReportTimes.SPREAD_US,
          List.of(),
          IntStream.range(0, SOURCES)
              .mapToObj(
                  source -> new Assignment.Enrolled("s" + source, Fingerprint.NONE, Limits.NONE))
              .toList());
  private final DigestChecker checker = new DigestChecker(assignment);
  private final Session session =
      new Session(
          assignment, List.of(), ReportSchedule.of("z", SOURCES, ReportTimes.SPREAD_US), checker);
  private long instantUs;
  private InstantReports reports = new InstantReports(0, List.of(), List.of());

  @Test
  void oppositeMovesCancel() {
    follow(Combination.SUM, TEN, 0, 1, 2);
    beat();

    Digest digest = beat(500, -495);

    assertThat(digest.reports()).isZero();
    assertThat(digest.covered().get(0)).isTrue();
  }

  @Test
  void aGroupWhoseMembersAllMoveCostsOneReportHoweverManyQuestionsItIsAsked() {
    follow(Combination.SUM, TEN, 0, 1, 2);
    follow(Combination.MAX, TEN, 0, 1, 2);
    follow(Combination.DISTRIBUTION, Slack.NONE, 0, 1, 2);
    beat();

    assertThat(beat(50, 60, 70).reports()).isOne();
    assertThat(beat(50, 60, 70).reports()).isZero();
  }

  @Test
  void aMoveThatTheWholeZoneSharesCostsOneReport() {
    IntStream.range(0, SOURCES).forEach(source -> follow(Combination.SUM, TEN, source));
    assertThat(beat().reports()).isEqualTo(SOURCES);

    Digest digest = beat(IntStream.range(0, SOURCES).map(source -> 200 + source % 3).toArray());

    assertThat(digest.reports()).isOne();
    assertThat(digest.covered().cardinality()).isEqualTo(SOURCES);
  }

  @Test
  void aSumThatKeepsRisingGetsFiltersAheadOfIt() {
    follow(Combination.SUM, new Slack(new HalfWidth(20, false), null), 0);
    IntStream.range(0, 100).forEach(step -> beat(6 * step));

    List<Digest> digests = IntStream.range(100, 220).mapToObj(step -> beat(6 * step)).toList();

    // A filter around the value itself would be left at every fourth beat.
    assertThat(digests.stream().mapToInt(Digest::reports).sum()).isBetween(120 / 7, 120 / 5);
    assertThat(digests).allMatch(digest -> digest.covered().get(0));
  }

  @Test
  void aMaxCostsAReportOnlyWhenItMovesWhicheverMemberLeads() {
    follow(Combination.MAX, TEN, 0, 1, 2);
    beat();

    assertThat(beat(500).reports()).isOne();
    assertThat(beat(-300, 505, 400).reports()).isZero();
    assertThat(beat().reports()).isOne();
  }

  @Test
  void aGroupFarBelowTheMaxMayRoam() {
    Slack.Band band = new Slack.Band(new Range(0, 8_900), new Range(0, 9_000));
    follow(Combination.MAX, new Slack(TEN.halfWidth(), band), 0, 1);
    beat();

    assertThat(beat(3_000, -900).reports()).isZero();
    assertThat(beat(8_100).reports()).isOne();
  }

  @Test
  void aMedianInOneZoneCostsOneReport() {
    follow(Combination.DISTRIBUTION, Slack.NONE, 0, 1, 2, 3, 4);

    Digest digest = beat(900, -400, 30, 700, -800);

    assertThat(digest.reports()).isOne();
    Update update = Update.decode(digest.changes().updates()).get(0);
    KeyedValue median = new Distribution(update.values()).quantile(new BigDecimal("0.5"));
    assertThat(requireNonNull(median).range()).isEqualTo(Range.exactly(1_030));
  }

  @Test
  void aSessionsFirstDigestTakesAboutTenBytesForEachValue() {
    IntStream.range(0, SOURCES).forEach(source -> follow(Combination.SUM, TEN, source));

    assertThat(beat(IntStream.range(0, SOURCES).toArray()).changes().updates().length())
        .isLessThan(SOURCES * 12);
  }

  @Test
  void aGroupIsCoveredWhenItsLastMemberReportsOrIsGivenUpAndAgainIfThatOneComesLate() {
    follow(Combination.SUM, TEN, 0, 1);
    follow(Combination.SUM, TEN, 0, 2);
    InstantDigests digests = open(Timetable.DEFAULT.beatUs());
    report(0, 0);
    report(1, 0);

    assertThat(next(digests, false).covered().stream()).containsExactly(0);
    assertThat(next(digests, true).covered().stream()).containsExactly(1);
    report(2, 0);
    Digest late = next(digests, true);
    assertThat(late.covered().stream()).containsExactly(1);
    assertThat(late.reports()).isOne();
  }

  @Test
  void aMemberThatMissesOneBeatOrComesLateMovesNoCentre() {
    follow(Combination.SUM, TEN, 0, 1);
    beat();

    Digest lacking = next(openWithoutFirst(), true);
    assertThat(lacking.changes().groups()).isOne();
    assertThat(lacking.lastReports().told()).hasSize(1);
    assertThat(beat().reports()).isZero();

    InstantDigests digests = openWithoutFirst();
    assertThat(next(digests, true).covered().get(0)).isTrue();
    report(0, 0);
    Digest late = next(digests, true);
    assertThat(late.reports()).isZero();
    assertThat(late.covered().get(0)).isTrue();
  }

  @Test
  void aMemberThatStaysAwayCostsNoReportFromItsThirdBeat() {
    follow(Combination.SUM, TEN, 0, 1);
    beat();
    next(openWithoutFirst(), true);
    next(openWithoutFirst(), true);

    Digest third = next(openWithoutFirst(), true);

    assertThat(third.reports()).isZero();
    assertThat(third.covered().get(0)).isTrue();
  }

  @Test
  void betweenBeatsOnlyWhatIsAskedForIsCoveredAndTheFiltersStay() {
    follow(Combination.SUM, TEN, 0);
    follow(Combination.SUM, TEN, 1);
    beat();
    InstantDigests digests = open(instantUs + 1);
    report(0, 500);
    report(1, 500);
    digests.request(new Probe(instantUs, List.of(new Probe.Request(1, Listing.ALL))));

    assertThat(next(digests, true).covered().stream()).containsExactly(1);
    assertThat(beat().reports()).isZero();
  }

  @Test
  void aPausedSubjectIsLeftOutUnlessItIsProbed() {
    follow(Combination.SUM, TEN, 0);
    follow(Combination.SUM, TEN, 1);
    beat();
    checker.follow(pausing(0));

    InstantDigests digests = openAtNextBeat(500);
    Digest first = next(digests, true);
    assertThat(first.covered().stream()).containsExactly(1);
    assertThat(first.reports()).isZero();
    assertThat(next(digests, true).covered().stream()).isEmpty();

    digests.request(new Probe(instantUs, List.of(new Probe.Request(0, Listing.ALL))));
    assertThat(next(digests, true).covered().stream()).containsExactly(0);
  }

  @Test
  void aSubjectThatIsResumedAfterItsBeatsDigestIsInAnother() {
    follow(Combination.SUM, TEN, 0);
    follow(Combination.SUM, TEN, 1);
    checker.follow(pausing(0, 1));
    InstantDigests digests = openAtNextBeat(500);
    next(digests, true);
    assertThat(digests.lacks(pausing(0, 1))).isFalse();

    Plan resuming = pausing(1);
    checker.follow(resuming);

    assertThat(digests.lacks(resuming)).isTrue();
    assertThat(next(digests, true).covered().stream()).containsExactly(0);
  }

  @Test
  void aPlanThatFollowsALostOneIsRefused() {
    Plan afterAGap =
        new Plan(checker.layout().plans() + 1, new BitSet(), List.of(), 0, List.of(), null);
    assertThatThrownBy(() -> checker.follow(afterAGap))
        .isInstanceOf(MalformedMessageException.class);
  }

  private void follow(Combination combination, Slack slack, int... sources) {
    BitSet members = new BitSet();
    IntStream.of(sources).forEach(members::set);
    Question question =
        new Question(EncodedExpression.of(SeriesSelector.of("load")), combination, null);
    int number = checker.layout().size();
    checker.follow(
        new Plan(
            checker.layout().plans(),
            new BitSet(),
            List.of(new Plan.Addition(number, new Subject(question, Positions.of(members)))),
            0,
            List.of(new Plan.NewRule(number, new Rule(Map.of(), slack, Listing.ALL))),
            null));
  }

  /** Takes the first sources' distances from 1,000. */
  private Digest beat(int... moves) {
    return next(openAtNextBeat(moves), true);
  }

  private InstantDigests openAtNextBeat(int... moves) {
    InstantDigests digests = open(Timetable.DEFAULT.beatAfter(instantUs));
    IntStream.range(0, SOURCES)
        .forEach(source -> report(source, source < moves.length ? moves[source] : 0));
    return digests;
  }

  private Plan pausing(int... numbers) {
    BitSet paused = new BitSet();
    IntStream.of(numbers).forEach(paused::set);
    long serial = checker.layout().plans();
    return new Plan(
        serial, new BitSet(), List.of(), List.of(), 0, List.of(), null, null, List.of(), paused);
  }

  private InstantDigests openWithoutFirst() {
    InstantDigests digests = open(Timetable.DEFAULT.beatAfter(instantUs));
    IntStream.range(1, SOURCES).forEach(source -> report(source, 0));
    return digests;
  }

  private Digest next(InstantDigests digests, boolean complete) {
    BitSet likely = reports.present();
    likely.flip(0, SOURCES);
    return digests.next(
        reports.presence(new BitSet(), complete), complete ? new BitSet() : likely, 0);
  }

  private InstantDigests open(long atUs) {
    instantUs = atUs;
    reports = new InstantReports(atUs, assignment.sources(), assignment.metrics());
    reports.expected().set(0, SOURCES);
    return new InstantDigests(reports, session);
  }

  private void report(int source, int move) {
    Reading reading = new Reading(1_000 + move, 1_000 + move, Float.NaN, Float.NaN);
    Report report = new Report("s" + source, 1, 0, instantUs, 0, false, false, List.of(reading));
    Member member = new Member(report.source(), new TreeMap<>());
    reports.add(
        source,
        new SourceReport(
            report, member, Fingerprint.NONE, List.of("load"), ReadingsDecoder.Readings.NONE));
  }
}
