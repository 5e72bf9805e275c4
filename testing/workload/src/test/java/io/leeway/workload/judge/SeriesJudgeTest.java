package io.leeway.workload.judge;

import static io.leeway.workload.Selector.EVERYONE;
import static io.leeway.workload.judge.HandMadeSeriesRun.page;
import static io.leeway.workload.judge.HandMadeSeriesRun.total;
import static io.leeway.workload.record.AnswerRow.Status.BOUNDED;
import static io.leeway.workload.record.AnswerRow.Status.WIDENED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Bound;
import io.leeway.workload.Selector;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.Headcount;
import io.leeway.workload.series.ClassicBucket;
import io.leeway.workload.series.LabelSet;
import io.leeway.workload.series.Matcher;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import io.leeway.workload.series.SeriesQuestion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A right answer of each kind, worked out here from the pages, and errors planted in it. */
class SeriesJudgeTest {
  private static final int STEP = 15;
  private static final double STAMP_S = STEP + 0.5;
  private static final int WINDOW_S = 10;
  private static final Bound ONE_PERCENT = new Bound(0, 0.01);
  private static final Selector FIRST = Selector.of("site", List.of("a"));
  private static final Predicate<LabelSet> ALL = series -> true;

  @TempDir Path folder;

  @Test
  void aPercentageMustHoldTheTruthOfItsOwnInstant() throws IOException {
    HandMadeSeriesRun run = new HandMadeSeriesRun(notFound(List.of()), ONE_PERCENT);
    double truth = percentNotFound(STEP, 0, 1);
    double before = percentNotFound(STEP - 1, 0, 1);

    passes(run, exactly(truth));
    commits(Offence.CONTAINMENT, run, exactly(truth * (1 + 1e-8)));
    commits(Offence.CONTAINMENT, run, exactly(before));
    commits(Offence.WIDTH, run, interval(BOUNDED, truth, truth * 1.021));
    assertThat(run.judge(STEP + 0.005, exactly(before), folder).offences()).isEmpty();
    assertThat(run.judge(WINDOW_S - 0.5, exactly(truth), folder).examples())
        .singleElement()
        .asString()
        .contains("window had not filled");
  }

  @Test
  void whileTheStepThatFillsAWindowIsHandedOverOnlyThatStepCounts() throws IOException {
    HandMadeSeriesRun run = new HandMadeSeriesRun(notFound(List.of()), ONE_PERCENT);
    double truth = percentNotFound(WINDOW_S, 0, 1);

    assertThat(run.judge(WINDOW_S + 0.005, exactly(truth), folder).offences()).isEmpty();
    assertThat(run.judge(WINDOW_S + 0.005, exactly(truth * (1 + 1e-8)), folder).offences())
        .containsOnlyKeys(Offence.CONTAINMENT);
  }

  @Test
  void aDifferenceMustHoldTheTruth() throws IOException {
    Rate sent = rate(MetricName.TRANSMITTED, new Matcher("device", "!=", "lo"));
    HandMadeSeriesRun run =
        new HandMadeSeriesRun(
            new SeriesQuestion.BitsDifference(
                FIRST, List.of(), sent, rate(MetricName.ORIGIN_BYTES)),
            ONE_PERCENT);
    double origin = rateOf(0, STEP, MetricName.ORIGIN_BYTES, ALL);
    double cards = rateOf(0, STEP, sent.metric(), it -> it.get("device").startsWith("eth"));

    passes(run, exactly(8 * (cards - origin)));
    commits(Offence.CONTAINMENT, run, exactly(8 * (rateOf(0, STEP, sent.metric(), ALL) - origin)));
  }

  @Test
  void aCountMustBeRight() throws IOException {
    HandMadeSeriesRun run =
        new HandMadeSeriesRun(
            new SeriesQuestion.FullFilesystems(
                FIRST, List.of(), new Matcher("fstype", "=", "tmpfs"), 1.1),
            new Bound(0, 0));

    passes(run, exactly(2));
    commits(Offence.CONTAINMENT, run, exactly(3));
    commits(Offence.WIDTH, run, interval(BOUNDED, 2, 3));
  }

  @Test
  void aQuantileMustHoldPrometheussNumberAndNameItsBucket() throws IOException {
    Rate buckets = rate(MetricName.REQUEST_DURATION);
    HandMadeSeriesRun run =
        new HandMadeSeriesRun(
            new SeriesQuestion.Latency(FIRST, List.of(), 0.99, buckets), ONE_PERCENT);
    ClassicBucket bucket =
        ClassicBucket.ALL.stream()
            .filter(it -> observationsUpTo(it.le()) >= 0.99 * observationsUpTo("+Inf"))
            .findFirst()
            .orElseThrow();
    String before = ClassicBucket.ALL.get(ClassicBucket.ALL.indexOf(bucket) - 1).le();
    double share =
        (0.99 * observationsUpTo("+Inf") - observationsUpTo(before))
            / (observationsUpTo(bucket.le()) - observationsUpTo(before));
    double number = bucket.lower() + share * (bucket.upper() - bucket.lower());

    passes(run, quantile(number, bucket.lower(), bucket.upper()));
    commits(Offence.CONTAINMENT, run, quantile(number * 1.001, bucket.lower(), bucket.upper()));
    commits(Offence.CONTAINMENT, run, quantile(number, bucket.lower() * 1.01, bucket.upper()));
    commits(Offence.CONTAINMENT, run, quantile(number, 0, bucket.lower()));
    commits(Offence.CONTAINMENT, run, exactly(number));
  }

  @Test
  void aRankingMustHaveTheRightLeadersValuesAndRanks() throws IOException {
    HandMadeSeriesRun run =
        new HandMadeSeriesRun(
            new SeriesQuestion.TopCustomers(FIRST, 2, rate(MetricName.BYTES_SENT)), ONE_PERCENT);
    List<String> names =
        page(0, STEP, MetricName.BYTES_SENT).keySet().stream()
            .map(series -> series.get("customer"))
            .sorted(Comparator.comparingDouble(name -> -bytesOf(name)))
            .toList();
    Leader first = leader(names.get(0), 1);
    Leader second = leader(names.get(1), 2);
    Leader misjudged = new Leader(first.name(), first.lo() + 1, first.hi() + 1, null, 1, 1);

    passes(run, ranking(second.lo(), first, second));
    commits(Offence.CONTAINMENT, run, ranking(second.lo(), misjudged, second));
    commits(Offence.CONTAINMENT, run, ranking(second.lo(), first, leader(second.name(), 1)));
    commits(Offence.CONTAINMENT, run, ranking(second.lo(), second, leader(names.get(2), 3)));
    commits(Offence.CONTAINMENT, run, ranking(second.lo(), first));
    commits(Offence.CONTAINMENT, run, ranking(first.lo(), first, second));
  }

  @Test
  void anAlertFiresOnlyIfItsConditionHeldThroughoutItsWindow() throws IOException {
    // The beats of the window are at 15.5 s and every 1.8 s before, back to 10.1 s.
    double least =
        IntStream.of(15, 13, 11, 10).mapToDouble(SeriesJudgeTest::memoryUsed).min().orElseThrow();

    passes(alertOver(least - 1e-6), alert("firing"));
    commits(Offence.ALERT, alertOver(least - 1e-6), alert("clear"));
    passes(alertOver(least + 1e-6), alert("clear"));
    commits(Offence.ALERT, alertOver(least + 1e-6), alert("firing"));
  }

  @Test
  void aMissingMemberExcusesNoWrongDecision() throws IOException {
    Headcount lacksOne = new Headcount(1, 1, List.of("s0"), null, false);

    passes(alertOver(0), open(lacksOne, "firing"));
    commits(Offence.ALERT, alertOver(0), open(lacksOne, "clear"));
    passes(alertOver(1), open(lacksOne, "clear"));
    commits(Offence.ALERT, alertOver(1), open(lacksOne, "firing"));
  }

  @Test
  void aBoundedAnswerHasEveryGroupAndNoOther() throws IOException {
    HandMadeSeriesRun run = new HandMadeSeriesRun(notFound(List.of("site")), ONE_PERCENT);
    AnswerDetails a = group("a", percentNotFound(STEP, 0));
    AnswerDetails b = group("b", percentNotFound(STEP, 1));

    passes(run, groups(a, b));
    commits(Offence.GROUPS, run, groups(a));
    commits(Offence.GROUPS, run, groups(a, b, group("c", 1)));
    commits(Offence.CONTAINMENT, run, groups(a, group("b", percentNotFound(STEP, 0))));
  }

  @Test
  void aRatioMayLackOnlyAGroupWhoseNumeratorHasNoSeries() throws IOException {
    int absent = 0;
    int idle = 0;
    for (LabelSet series : HandMadeSeriesRun.page(0, STEP, MetricName.REQUESTS).keySet()) {
      // Each of the first server's series is the numerator in turn, and the second's group lacks.
      Matcher[] exactly =
          series.labels().entrySet().stream()
              .map(label -> new Matcher(label.getKey(), "=", label.getValue()))
              .toArray(Matcher[]::new);
      Predicate<LabelSet> same = other -> other.labels().equals(series.labels());
      SeriesQuestion ratio =
          new SeriesQuestion.Percentage(
              EVERYONE,
              List.of("site"),
              rate(MetricName.REQUESTS, exactly),
              rate(MetricName.REQUESTS));
      HandMadeSeriesRun run = new HandMadeSeriesRun(ratio, ONE_PERCENT);
      double part = rateOf(0, STEP, MetricName.REQUESTS, same);
      AnswerDetails onlyFirst =
          groups(group("a", 100 * part / rateOf(0, STEP, MetricName.REQUESTS, ALL)));

      if (HandMadeSeriesRun.page(1, STEP, MetricName.REQUESTS).keySet().stream().noneMatch(same)) {
        absent++;
        passes(run, onlyFirst);
      } else {
        idle += rateOf(1, STEP, MetricName.REQUESTS, same) == 0 ? 1 : 0;
        commits(Offence.GROUPS, run, onlyFirst);
      }
    }
    assertThat(absent).as("series that the second server lacks").isPositive();
    assertThat(idle).as("series that it has, and that did not rise").isPositive();
  }

  @Test
  void aSilentServerIsNamedAndLeftOutOfWhatWasReported() throws IOException {
    HandMadeSeriesRun run =
        new HandMadeSeriesRun(notFound(List.of()), ONE_PERCENT).cuttingOff("s1");

    passes(run, without("s1", percentNotFound(STEP, 0)));
    commits(Offence.REPORTED, run, without("s1", percentNotFound(STEP, 0, 1)));
    commits(Offence.ASSUMED, run, without("s0", percentNotFound(STEP, 1)));
    commits(Offence.LEASE, run, exactly(percentNotFound(STEP, 0, 1)));
  }

  private static SeriesQuestion notFound(List<String> by) {
    Rate part = rate(MetricName.REQUESTS, new Matcher("code", "=~", "40[4-9]"));
    return new SeriesQuestion.Percentage(EVERYONE, by, part, rate(MetricName.REQUESTS));
  }

  private static double percentNotFound(int step, int... sources) {
    double part = 0;
    double whole = 0;
    for (int source : sources) {
      part += rateOf(source, step, MetricName.REQUESTS, it -> it.get("code").equals("404"));
      whole += rateOf(source, step, MetricName.REQUESTS, ALL);
    }
    return 100 * part / whole;
  }

  private static double observationsUpTo(String edge) {
    return rateOf(0, STEP, MetricName.REQUEST_DURATION, it -> it.get("le").equals(edge));
  }

  private static double bytesOf(String customer) {
    return rateOf(0, STEP, MetricName.BYTES_SENT, it -> it.get("customer").equals(customer));
  }

  private static double memoryUsed(int step) {
    return 1
        - total(0, step, MetricName.MEMORY_AVAILABLE, ALL)
            / total(0, step, MetricName.MEMORY_TOTAL, ALL);
  }

  private static double rateOf(int source, int step, MetricName metric, Predicate<LabelSet> which) {
    return (total(source, step, metric, which) - total(source, step - WINDOW_S, metric, which))
        / WINDOW_S;
  }

  private static Rate rate(MetricName metric, Matcher... matchers) {
    return new Rate(metric, List.of(matchers), WINDOW_S);
  }

  private static HandMadeSeriesRun alertOver(double threshold) {
    SeriesQuestion.MemoryAlert alert =
        new SeriesQuestion.MemoryAlert(FIRST, List.of(), threshold, 5);
    return new HandMadeSeriesRun(alert, alert.defaultBound());
  }

  private static Leader leader(String customer, int rank) {
    return new Leader(customer, bytesOf(customer), bytesOf(customer), null, rank, rank);
  }

  private static AnswerDetails exactly(double value) {
    return interval(BOUNDED, value, value);
  }

  private static AnswerDetails interval(Status status, double lo, double hi) {
    return new AnswerDetails(
        Map.of(), status, lo, hi, null, null, null, null, null, List.of(), List.of());
  }

  private static AnswerDetails quantile(double value, double lower, double upper) {
    Ends bucket = new Ends(lower, upper);
    return new AnswerDetails(
        Map.of(), BOUNDED, value, value, null, bucket, null, null, null, List.of(), List.of());
  }

  private static AnswerDetails ranking(double cutOff, Leader... leaders) {
    return new AnswerDetails(
        Map.of(),
        BOUNDED,
        cutOff,
        cutOff,
        null,
        null,
        null,
        null,
        null,
        List.of(leaders),
        List.of());
  }

  private static AnswerDetails alert(String state) {
    return open(null, state);
  }

  private static AnswerDetails without(String missing, double value) {
    return open(new Headcount(2, 1, List.of(missing), new Ends(value, value), true), null);
  }

  private static AnswerDetails open(@Nullable Headcount headcount, @Nullable String alert) {
    return new AnswerDetails(
        Map.of(), WIDENED, null, null, headcount, null, null, alert, null, List.of(), List.of());
  }

  private static AnswerDetails group(String site, double value) {
    return new AnswerDetails(
        Map.of("site", site),
        BOUNDED,
        value,
        value,
        null,
        null,
        null,
        null,
        null,
        List.of(),
        List.of());
  }

  private static AnswerDetails groups(AnswerDetails... groups) {
    return new AnswerDetails(
        Map.of(), BOUNDED, null, null, null, null, null, null, null, List.of(), List.of(groups));
  }

  private void passes(HandMadeSeriesRun run, AnswerDetails answer) throws IOException {
    assertThat(run.judge(STAMP_S, answer, folder).examples()).isEmpty();
  }

  private void commits(Offence offence, HandMadeSeriesRun run, AnswerDetails answer)
      throws IOException {
    assertThat(run.judge(STAMP_S, answer, folder).offences()).containsOnlyKeys(offence);
  }
}
