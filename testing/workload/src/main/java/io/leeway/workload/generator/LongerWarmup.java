package io.leeway.workload.generator;

import io.leeway.workload.Fault;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/**
 * Copies a workload of gauges with a longer warm-up. The added steps follow the original warm-up,
 * and play its values backwards and forwards, so that nothing jumps. The measured part is
 * unchanged.
 */
public final class LongerWarmup {
  private final Workload original;
  private final int warmupSteps;
  private final int addedSteps;

  private LongerWarmup(Workload original, int addedSteps) {
    this.original = original;
    this.warmupSteps = original.outline().warmupSteps();
    this.addedSteps = addedSteps;
  }

  /** Fills a folder, which must not be the original's. */
  public static Workload write(Workload original, int seconds, Path folder) throws IOException {
    Outline outline = original.outline();
    if (outline.seriesSeed() != null || !original.fleet().changes().isEmpty()) {
      throw new IllegalArgumentException(
          "a workload of series, or a living one, gets its --warmup when it is generated");
    }
    int addedSteps = (int) (seconds * 1_000_000L / outline.stepUs()) - outline.warmupSteps();
    if (addedSteps < 0 || outline.warmupSteps() < 2) {
      throw new IllegalArgumentException(
          "--warmup can only lengthen a warm-up, and this workload's is %d s"
              .formatted(outline.warmupUs() / 1_000_000));
    }
    new LongerWarmup(original, addedSteps).write(Files.createDirectories(folder));
    return WorkloadFolder.read(folder);
  }

  private void write(Path folder) throws IOException {
    Outline old = original.outline();
    Outline outline =
        new Outline(
            old.name(),
            old.stepMs(),
            old.steps() + addedSteps,
            warmupSteps + addedSteps,
            old.metrics(),
            null);
    WorkloadFolder.write(
        folder,
        new Workload(
            outline,
            original.fleet(),
            original.values().copy(folder, outline, this::originalStep),
            original.operations().stream().map(this::moved).toList(),
            original.faults().stream()
                .map(this::moved)
                .sorted(Comparator.comparingInt(Fault::step))
                .toList(),
            original.network()));
  }

  private int originalStep(int step) {
    if (step < warmupSteps || step >= warmupSteps + addedSteps) {
      return step < warmupSteps ? step : step - addedSteps;
    }
    int last = warmupSteps - 1;
    int walked = Math.min(step - last, last + addedSteps - step);
    return Math.abs(last - walked % (2 * last));
  }

  private Operation moved(Operation operation) {
    int step = operation.step() + (operation.step() < warmupSteps ? 0 : addedSteps);
    return operation instanceof Operation.Put put
        ? new Operation.Put(step, put.id(), put.question(), put.bound(), put.tolerance())
        : new Operation.Delete(step, operation.id());
  }

  /**
   * A fault that reaches into the measured part keeps its place there. One that never ends grows.
   */
  private Fault moved(Fault fault) {
    if (fault.endStep() <= warmupSteps) {
      return fault;
    }
    boolean grows = fault.step() < warmupSteps && fault.endStep() >= original.outline().steps() - 1;
    int step = fault.step() + (grows ? 0 : addedSteps);
    return new Fault(
        step,
        fault.endStep() + addedSteps - step,
        fault.kind(),
        fault.sources(),
        fault.ms(),
        fault.percent(),
        fault.wipe(),
        fault.background());
  }
}
