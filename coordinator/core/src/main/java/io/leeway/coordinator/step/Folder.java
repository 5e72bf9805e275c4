package io.leeway.coordinator.step;

import java.util.List;

/**
 * Sums up runs of steps. The result must not depend on how the steps are divided into runs, but for
 * rounding. Equal folders share their work, and any thread may call one.
 *
 * @param <F> what it keeps of a run, which must never change
 */
public interface Folder<F> {
  /** Takes any number of steps, oldest first. */
  F fold(List<Step> steps);

  /** Takes any number of runs, oldest first. */
  F combine(List<F> runs);
}
