package io.leeway.simulation.rivals;

import io.leeway.protocol.time.Timetable;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays a workload, without its faults, for every rival. Traffic is in percent of streaming. */
public final class Rivals {
  /**
   * @param tuning the one in the sweep that sent fewest messages, growth included
   */
  public record Result(String workload, List<Cost> rivals, Tuning tuning, List<Tried> sweep) {}

  /**
   * What one rival costs.
   *
   * @param receivedPercent by coordinators; a message and the report in it count as one
   * @param growthPercent the messages that coordinators send back
   * @param outsidePercent of all queries at all steps, how often the latest answer, as a single
   *     number, is further from the truth of that moment than the bound; null if not worked out
   */
  public record Cost(
      String rival,
      double sentPercent,
      double receivedPercent,
      double growthPercent,
      @Nullable Double outsidePercent) {}

  /** What classic filters cost with one tuning. */
  public record Tried(
      Tuning tuning, double escapesPercent, double heartbeatsPercent, double growthPercent) {

    double sentPercent() {
      return escapesPercent + heartbeatsPercent;
    }

    double allPercent() {
      return sentPercent() + growthPercent;
    }
  }

  private static final List<Integer> OTHER_SAMPLING_STEPS = List.of(2, 3, 5, 18);

  private final Trace trace;
  private final AccuracyJudge judge;
  private final List<Budgets> budgets;

  private Rivals(Workload workload) {
    List<RivalQuery> questions = RivalQuery.allOf(workload);
    this.trace = Trace.of(workload, Timetable.DEFAULT.beatUs());
    this.judge = new AccuracyJudge(trace, questions);
    this.budgets =
        IntStream.range(0, trace.metrics())
            .mapToObj(metric -> Budgets.of(judge, metric, trace.sources()))
            .toList();
  }

  public static Result run(Workload workload) {
    if (!workload.fleet().changes().isEmpty()) {
      throw new IllegalArgumentException("the rivals need a fleet that does not change");
    }
    Rivals rivals = new Rivals(workload);
    List<Tried> sweep =
        Tuning.sweep().parallelStream()
            .map(tuning -> rivals.attempt(rivals.budgets, tuning))
            .toList();
    Tuning best =
        sweep.stream().min(Comparator.comparingDouble(Tried::allPercent)).orElseThrow().tuning();
    return new Result(workload.outline().name(), rivals.costs(best), best, sweep);
  }

  private List<Cost> costs(Tuning best) {
    List<Budgets> totalsOnly = budgets.stream().map(Budgets::totalsOnly).toList();
    List<Supplier<Cost>> replays =
        List.of(
            () -> new Cost("streaming", 100, 100, 0, 0.0),
            () -> sampling("sampling, aligned", Sampling.alignedOutsidePercent(trace, judge)),
            () -> sampling("sampling, staggered", Sampling.staggeredOutsidePercent(trace, judge)),
            () -> classic("classic, uniform", Tuning.UNIFORM),
            () -> classic("classic, as published", Tuning.PAPER),
            () -> classic("classic, tuned", best),
            () -> classic("classic, tuned, totals only", attempt(totalsOnly, best), null));
    List<Cost> costs = new ArrayList<>(replays.parallelStream().map(Supplier::get).toList());
    OTHER_SAMPLING_STEPS.forEach(steps -> costs.add(samplingEvery(steps)));
    costs.addAll(hindsight("hindsight", budgets));
    costs.addAll(hindsight("hindsight, totals only", totalsOnly));
    return costs;
  }

  private Tried attempt(List<Budgets> toFit, Tuning tuning) {
    return new ClassicFilters(trace, toFit, tuning).run((heldValues, step) -> {});
  }

  private Cost sampling(String name, double outsidePercent) {
    return new Cost(name, trace.everyBeatPercent(), trace.everyBeatPercent(), 0, outsidePercent);
  }

  private Cost samplingEvery(int steps) {
    Trace sampled = trace.withBeat(steps * trace.stepUs());
    double sent = sampled.everyBeatPercent();
    return new Cost(
        "sampling, every %d steps".formatted(steps),
        sent,
        sent,
        0,
        Sampling.alignedOutsidePercent(sampled, judge));
  }

  private Cost classic(String name, Tuning tuning) {
    DoubleSummaryStatistics outside = new DoubleSummaryStatistics();
    Tried tried =
        new ClassicFilters(trace, budgets, tuning)
            .run((heldValues, step) -> outside.accept(judge.outsidePercent(heldValues, step)));
    return classic(name, tried, outside.getAverage());
  }

  private static Cost classic(String name, Tried tried, @Nullable Double outsidePercent) {
    double sent = tried.sentPercent();
    return new Cost(name, sent, sent, tried.growthPercent(), outsidePercent);
  }

  /** Its sources report to relays at every beat, and the relays pass on the escapes. */
  private List<Cost> hindsight(String name, List<Budgets> toFit) {
    Hindsight.Outcome outcome = new Hindsight(trace, toFit).solve();
    double sent = trace.everyBeatPercent();
    return List.of(
        new Cost(name + ": found", sent, outcome.foundPercent(), 0, null),
        new Cost(name + ": at least", sent, outcome.atLeastPercent(), 0, null));
  }
}
