package io.leeway.coordinator.step;

import java.util.List;

/**
 * A span of steps, summed up. Each time in the span is in exactly one of the counts.
 *
 * @param steps how many are in {@code value}
 * @param gaps the coordinators have confirmed that none of them made these. Only these may be
 *     tolerated
 * @param lost these may have been made, but no coordinator has them now
 * @param unloaded these are still to come from a disk or from a peer
 * @param early these are from before the steps began
 * @param holes how many of the early ones follow a step, as after a rule has been rolled back
 * @param unseen how many times at its end have no step
 */
public record Folded<F>(
    F value, int steps, int gaps, int lost, int unloaded, int early, int holes, int unseen) {

  /** Makes one that has no holes, and ends with a step if it has any. */
  public Folded(F value, int steps, int gaps, int lost, int unloaded, int early) {
    this(
        value,
        steps,
        gaps,
        lost,
        unloaded,
        early,
        0,
        steps > 0 ? 0 : gaps + lost + unloaded + early);
  }

  public Folded<F> withValue(F other) {
    return new Folded<>(other, steps, gaps, lost, unloaded, early, holes, unseen);
  }

  /** Sums up spans that follow each other, oldest first. */
  public static <F> Folded<F> combine(Folder<F> folder, List<Folded<F>> runs) {
    if (runs.size() == 1) {
      return runs.get(0);
    }
    int steps = 0;
    int holes = 0;
    int unseen = 0;
    for (Folded<F> run : runs) {
      holes += steps > 0 ? run.early : run.holes;
      unseen = run.unseen + (run.steps > 0 ? 0 : unseen);
      steps += run.steps;
    }
    return new Folded<>(
        folder.combine(runs.stream().map(Folded::value).toList()),
        steps,
        runs.stream().mapToInt(Folded::gaps).sum(),
        runs.stream().mapToInt(Folded::lost).sum(),
        runs.stream().mapToInt(Folded::unloaded).sum(),
        runs.stream().mapToInt(Folded::early).sum(),
        holes,
        unseen);
  }
}
