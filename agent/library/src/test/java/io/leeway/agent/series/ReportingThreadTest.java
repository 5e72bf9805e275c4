package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gauges are evaluated by the thread that reports, so new expressions may not hold it for long. */
class ReportingThreadTest extends StoreFixture {
  private static final String LONG_LABEL = "a".repeat(400);
  private static final String COSTLY_PATTERN = "(?:.*){150}z";

  /** At some tens of nanoseconds each, a core takes so many in the time that a report has. */
  private static final long STEPS_BEFORE_THE_DEADLINE = 15_000_000;

  private static final long MOST_STEPS = STEPS_BEFORE_THE_DEADLINE / 10;

  private final Feed gauges = store.addFeedOfGauges(EXPORTER);

  @BeforeEach
  void leaveOnlyTheGauges() {
    feed.close();
  }

  @Test
  void aBurstOfCostlyExpressionsTakesLittleOfEachSampleAndIsEvaluatedInTheEnd() {
    List<ServerExpression> costly = matches(128, COSTLY_PATTERN);
    store.setExpressions(costly);
    AtomicLong stepsOfOne = new AtomicLong();
    Regex.compile(COSTLY_PATTERN).groups(LONG_LABEL, stepsOfOne::addAndGet);

    long known = 0;
    for (int second = 0; second < 600 && known < costly.size(); second++) {
      sampleGauges();
      long before = known;
      known = costly.stream().map(this::read).filter("1.0"::equals).count();
      assertThat((known - before) * stepsOfOne.get()).isLessThan(MOST_STEPS);
    }

    assertThat(known).isEqualTo(costly.size());
  }

  @Test
  @ExpectedToFail("Bug 977: agents that share cores each spend a whole allowance at the same beat")
  void threeHundredAgentsOnFourCoresMeetABurstWithinAReportsDeadline() {
    String pattern = "(?:.*){10}z";
    List<ServerExpression> burst = matches(80, pattern);
    store.setExpressions(burst);
    AtomicLong stepsOfOne = new AtomicLong();
    Regex.compile(pattern).groups(LONG_LABEL, stepsOfOne::addAndGet);

    sampleGauges();

    long known = burst.stream().map(this::read).filter("1.0"::equals).count();
    assertThat(300 * known * stepsOfOne.get()).isLessThan(4 * STEPS_BEFORE_THE_DEADLINE);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1665: agents that share a core all begin new questions before the same report",
      withExceptions = AssertionError.class)
  void fortyAgentsOnOneCoreMeetABurstOfQuestionsWithinAReportsDeadline() {
    String pattern = "(?:.*){10}z";
    List<ServerExpression> questions = matches(80, pattern);
    store.setExpressions(questions, questions);
    AtomicLong stepsOfOne = new AtomicLong();
    Regex.compile(pattern).groups(LONG_LABEL, stepsOfOne::addAndGet);

    sampleGauges();

    long known = questions.stream().map(this::read).filter("1.0"::equals).count();
    assertThat(40 * known * stepsOfOne.get()).isLessThan(STEPS_BEFORE_THE_DEADLINE);
  }

  @Test
  void aCheapExpressionThatFollowsTheBurstHasAValueAtOnce() {
    List<ServerExpression> all = new ArrayList<>(matches(128, COSTLY_PATTERN));
    ServerExpression cheap = sum(new LabelReplace(X, "host", "$1", "instance", "(.*)"));
    all.add(cheap);
    store.setExpressions(all);

    sampleGauges();

    assertThat(read(cheap)).isEqualTo("1.0");
  }

  @Test
  void expressionsThatNeverFitKeepOutAModestOneForUnderTwoMinutes() {
    List<ServerExpression> all = new ArrayList<>(matches(128, "(?:.*){320}z"));
    all.replaceAll(one -> new LabelReplace(one.operands().get(0), "j", "", "k", "(?:.*){321}z"));
    ServerExpression modest = matches(1, "(?:.*){10}z").get(0);
    all.add(modest);
    store.setExpressions(all);

    for (int second = 0; second < 120 && !read(modest).equals("1.0"); second++) {
      sampleGauges();
    }

    assertThat(read(modest)).isEqualTo("1.0");
  }

  @Test
  void aLargeExpressionOfSeriesThatASampleCutsShortHasAValueAtTheNextScrape() {
    feed = store.addFeed(EXPORTER);
    String[] page =
        IntStream.range(0, 5_000)
            .mapToObj(n -> "y k " + "a".repeat(40) + n + " 1")
            .toArray(String[]::new);
    ServerExpression large = sum(new LabelReplace(Y, "j", "$1", "k", "(.*)a.*"));
    want(sum(Y));
    sampleGauges();
    scrape(page);
    want(sum(Y), large);

    sampleGauges();
    assertThat(read(large)).isEqualTo("TOO_MUCH_WORK");
    scrape(page);

    assertThat(read(large)).isEqualTo("5000.0");
  }

  /** Returns expressions that each match a long label once. */
  private static List<ServerExpression> matches(int count, String pattern) {
    ServerExpression labelled = new LabelReplace(X, "k", LONG_LABEL, "k", "");
    return IntStream.range(0, count)
        .<ServerExpression>mapToObj(n -> sum(new LabelReplace(labelled, "k", "" + n, "k", pattern)))
        .toList();
  }

  private void sampleGauges() {
    nowUs += 1_000_000;
    gauges.publish(scrapeOf("x 1"), nowUs);
  }
}
