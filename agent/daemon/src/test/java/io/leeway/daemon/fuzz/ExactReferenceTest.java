package io.leeway.daemon.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.daemon.fuzz.MessyInput.Series;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReportedNaN;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the daemon's inputs and evaluator to an exact reference, over messy histories. Whatever the
 * agent does not call unknown must have the reference's series, and intervals that hold its values.
 * The properties {@code fuzz.seed} and {@code fuzz.seeds} choose other histories, and more of them.
 */
class ExactReferenceTest {
  private static final long FIRST_SEED = Long.getLong("fuzz.seed", 1);
  private static final long SEEDS = Long.getLong("fuzz.seeds", 30);
  private static final int EXPRESSIONS = 12;

  /** A fault lasts for several samples, so more histories find more than more checks of each do. */
  private static final int CHECKED_ONE_IN = 4;

  private static final long HISTORY_US = 120_000_000;

  private final FakeEndpoint endpoint = new FakeEndpoint();
  private boolean isAlone;
  private boolean maySplit = true;

  /**
   * Whether a history without an OTLP sender is left to the second pass, in which it is the same.
   */
  private boolean isOnlyOfSplits;

  private long readings;
  private long checked;
  private long values;
  private long narrow;
  private long asked;
  private long answered;

  @AfterEach
  void close() {
    endpoint.close();
  }

  @Test
  void whatTheAgentClaimsToKnowIsTrueAndItKnowsMostThings() {
    playWithAndWithoutSplits(SEEDS, seed -> run(seed, false));
    assertThat(checked).as("readings that were known").isGreaterThan(readings * 4 / 10);
    assertThat(answered).as("questions that were answered at once").isGreaterThan(asked / 4);
    assertThat(narrow).as("values within a billionth").isGreaterThan(values * 8 / 10);
  }

  /** In these some counters are missing from the sender's first collections. */
  @ParameterizedTest
  @ValueSource(longs = {5269, 5463, 7504})
  void historiesThatOnceFailedPass(long seed) {
    run(seed, false);
  }

  /** Totals appear late, senders stop or share a resource, and pages are slow or stale. */
  @Test
  void honestSendersThatCanPassForSomethingElseDoNotMisleadIt() {
    playWithAndWithoutSplits(2 * SEEDS, seed -> run(seed, true));
    assertThat(checked).as("readings that were known").isGreaterThan(readings * 4 / 10);
  }

  @Test
  void sendersThatStopKeepingTheirConnectionsDoNotMisleadIt() {
    playWithAndWithoutSplits(
        SEEDS,
        seed -> {
          Wild wild = new Wild(seed, true);
          SeriesProbe agent = new SeriesProbe();
          MessyOtlp sender = new MessyOtlp(wild, false, agent.store).splitting(maySplit);
          sender.reconnectFrom(HISTORY_US / 2);
          play(seed, wild, agent, List.of(sender));
        });
    assertThat(checked).as("readings that were known").isGreaterThan(readings / 10);
  }

  /** Such a sender is mostly refused, so this asks only that what is known be true. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sendersThatSplitHalfOfTheirCollectionsDoNotMisleadIt(
      boolean setsTraps, boolean isUnreliable) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      runSplitting(seed, setsTraps, isUnreliable);
    }
    assertThat(values).as("values that were known").isPositive();
  }

  /** A second part is lost, and then the next is late or the next collection is whole. */
  @ParameterizedTest
  @ValueSource(longs = {91054, 91103})
  void splittingHistoriesThatOnceFailedPass(long seed) {
    runSplitting(seed, false, true);
  }

  /** An expression that shares its metrics with no odd ones mostly runs as a flat program. */
  @Test
  void anExpressionThatIsAloneIsTrueToo() {
    isAlone = true;
    playWithAndWithoutSplits(
        10 * SEEDS,
        seed -> {
          Wild wild = new Wild(seed, false);
          SeriesProbe agent = new SeriesProbe();
          play(
              seed,
              wild,
              agent,
              List.of(new MessyOtlp(wild, false, agent.store).splitting(maySplit)));
        });
    assertThat(checked).as("readings that were known").isGreaterThan(readings / 3);
  }

  /**
   * Plays each history twice, and demands the truth both times. A sender that splits is refused for
   * good, so the share that is known is counted only in the histories without splits.
   */
  private void playWithAndWithoutSplits(long seeds, LongConsumer history) {
    isOnlyOfSplits = true;
    LongStream.range(FIRST_SEED, FIRST_SEED + seeds).forEach(history);
    readings = checked = values = narrow = asked = answered = 0;
    maySplit = false;
    isOnlyOfSplits = false;
    LongStream.range(FIRST_SEED, FIRST_SEED + seeds).forEach(history);
    System.out.printf(
        "Of %d readings, %d were known. Of their %d values, %d were narrow.%n",
        readings, checked, values, narrow);
  }

  private void runSplitting(long seed, boolean setsTraps, boolean isUnreliable) {
    Wild wild = new Wild(seed, setsTraps);
    SeriesProbe agent = new SeriesProbe();
    MessyOtlp sender = new MessyOtlp(wild, isUnreliable, agent.store);
    sender.splitHalfOfItsCollections();
    play(seed, wild, agent, List.of(sender));
  }

  private void run(long seed, boolean setsTraps) {
    Wild wild = new Wild(seed, setsTraps);
    SeriesProbe agent = new SeriesProbe();
    List<MessyInput> inputs = new ArrayList<>();
    int kind = wild.random.nextInt(5);
    if (isOnlyOfSplits && kind != 1 && kind != 2) {
      return;
    } else if (kind == 0) {
      inputs.add(new MessyStatsd(wild, agent.store));
    } else if (kind <= 2) {
      inputs.add(new MessyOtlp(wild, kind == 2, agent.store).splitting(maySplit));
    }
    while (inputs.isEmpty() || (inputs.size() < 2 && wild.oneIn(3))) {
      inputs.add(new MessyExporter(wild, endpoint, agent.store));
    }
    play(seed, wild, agent, inputs);
  }

  private void play(long seed, Wild wild, SeriesProbe agent, List<MessyInput> inputs) {
    RandomExpressions random = new RandomExpressions(wild, inputs.get(0).maySkipSamples());
    List<ServerExpression> expressions =
        Stream.generate(() -> random.next(wild.random.nextInt(4)))
            .limit(isAlone ? 1 : EXPRESSIONS)
            .toList();
    agent.store.setExpressions(expressions);
    Wild asker = new Wild(-seed, false);
    RandomExpressions questions = new RandomExpressions(asker, inputs.get(0).maySkipSamples());
    for (; agent.nowUs < HISTORY_US; agent.nowUs += wild.random.nextLong(300_000, 1_500_000)) {
      // A question is new at each step, so it can be answered only from the recordings.
      ServerExpression question =
          isAlone ? expressions.get(0) : questions.next(asker.random.nextInt(3));
      agent.store.setExpressions(Stream.concat(expressions.stream(), Stream.of(question)).toList());
      inputs.forEach(input -> input.advanceTo(agent.nowUs));
      ExpressionReading answer = agent.store.read(question, agent.nowUs + 1, agent.nowUs + 1);
      if (answer.reason() == null) {
        answered++;
        assertIsTrue(question, answer, inputs, agent.nowUs, seed);
      }
      asked++;
      for (ServerExpression expression : expressions) {
        if (wild.oneIn(CHECKED_ONE_IN)) {
          long justAfterUs = agent.nowUs + 1;
          ExpressionReading reading = agent.store.read(expression, justAfterUs, justAfterUs);
          check(expression, reading, inputs, agent.nowUs, seed);
        }
      }
    }
  }

  private void check(
      ServerExpression expression,
      ExpressionReading reading,
      List<MessyInput> inputs,
      long nowUs,
      long seed) {
    readings++;
    if (reading.reason() != null) {
      return;
    }
    checked++;
    values += reading.values().size();
    narrow +=
        reading.values().stream()
            .filter(it -> it.hi() - it.lo() <= 1e-9 * Math.min(Math.abs(it.hi()), Double.MAX_VALUE))
            .count();
    assertIsTrue(expression, reading, inputs, nowUs, seed);
  }

  private static void assertIsTrue(
      ServerExpression expression,
      ExpressionReading reading,
      List<MessyInput> inputs,
      long nowUs,
      long seed) {
    Choices choices = new Choices();
    Set<String> differences = new LinkedHashSet<>();
    do {
      String difference =
          difference(expression, reading, new ExactEvaluator(inputs, nowUs, choices, false))
              + difference(expression, reading, new ExactEvaluator(inputs, nowUs, choices, true));
      if (difference.isEmpty()) {
        return;
      }
      differences.add(difference);
    } while (choices.next());
    fail(
        "Replay with -Dfuzz.seed=%d -Dfuzz.seeds=1. At %d us, %s was %s, but%s",
        seed,
        nowUs,
        expression.text(),
        SeriesProbe.text(reading),
        String.join("; or", differences));
  }

  /** Describes how the reading is wrong, or returns the empty string if it is right. */
  private static String difference(
      ServerExpression expression, ExpressionReading reading, ExactEvaluator reference) {
    // A server's label is in no key if nothing alters it, and must be there if only some series
    // have it.
    Map<String, String> implied = new HashMap<>(ExactEvaluator.SERVER);
    implied
        .entrySet()
        .removeIf(
            label ->
                mayAlter(expression, label.getKey())
                    && reading.values().stream().anyMatch(it -> has(it, label)));
    Map<List<String>, Real> exact = new HashMap<>();
    try {
      List<Series> results = reference.evaluate(expression);
      implied
          .entrySet()
          .removeIf(
              label ->
                  !label.getKey().equals("instance")
                      && results.stream()
                          .anyMatch(series -> !series.labels().containsKey(label.getKey())));
      for (Series series : results) {
        if (exact.put(keyOf(expression, series.labels(), implied), series.value()) != null) {
          throw new NoValue("two results have equal labels");
        }
      }
    } catch (NoValue e) {
      return " " + e.getMessage();
    }
    for (KeyedValue value : reading.values()) {
      Real truth = exact.remove(value.key().values());
      if (truth == null ? value.surely() > 0 : !holds(value, truth)) {
        return " " + value.key() + " is " + (truth == null ? "absent" : truth);
      }
    }
    return exact.isEmpty() ? "" : " there is also " + exact;
  }

  private static boolean holds(KeyedValue value, Real truth) {
    if (Stream.of(ReportedNaN.values()).anyMatch(nan -> nan.isIn(value.range()))) {
      return truth.isNaN();
    }
    return truth.isFinite()
        ? !truth.isBelow(Real.of(value.lo())) && !Real.of(value.hi()).isBelow(truth)
        : (truth.numerator().signum() > 0 || Double.isInfinite(value.lo()))
            && (truth.numerator().signum() < 0 || Double.isInfinite(value.hi()));
  }

  private static boolean mayAlter(ServerExpression part, String label) {
    return (part instanceof Aggregation sum && !sum.by().keeps(label))
        || (part instanceof LabelReplace replace && replace.target().equals(label))
        || (part instanceof LabelJoin join && join.target().equals(label))
        || (part instanceof Binary both && !both.left().isScalar() && !both.right().isScalar())
        || part.operands().stream().anyMatch(inner -> mayAlter(inner, label));
  }

  private static boolean has(KeyedValue value, Map.Entry<String, String> label) {
    List<String> pair = List.of(label.getKey(), label.getValue());
    return Collections.indexOfSubList(value.key().values(), pair) >= 0;
  }

  private static List<String> keyOf(
      ServerExpression expression, Map<String, String> labels, Map<String, String> implied) {
    if (expression instanceof Aggregation top && top.by().mode() == LabelChoice.Mode.ONLY) {
      return top.by().labels().stream().map(name -> labels.getOrDefault(name, "")).toList();
    }
    return labels.entrySet().stream()
        .filter(label -> !implied.entrySet().contains(label))
        .flatMap(label -> Stream.of(label.getKey(), label.getValue()))
        .toList();
  }
}
