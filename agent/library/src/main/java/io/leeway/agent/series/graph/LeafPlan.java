package io.leeway.agent.series.graph;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.window.AcrossLoss;
import io.leeway.agent.series.window.Delay;
import io.leeway.agent.series.window.PartialWindow;
import io.leeway.agent.series.window.Stage;
import io.leeway.agent.series.window.Summary;
import io.leeway.agent.series.window.Windows;
import io.leeway.agent.series.window.Youth;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link Plan} of a selector, or of a function of its window, says of its leaves. */
final class LeafPlan {
  static final String BUCKET = "bucket";

  private static final String NOBODYS_JOB = "?";
  private static final Stage[] NO_STAGES = {};

  final ServerExpression expression;
  final SeriesSelector selector;
  final String metric;
  final String creationMetric;

  /** This is the length of its window, or 0 if it has none. */
  final long windowUs;

  /** This is how far back it looks. */
  final long reachUs;

  final boolean allowsPartial;
  final boolean testsBucket;

  /**
   * Whether the selector picks certain jobs, and so expects the metric of each that it picks. A
   * test such as {@code job=~".+"} or {@code job!="db"} picks none.
   */
  final boolean namesJobs;

  final AcrossLoss acrossLoss;
  final List<LabelTest> tests;

  /**
   * This is the same window over all the metric's series, or null if this one cannot be read off
   * that. A test of {@code bucket} must see even the series that fail it.
   */
  final @Nullable Plan withoutMatchers;

  private final @Nullable Duration partialReach;
  private final @Nullable Duration restartedReach;

  LeafPlan(ServerExpression expression, SeriesSelector selector) {
    this.expression = expression;
    this.selector = selector;
    metric = selector.metric().intern();
    creationMetric = SampleNotes.creationMetricOf(metric);
    windowUs = expression instanceof WindowCall call ? MICROSECONDS.convert(call.window()) : 0;
    reachUs = windowUs + MICROSECONDS.convert(selector.offset());
    allowsPartial = selector.allowsPartial();
    partialReach = selector.partialReach().orElse(null);
    restartedReach = selector.restartedReach().orElse(null);
    acrossLoss = AcrossLoss.of(expression);
    tests = selector.tests().stream().map(LabelTest::new).toList();
    List<LabelMatcher> matchers = selector.matchers();
    testsBucket = matchers.stream().anyMatch(it -> it.label().equals(BUCKET));
    namesJobs =
        matchers.stream()
            .filter(matcher -> matcher.label().equals(Claim.JOB))
            .anyMatch(matcher -> !matcher.compile(steps -> {}).test(NOBODYS_JOB));
    if (expression instanceof WindowCall call && !matchers.isEmpty() && !testsBucket) {
      SeriesSelector all = new SeriesSelector(metric, List.of(), selector.offset());
      withoutMatchers =
          Plan.of(new WindowCall(call.function(), all, call.window(), call.horizonS()));
    } else {
      withoutMatchers = null;
    }
  }

  /** Returns whether it has any mark of partial windows. */
  boolean hasMarks() {
    return tests.size() < selector.matchers().size();
  }

  /** Returns the window and then the offset, as far as there are any, with nothing in them yet. */
  Stage[] newStages() {
    List<Stage> stages = new ArrayList<>(1);
    if (expression instanceof WindowCall call) {
      Stage whole = Windows.stageOf(call);
      stages.add(allowsPartial ? new PartialWindow(whole, Windows.summaryOf(call)) : whole);
    }
    if (reachUs > windowUs) {
      Stage delay = new Delay(reachUs - windowUs);
      stages.add(allowsPartial ? new PartialWindow(delay, new Summary.Nothing()) : delay);
    }
    if (partialReach != null) {
      stages.add(new Youth(MICROSECONDS.convert(partialReach), false));
    }
    if (restartedReach != null) {
      stages.add(new Youth(MICROSECONDS.convert(restartedReach), true));
    }
    return stages.toArray(NO_STAGES);
  }
}
