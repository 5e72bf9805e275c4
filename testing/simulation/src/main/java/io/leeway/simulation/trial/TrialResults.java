package io.leeway.simulation.trial;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one or more trials showed.
 *
 * @param failures in order of seed
 */
public record TrialResults(CheckCounts checked, List<Failure> failures) {
  static final TrialResults NONE = new TrialResults(CheckCounts.NONE, List.of());

  /**
   * How a trial went wrong.
   *
   * @param invariant the promise that was broken, or "Crash" if something threw
   */
  public record Failure(long seed, String invariant, String description) {}

  TrialResults plus(TrialResults other) {
    return new TrialResults(
        checked.plus(other.checked),
        Stream.concat(failures.stream(), other.failures.stream())
            .sorted(Comparator.comparingLong(Failure::seed))
            .toList());
  }
}
