package io.leeway.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.SourceReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever its agents report, a relay makes a digest that its coordinator can read. */
class DigestSizeTest {
  private static final List<Double> EXTREMES =
      List.of(
          0.0,
          -0.0,
          1.0,
          -0.1,
          1e-300,
          Double.MIN_VALUE,
          3e38,
          1e300,
          -1e300,
          Double.MAX_VALUE,
          -Double.MAX_VALUE,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final EncodedExpression GAUGE = EncodedExpression.of(SeriesSelector.of("load"));
  private static final EncodedExpression KEYED =
      EncodedExpression.of(
          Query.parse("topk(1, sum by (k) (m)) within 1").expression().terms().get(0).expression());

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Plan.Addition> added = new ArrayList<>();
  private final List<Plan.NewRule> rules = new ArrayList<>();
  private long instantUs;

  @Test
  void everySubjectIsCoveredWhateverTheValues() {
    Session session = sessionOf(20);
    for (Combination combination : Combination.values()) {
      for (int first = 0; first < 18; first++) {
        follow(new Question(GAUGE, combination, null), first, first + 1 + first % 3, anySlack());
      }
    }

    for (int beat = 0; beat < 300; beat++) {
      Digest digest = beat(session, source -> anyReading(), source -> List.of());

      assertThat(digest.covered().cardinality()).isEqualTo(session.checker().layout().size());
    }
  }

  /** The keys that have gone and those that have come are together more than a summary holds. */
  @Test
  void aSubjectWhoseLongKeysAreAllReplacedIsStillCovered() {
    Session session = sessionOf(12);
    follow(new Question(KEYED, Combination.SUM, null), 0, 12, Slack.NONE);

    for (int beat = 0; beat < 2; beat++) {
      String edition = beat + "x".repeat(1_000);
      Digest digest =
          beat(
              session,
              source -> Reading.UNKNOWN,
              source -> source < 2 ? keys(source + "-", 400) : keys(source + edition, 15));

      assertThat(digest.covered().get(0)).isTrue();
    }
  }

  @Test
  void subjectsThatLeaveOutMillionsOfMembersWaitTheirTurnAndHoldUpNoOther() {
    int sources = 5_000;
    int large = 500;
    Session session = sessionOf(sources);
    for (int first = 0; first < large; first++) {
      follow(new Question(GAUGE, Combination.SUM, null), first, sources, Slack.NONE);
    }
    follow(new Question(GAUGE, Combination.SUM, null), 0, 1, Slack.NONE);

    assertThat(beat(session, source -> Reading.UNKNOWN, source -> List.of()).covered().get(large))
        .isTrue();
    assertThat(
            beat(session, source -> Reading.UNKNOWN, source -> List.of()).covered().cardinality())
        .isEqualTo(large + 1);
  }

  private Digest beat(
      Session session, IntFunction<Reading> gauges, IntFunction<List<KeyedValue>> series) {
    if (instantUs == 0) {
      session.checker().follow(new Plan(0, new BitSet(), added, 0, rules, null));
    }
    instantUs += Timetable.DEFAULT.beatUs();
    InstantReports reports =
        new InstantReports(instantUs, session.assignment().sources(), List.of());
    for (int source = 0; source < session.roster().size(); source++) {
      EncodedReadings encoded =
          new ReadingsEncoder()
              .encode(Map.of(KEYED.id(), ExpressionReading.of(series.apply(source))));
      Report report =
          new Report("s" + source, 1, 0, instantUs, 0, false, false, List.of(gauges.apply(source)));
      Member member = new Member(report.source(), new TreeMap<>());
      reports.expected().set(source);
      reports.add(
          source,
          new SourceReport(
              report,
              member,
              Fingerprint.NONE,
              List.of("load"),
              requireNonNull(new ReadingsDecoder().accept(encoded))));
    }
    return new InstantDigests(reports, session)
        .next(reports.presence(new BitSet(), true), new BitSet(), 0);
  }

  /** The relay is given the subject before the first beat. */
  private void follow(Question question, int from, int until, Slack slack) {
    BitSet members = new BitSet();
    members.set(from, until);
    rules.add(new Plan.NewRule(added.size(), new Rule(Map.of(), slack, Listing.ALL)));
    added.add(new Plan.Addition(added.size(), new Subject(question, Positions.of(members))));
  }

  private static Session sessionOf(int sources) {
    List<Assignment.Enrolled> roster =
        IntStream.range(0, sources)
            .mapToObj(
                source -> new Assignment.Enrolled("s" + source, Fingerprint.NONE, Limits.NONE))
            .toList();
    Assignment assignment =
        new Assignment(1, true, Timetable.DEFAULT, ReportTimes.SPREAD_US, List.of(), roster);
    SourceTable sourceTable = new SourceTable();
    sourceTable.assign(roster, 0);
    ReportSchedule slots = ReportSchedule.of("z", sources, ReportTimes.SPREAD_US);
    return new Session(assignment, sourceTable.roster(), slots, new DigestChecker(assignment));
  }

  private static List<KeyedValue> keys(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(key -> KeyedValue.of(Key.of(prefix + key), 1, 1))
        .toList();
  }

  private Slack anySlack() {
    Slack.Band band = new Slack.Band(new Range(-1, 1), new Range(-1, 2));
    return new Slack(
        new HalfWidth(random.nextInt(3) * 0.6f, random.nextBoolean()),
        random.nextBoolean() ? band : null);
  }

  private Reading anyReading() {
    double one = anyValue();
    double other = random.nextInt(4) == 0 ? anyValue() : one;
    return new Reading(
        Math.min(one, other), Math.max(one, other), (float) anyValue(), (float) anyValue());
  }

  private double anyValue() {
    return EXTREMES.get(random.nextInt(EXTREMES.size()));
  }
}
