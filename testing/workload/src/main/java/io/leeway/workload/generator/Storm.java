package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A schedule of every kind of fault in the common format, with calm between them. */
public final class Storm {
  private static final int FAULT_STEPS = 5 * Recipe.STEPS_PER_SECOND;
  private static final int PERIOD_STEPS = 14 * Recipe.STEPS_PER_SECOND;

  private Storm() {}

  /** One fault every 14 s after the warm-up, for as long as the recipe lasts. */
  public static List<Fault> during(Recipe recipe) {
    Selector aThird = everyNth(3, recipe.sources());
    Selector aFew = everyNth(500, recipe.sources());
    Selector aSite = Selector.of(Server.SITE, List.of("site0"));
    List<IntFunction<Fault>> turns =
        List.of(
            step -> Fault.ofSources(step, FAULT_STEPS, Kind.SURGE, aThird),
            step -> Fault.ofProcess(step, FAULT_STEPS, Kind.KILL_COORDINATOR, true),
            step -> Fault.ofSources(step, FAULT_STEPS, Kind.CUT_SOURCES, aSite),
            step -> Fault.ofProcess(step, FAULT_STEPS, Kind.PAUSE_COORDINATOR, false),
            step -> Fault.ofSources(step, FAULT_STEPS, Kind.RESTART_SOURCES, aFew),
            step -> Fault.loss(step, FAULT_STEPS, Selector.EVERYONE, 1),
            step -> Fault.skew(step, FAULT_STEPS, aFew, 400));
    List<Fault> faults = new ArrayList<>();
    for (int step = recipe.warmupSteps();
        step + PERIOD_STEPS <= recipe.steps();
        step += PERIOD_STEPS) {
      faults.add(turns.get(faults.size() % turns.size()).apply(step + Recipe.STEPS_PER_SECOND));
    }
    return faults;
  }

  /** Sources spread evenly over a generated fleet of this size. */
  public static Selector everyNth(int n, int sources) {
    return Selector.of(
        Server.ID,
        IntStream.iterate(0, i -> i < sources, i -> i + n).mapToObj(i -> "s" + i).toList());
  }
}
