package io.leeway.bench;

import io.leeway.workload.judge.Figures;
import io.leeway.workload.judge.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run.
 *
 * @param failures why the run does not count; empty if it passed
 * @param coldStart null unless the run was started from cold
 */
public record Outcome(
    List<String> failures, Verdict verdict, List<Usage> usage, @Nullable ColdStart coldStart) {
  /** If a value is handed over later than this, the system was not given the workload's load. */
  private static final double TOLERABLE_LAG_S = 0.5;

  public static Outcome of(Verdict verdict, List<Usage> usage, @Nullable ColdStart coldStart) {
    Figures figures = verdict.figures();
    List<String> failures = new ArrayList<>();
    verdict
        .offences()
        .forEach((offence, count) -> failures.add(count + " offences of " + offence.text()));
    if (figures.applyLagMaxS() > TOLERABLE_LAG_S) {
      failures.add(
          "the replay fell %.1f s behind: use fewer sources, or a larger or quieter machine"
              .formatted(figures.applyLagMaxS()));
    }
    if (figures.operationsUnacked() > 0) {
      failures.add(
          figures.operationsUnacked() + " writes were not acknowledged: see the clients' log");
    }
    if (figures.age() == null) {
      failures.add("no answer was bounded after the warm-up");
    }
    return new Outcome(failures, verdict, usage, coldStart);
  }

  public Outcome failedBy(String reason) {
    List<String> all = new ArrayList<>(failures);
    all.add(reason);
    return new Outcome(all, verdict, usage, coldStart);
  }
}
