package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrueTalliesTest {
  private static final int KEYS = 500;
  private static final int TERMS = 200;
  private static final Metric LOAD = new Metric("load", "", 0, 1_000, 1);
  private static final Question GREEDY = questionOf("topk(1, sum by (k) (greedy))");
  private static final Question MODEST = questionOf("topk(1, sum by (k) (modest))");
  private static final Question GAUGE = questionOf("sum(load)");

  private static final DigestChecker.Proposal NO_UPDATES =
      new DigestChecker.Proposal() {
        @Override
        public List<Digest.ScaleFactor> scaleFactors() {
          return List.of();
        }

        @Override
        public void addUpdates(Updates updates) {}
      };

  private final List<Assignment.Enrolled> roster =
      IntStream.rangeClosed(0, TERMS)
          .mapToObj(
              source ->
                  new Assignment.Enrolled(
                      "s" + source, member(source).fingerprint(), member(source).limits()))
          .toList();
  private final DigestChecker checker =
      new DigestChecker(
          new Assignment(1, true, Timetable.DEFAULT, ReportTimes.SPREAD_US, List.of(LOAD), roster));
  private InstantReports reports = new InstantReports(0, roster, List.of(LOAD));
  private final List<Plan.Addition> subjects = new ArrayList<>();
  private LastReports told = LastReports.NONE;

  @Test
  void aReadingThatManyTermsShareIsCombinedOnlyForTheFirstAndCostsOtherReadingsNothing() {
    IntStream.rangeClosed(1, TERMS).forEach(other -> addSubject(GREEDY, 0, other));
    IntStream.rangeClosed(1, 3).forEach(other -> addSubject(MODEST, 0, other));
    ExpressionReading reading =
        ExpressionReading.of(
            IntStream.range(0, KEYS)
                .mapToObj(n -> KeyedValue.of(Key.of("key-" + (KEYS + n)), 1, 1))
                .toList());
    report(
        0,
        member(0),
        Reading.UNKNOWN,
        Map.of(GREEDY.expression().id(), reading, MODEST.expression().id(), reading));

    TrueTallies truth = tally();

    List<Boolean> combined =
        truth.numbers().stream().mapToObj(number -> hasEveryKey(tallyOf(truth, number))).toList();
    assertThat(combined.subList(0, 10)).containsOnly(true);
    assertThat(combined.subList(TERMS / 4, TERMS)).containsOnly(false);
    assertThat(combined.subList(TERMS, TERMS + 3)).containsOnly(true);
  }

  @Test
  void aValueThatIsNotKnownIsNotTakenForZeroNorForTheLastSourcesValue() {
    addSubject(GAUGE, 0, 1);
    addSubject(MODEST, 0, 1);
    KeyedValue value = KeyedValue.of(Key.of("a"), 3, 3);
    report(
        0,
        member(0),
        exactly(7),
        Map.of(MODEST.expression().id(), ExpressionReading.of(List.of(value))));
    report(1, member(1), Reading.UNKNOWN, Map.of());

    TrueTallies truth = tally();

    assertThat(tallyOf(truth, 0).summary().listed()).containsExactly(KeyedValue.of(Key.NONE, 7, 7));
    assertThat(tallyOf(truth, 0).unknown())
        .containsExactly(new UnknownSources(Unknown.INPUT_FAILED, Positions.only(1)));
    assertThat(tallyOf(truth, 1).summary().listed()).containsExactly(value);
    assertThat(tallyOf(truth, 1).unknown())
        .containsExactly(new UnknownSources(Unknown.NOT_EVALUATED, Positions.only(1)));
  }

  @Test
  void aSourceWhoseLabelsTheRosterLacksIsLeftOutEvenIfItsValueHasNoKey() {
    Question total = questionOf("sum(rate(requests[1m]))");
    addSubject(total, 0, 1);
    KeyedValue value = KeyedValue.of(Key.NONE, 7, 7);
    Map<Long, ExpressionReading> evaluated =
        Map.of(total.expression().id(), ExpressionReading.of(List.of(value)));
    report(0, member(0), Reading.UNKNOWN, evaluated);
    report(1, member(1).withLabels(Map.of("site", "b")), Reading.UNKNOWN, evaluated);

    Tally tally = tallyOf(tally(), 0);

    assertThat(tally.summary().listed()).containsExactly(value);
    assertThat(tally.unknown())
        .containsExactly(new UnknownSources(Unknown.INVALID_KEY, Positions.only(1)));
  }

  @Test
  void aSourceIsJudgedByTheRostersLimitEvenIfItsAgentDeclaresAHigherOne() {
    report(0, member(0), exactly(400), Map.of());
    report(1, member(1), exactly(401), Map.of());
    report(2, withLimit(2, 900), exactly(401), Map.of());
    report(3, member(3), exactly(-1), Map.of());
    report(4, member(4), Reading.UNKNOWN, Map.of());

    RangeCheck check = reports.rangeCheck(0);

    assertThat(check.measured().stream()).containsExactly(0, 1, 2, 3);
    assertThat(check.outliers().above().stream()).containsExactly(1, 2);
    assertThat(check.outliers().below().stream()).containsExactly(3);
  }

  @Test
  void aRankingKeepsItsLeadersAndBoundsTheRestTogether() {
    Question ranking = new Question(GREEDY.expression(), Combination.HIGHEST, null);
    addSubjectOfAll(ranking, 0);
    reportDistinctKeys();
    Key wanted = Key.of("s150", "150-7");
    Listing listing = Listing.of(3, Set.of(wanted), Range.ALL);

    TrueTallies truth = tally(listing);

    assertThat(tallyOf(truth, 0).summary().listed()).hasSizeLessThan(2_000);
    assertThat(tallyOf(truth, 0).unknown()).isEmpty();
    assertThat(listedOf(truth).listed())
        .extracting(KeyedValue::key)
        .containsExactly(
            Key.of("s0", "0-499"), Key.of("s1", "1-499"), Key.of("s2", "2-499"), wanted);
    assertThat(requireNonNull(listedOf(truth).unlisted()).range())
        .isEqualTo(new Range(valueOf(TERMS, 0), valueOf(3, KEYS - 1)));
  }

  @Test
  void beyondTheZonesMemoryTheNewestLargeSubjectsAreLeftOutAndASmallOneIsNot() {
    IntStream.range(0, 8).forEach(except -> addSubjectOfAll(GREEDY, TERMS - except));
    addSubjectOfAll(GAUGE, 0);
    reportDistinctKeys();

    TrueTallies truth = tally();

    assertThat(tallyOf(truth, 0).unknown()).isEmpty();
    assertThat(tallyOf(truth, 7).summary()).isEqualTo(KeyedSummary.EMPTY);
    assertThat(tallyOf(truth, 7).unknown())
        .containsExactly(
            new UnknownSources(Unknown.TOO_MUCH_WORK, tallyOf(truth, 7).subject().sources()));
    assertThat(tallyOf(truth, 8).unknown()).isEmpty();
    assertThat(tallyOf(truth, 8).summary().listed().get(0).range())
        .isEqualTo(Range.exactly(TERMS + 1));
  }

  @Test
  void aLastValueOutlastsItsReportAndEachLaterOneThatLacksIt() {
    List<Question> asked =
        IntStream.range(0, 4)
            .mapToObj(n -> questionOf("topk(1, sum by (k) (m" + n + "))"))
            .toList();
    asked.forEach(question -> addSubject(question, 0, 1));
    tally();
    for (int n = 0; n < asked.size(); n++) {
      reports = new InstantReports(n + 1, roster, List.of(LOAD));
      ExpressionReading reading =
          ExpressionReading.of(List.of(KeyedValue.of(Key.of("k" + n), n, n)));
      report(0, member(0), Reading.UNKNOWN, Map.of(asked.get(n).expression().id(), reading));
      checker.tally(
          reports, Collections.nCopies(asked.size(), Listing.ALL).toArray(Listing[]::new));
    }

    assertThat(asked)
        .map(question -> lastValues().get(question.key()))
        .flatExtracting(LastValue::values)
        .isEqualTo(
            IntStream.range(0, 4).mapToObj(n -> KeyedValue.of(Key.of("k" + n), n, n)).toList());
  }

  /** Each report that made way once left a copy behind, which could later be told. */
  @Test
  void aValueThatFindsNoRoomIsNotReplacedByAnOlderOne() {
    List<Question> asked =
        IntStream.range(0, 5)
            .mapToObj(n -> questionOf("topk(1, sum by (k) (m" + n + "))"))
            .toList();
    asked.forEach(question -> addSubject(question, 0, 1));
    tally();
    Random random = new Random(1);
    Map<Long, Double> latest = new HashMap<>();
    for (int instant = 2; instant < 600; instant += 2) {
      double value = instant;
      ExpressionReading reading =
          ExpressionReading.of(
              IntStream.range(0, 1 + random.nextInt(KEYS))
                  .mapToObj(key -> KeyedValue.of(Key.of("" + key), value, value))
                  .toList());
      Map<Long, ExpressionReading> readings = new HashMap<>();
      for (Question question : asked) {
        if (random.nextBoolean()) {
          readings.put(question.expression().id(), reading);
          latest.put(question.key(), value);
        }
      }
      reports = new InstantReports(instant, roster, List.of(LOAD));
      report(0, member(0), Reading.UNKNOWN, readings);
      checker.tally(
          reports, Collections.nCopies(asked.size(), Listing.ALL).toArray(Listing[]::new));

      lastValues()
          .forEach(
              (question, last) ->
                  assertThat(last.values().get(0).range().lo()).isEqualTo(latest.get(question)));
    }
  }

  /** Returns what the owner has been told of the first source, once that has missed an instant. */
  private Map<Long, LastValue> lastValues() {
    reports = new InstantReports(reports.instantUs() + 1, roster, List.of(LOAD));
    TrueTallies truth =
        checker.tally(
            reports, Collections.nCopies(subjects.size(), Listing.ALL).toArray(Listing[]::new));
    Digest digest =
        checker.digest(
            truth,
            reports.presence(new BitSet(), true),
            NO_UPDATES,
            reports.instantUs() * 1_000_000);
    told = told.with(digest.lastReports(), Long.MAX_VALUE);
    return requireNonNull(told.of("s0")).values();
  }

  @Test
  void readingsThatAreTooManyToKeepDecodedStillAddUpExactly() {
    List<Question> asked =
        IntStream.range(0, 5)
            .mapToObj(n -> questionOf("topk(1, sum by (k) (m" + n + "))"))
            .toList();
    asked.forEach(question -> addSubjectOfAll(question, 0));
    for (int source = 0; source < roster.size(); source++) {
      double value = source;
      ExpressionReading reading =
          ExpressionReading.of(
              IntStream.range(0, KEYS)
                  .mapToObj(key -> KeyedValue.of(Key.of("" + key), value, value))
                  .toList());
      report(
          source,
          member(source),
          Reading.UNKNOWN,
          asked.stream()
              .collect(
                  Collectors.toMap(question -> question.expression().id(), question -> reading)));
    }
    assertThat(asked.size() * KEYS * roster.size())
        .isGreaterThan(ZoneBudget.ofHeap(ZoneBudget.USUAL_HEAP_BYTES).cells());

    TrueTallies truth = tally();

    for (int number = 0; number < asked.size(); number++) {
      assertThat(KeyedSummary.of(truth.all().values(), number).listed())
          .hasSize(KEYS)
          .allMatch(sum -> sum.range().equals(Range.exactly(TERMS * (TERMS + 1) / 2.0)));
    }
  }

  /** The subject has every source, or all but one if that is not the first. */
  private void addSubjectOfAll(Question question, int except) {
    BitSet sources = new BitSet();
    sources.set(0, roster.size());
    sources.set(except, except == 0);
    subjects.add(new Plan.Addition(subjects.size(), new Subject(question, Positions.of(sources))));
  }

  private void reportDistinctKeys() {
    for (int source = 0; source < roster.size(); source++) {
      List<KeyedValue> values = new ArrayList<>();
      for (int key = 0; key < KEYS; key++) {
        double value = valueOf(source, key);
        values.add(KeyedValue.of(Key.of(source + "-" + key), value, value));
      }
      report(
          source,
          member(source),
          exactly(1),
          Map.of(GREEDY.expression().id(), ExpressionReading.of(values)));
    }
  }

  private static double valueOf(int source, int key) {
    return 1_000.0 * key - source;
  }

  private void addSubject(Question question, int one, int other) {
    BitSet sources = new BitSet();
    sources.set(one);
    sources.set(other);
    subjects.add(new Plan.Addition(subjects.size(), new Subject(question, Positions.of(sources))));
  }

  private void report(
      int source, Member declared, Reading gauge, Map<Long, ExpressionReading> evaluated) {
    EncodedReadings encoded = new ReadingsEncoder().encode(evaluated);
    reports.add(
        source,
        new SourceReport(
            new Report(declared.id(), 1, 0, reports.instantUs(), 0, false, false, List.of(gauge)),
            declared,
            declared.fingerprint(),
            List.of(LOAD.name()),
            requireNonNull(new ReadingsDecoder().accept(encoded))));
  }

  private TrueTallies tally() {
    return tally(Listing.ALL);
  }

  private TrueTallies tally(Listing listing) {
    checker.follow(new Plan(checker.layout().plans(), new BitSet(), subjects, 0, List.of(), null));
    return checker.tally(
        reports, Collections.nCopies(subjects.size(), listing).toArray(Listing[]::new));
  }

  private static boolean hasEveryKey(Tally tally) {
    boolean hasAll = tally.summary().listed().size() == KEYS;
    assertThat(tally.unknown()).hasSize(hasAll ? 0 : 1);
    return hasAll;
  }

  private static Question questionOf(String expression) {
    Term term = Query.parse(expression + " within 1").expression().terms().get(0);
    return new Question(EncodedExpression.of(term.expression()), Combination.SUM, null);
  }

  private static Reading exactly(double value) {
    return new Reading(value, value, Float.NaN, Float.NaN);
  }

  private static Member member(int source) {
    return withLimit(source, 400);
  }

  private static Member withLimit(int source, double limit) {
    return new Member(
        "s" + source, new TreeMap<>(), Limits.of(Map.of(LOAD.name(), limit)), MemberMetrics.ANY);
  }

  private record Tally(Subject subject, KeyedSummary summary, List<UnknownSources> unknown) {}

  private static Tally tallyOf(TrueTallies truth, int number) {
    return new Tally(
        requireNonNull(truth.all().subject(number)),
        KeyedSummary.of(truth.all().values(), number),
        truth.all().unknown(number));
  }

  private static KeyedSummary listedOf(TrueTallies truth) {
    Rows rows = new Rows(new KeyTable());
    truth.writeListed(0, rows);
    return KeyedSummary.of(rows, 0);
  }
}
