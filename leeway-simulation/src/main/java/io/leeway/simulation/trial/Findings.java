package io.leeway.simulation.trial;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one or more trials showed.
 *
 * @param failures in order of seed
 */
public record Findings(Tally checked, List<Failure> failures) {
  static final Findings NONE = new Findings(Tally.NONE, List.of());

  /**
   * How a trial went wrong.
   *
   * @param invariant the promise that was broken, or "Crash" if something threw
   */
  public record Failure(long seed, String invariant, String description) {}

  Findings plus(Findings other) {
    return new Findings(
        checked.plus(other.checked),
        Stream.concat(failures.stream(), other.failures.stream())
            .sorted(Comparator.comparingLong(Failure::seed))
            .toList());
  }
}
