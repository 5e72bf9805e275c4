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

  /** The bench repeats a refused put, so only this limit shows a cluster that keeps refusing. */
  private static final double TOLERABLE_WAIT_FOR_ACK_S = 30;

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
    double longestFaultS =
        figures.faults().stream().mapToDouble(Figures.OfFault::durationS).max().orElse(0);
    if (figures.ack() != null && figures.ack().max() > longestFaultS + TOLERABLE_WAIT_FOR_ACK_S) {
      failures.add("a write took %.1f s to be acknowledged".formatted(figures.ack().max()));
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
