package io.leeway.agent.series.window;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/** Something that turns each series' samples, as they come, into a function of its past. */
public interface Stage {
  /** A gap between scrapes is bridged if it is no more than the window divided by this. */
  int LONGEST_GAP_DIVISOR = 5;

  /**
   * Takes a sample of each series, which may be absent, and puts its result in its place.
   *
   * @return why the results mean nothing, or null if they hold
   */
  @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes);

  /**
   * Returns the window of counters' rates that does all its work, for a flat program to run, or
   * null if there is none.
   *
   * @param indexes where each series that has not gone is among its metric's samples
   */
  default @Nullable StepWindow asRatesOf(int[] indexes) {
    return null;
  }

  /** Whether its last results were of a window that has not filled. */
  default boolean isPartial() {
    return false;
  }

  /** Whether its history must start again when a total falls without having been reset. */
  default boolean readsFallsAsResets() {
    return false;
  }

  /** Follows a change in the list of series: each has its old index, or -1 if it is new. */
  void rearrange(int[] origins);

  /** Whether its result could be far off if it lacked some samples between two that it has. */
  default boolean needsEverySample() {
    return false;
  }

  /** Saves all that it has gathered, or restores that once it has as many series as it had. */
  void transfer(Transfer state);

  /** Counts the numbers that it holds whatever its series are. */
  default int cellsOfTimes() {
    return 0;
  }

  /** Counts the numbers that it holds for each series now. */
  int cellsPerSeries();
}
