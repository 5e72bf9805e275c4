package io.leeway.coordinator.window;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.Step;
import io.leeway.model.formula.Found;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.WindowGaps;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WindowValueTest {
  private static final Tolerance TOLERANCE = Tolerance.parse("1");
  private static final Fold.ForReaders FOLDER = new Fold.ForReaders(TOLERANCE);
  private static final Labels GROUP = Labels.of(labelsOf("a"));

  private static final Map<Lookup.Function, Lookup.Window> WINDOWS = new ConcurrentHashMap<>();

  @ParameterizedTest
  @EnumSource
  void theCertainIntervalHoldsTheTruthHoweverStepsAreBlurredLostAndDivided(
      Lookup.Function function) {
    for (int seed = 0; seed < 2_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int length = 1 + random.nextInt(6);
      List<Double> truth = new ArrayList<>();
      List<Step> steps = new ArrayList<>();
      for (int step = 0; step < length; step++) {
        boolean exists = random.nextInt(3) > 0;
        double value = random.nextInt(-20, 20);
        if (exists) {
          truth.add(value);
        }
        if (random.nextInt(8) > 0) {
          steps.add(blurred(exists, value, random));
        }
      }
      int cut = random.nextInt(steps.size() + 1);
      Fold fold =
          FOLDER.combine(
              List.of(
                  FOLDER.fold(steps.subList(0, cut)),
                  FOLDER.fold(steps.subList(cut, steps.size()))));

      Sample found =
          valueOf(function, new Folded<>(fold, steps.size(), length - steps.size(), 0, 0, 0))
              .overAll()
              .get(GROUP);

      assertThat(Sample.presenceOf(found))
          .as("seed %d", seed)
          .isNotEqualTo(truth.isEmpty() ? Truth.TRUE : Truth.FALSE);
      if (!truth.isEmpty()) {
        Range range = requireNonNull(requireNonNull(found).range());
        assertThat(trueValue(function, truth, length))
            .as("seed %d", seed)
            .isBetween(range.lo(), range.hi());
      }
    }
  }

  @Test
  void onlyAGapThatIsConfirmedIsTolerated() {
    Fold fold = FOLDER.fold(Collections.nCopies(99, exact("a", 7)));
    Sample seven = Sample.certain(Range.exactly(7));

    Found gap = valueOf(Lookup.Function.AVG, new Folded<>(fold, 99, 1, 0, 0, 0));
    Found lost = valueOf(Lookup.Function.AVG, new Folded<>(fold, 99, 0, 1, 0, 0));
    Found unloaded = valueOf(Lookup.Function.AVG, new Folded<>(fold, 99, 0, 0, 1, 0));

    assertThat(gap.overTolerated().get(GROUP)).isEqualTo(seven);
    assertThat(List.of(lost, unloaded))
        .allSatisfy(
            found -> {
              assertThat(found.overReported().get(GROUP)).isEqualTo(seven);
              assertThat(found.overTolerated().get(GROUP)).isEqualTo(Sample.certain(Range.ALL));
              assertThat(found.gaps().describe()).isEqualTo("of a window of 1h40m: 1m missing");
            });
  }

  @Test
  void beyondItsToleranceAMeanAllowsForTheMissingStepsToBeLikeAnyOfTheOthers() {
    List<Step> steps = new ArrayList<>(Collections.nCopies(4, exact("a", 900)));
    steps.addAll(Collections.nCopies(3, exact("a", 300)));

    Found found = valueOf(Lookup.Function.AVG, new Folded<>(FOLDER.fold(steps), 7, 3, 0, 0, 0));

    Range reported = requireNonNull(requireNonNull(found.overReported().get(GROUP)).range());
    assertThat(reported.lo()).isBetween(400.0, (4 * 900 + 6 * 300) / 10.0);
  }

  @Test
  void groupsThatHaveGoneCountTowardsTheLimit() {
    Fold fold = FOLDER.fold(IntStream.range(0, 1_001).mapToObj(at -> exact("g" + at, 1)).toList());

    Found found = valueOf(Lookup.Function.MAX, new Folded<>(fold, 1_001, 0, 0, 0, 0));

    assertThat(found.gaps().doubt()).isEqualTo(WindowGaps.Doubt.TOO_MANY_GROUPS);
    assertThat(found.overTolerated().presence()).isEqualTo(Truth.UNKNOWN);
  }

  private static double trueValue(Lookup.Function function, List<Double> values, int steps) {
    DoubleSummaryStatistics all = values.stream().mapToDouble(one -> one).summaryStatistics();
    return switch (function) {
      case AVG -> all.getAverage();
      case AVG_OR_ZERO -> all.getSum() / steps;
      case MIN -> all.getMin();
      case MAX -> all.getMax();
      case SUM -> all.getSum();
      case COUNT -> values.size();
      case LAST -> values.get(values.size() - 1);
      case PRESENT -> 1;
    };
  }

  private static Step blurred(boolean exists, double value, SplittableRandom random) {
    boolean isKnown = random.nextInt(3) > 0;
    if (isKnown ? !exists : random.nextBoolean()) {
      return new Step(List.of(), isKnown ? Step.Value.ABSENT : Step.Value.UNKNOWN);
    }
    Range range = new Range(value - random.nextInt(3), value + random.nextInt(3));
    return stepOf("a", isKnown ? Truth.TRUE : Truth.UNKNOWN, range);
  }

  private static Step exact(String group, double value) {
    return stepOf(group, Truth.TRUE, Range.exactly(value));
  }

  private static Step stepOf(String group, Truth exists, Range range) {
    Step.Value value = new Step.Value(exists, range, exists, range, 3, 0, true, false);
    return new Step(List.of(new Step.Group(labelsOf(group), value)), Step.Value.ABSENT);
  }

  private static SortedMap<String, String> labelsOf(String group) {
    return new TreeMap<>(Map.of("k", group));
  }

  private static Found valueOf(Lookup.Function function, Folded<Fold> folded) {
    return WindowValue.of(
        WINDOWS.computeIfAbsent(function, WindowValueTest::windowOf), TOLERANCE, folded);
  }

  private static Lookup.Window windowOf(Lookup.Function function) {
    Query query = Query.parse(function + "(sum by (k) (m)[1h:]) within 1");
    return (Lookup.Window) query.expression().lookups().get(0);
  }
}
