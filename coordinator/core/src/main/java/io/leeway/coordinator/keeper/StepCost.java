package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Window;
import io.leeway.protocol.time.StepTimes;
import java.util.Collection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What steps take at each coordinator, or may take. See journal/keeping-steps.md for the figures.
 *
 * @param valuesPerSecond the ends of intervals that each coordinator is sent
 */
public record StepCost(double memoryBytes, double diskBytes, double valuesPerSecond) {
  static final StepCost NONE = new StepCost(0, 0, 0);

  private static final double BYTES_PER_FOLDED_GROUP = 450;
  private static final double BYTES_PER_OPEN_VALUE = 140;
  private static final double BYTES_PER_STORED_VALUE = 36;
  private static final double ENDS_PER_VALUE = 4;

  /** Beside the timeline, as it is at 6,000 queries, this is within 20 GB. */
  private static final double MOST_DISK_BYTES = 12e9;

  private static final int PARTS_OF_HEAP = 6;

  /** This is 1% of the five values a second that a server would stream. */
  private static final double VALUES_PER_SERVER = 0.05;

  /** A small fleet may still have 5,000 groups with steps of a minute. */
  private static final double LEAST_VALUES = 400;

  /** Returns the cost of one key that has some windows, and so many groups. */
  static StepCost of(Collection<Window<?>> windows, int groups) {
    double stepUs = windows.iterator().next().key().stepUs();
    long reachUs = reachOf(windows);
    double blocks = reachUs / stepUs / Block.SIZE + 2;
    long folders = windows.stream().map(Window::folder).distinct().count();
    long ends =
        windows.stream().mapToLong(one -> one.lengthUs() + one.offsetUs()).distinct().count()
            + windows.stream().mapToLong(Window::offsetUs).distinct().count();
    int days = 1 + (isBrief(reachUs) ? StepDisk.BRIEF_DAYS : StepDisk.MOST_DAYS);
    // The newest block fills only as the windows leave the one before it.
    double openSteps = Math.min(blocks - 1, ends) * Block.SIZE;
    // A step and a fold each cost about as much as a group before they have any.
    double values = groups + 1;
    boolean isOfAShare = windows.stream().anyMatch(one -> !one.partners().isEmpty());
    double turnoutBytes =
        isOfAShare && groups > 1 ? blocks * groups * GroupTurnouts.BYTES_PER_GROUP : 0;
    return new StepCost(
        turnoutBytes
            + values
                * (blocks * folders * BYTES_PER_FOLDED_GROUP + openSteps * BYTES_PER_OPEN_VALUE),
        groups * BYTES_PER_STORED_VALUE * days * StepTimes.DAY_US / stepUs,
        groups * ENDS_PER_VALUE * 1e6 / stepUs);
  }

  /** Returns what all steps may take, given the smallest heap of any coordinator. */
  public static StepCost limit(long heapBytes, int servers, int coordinators) {
    return new StepCost(
        (double) heapBytes / PARTS_OF_HEAP,
        MOST_DISK_BYTES,
        Math.max(LEAST_VALUES, VALUES_PER_SERVER * servers / Math.max(1, coordinators - 1)));
  }

  static long reachOf(Collection<Window<?>> windows) {
    return windows.stream().mapToLong(one -> one.lengthUs() + one.offsetUs()).max().orElse(0);
  }

  static boolean isBrief(long reachUs) {
    return reachUs <= StepDisk.BRIEF_DAYS * StepTimes.DAY_US;
  }

  StepCost plus(StepCost other) {
    return new StepCost(
        memoryBytes + other.memoryBytes,
        diskBytes + other.diskBytes,
        valuesPerSecond + other.valuesPerSecond);
  }

  StepCost times(double factor) {
    return new StepCost(memoryBytes * factor, diskBytes * factor, valuesPerSecond * factor);
  }

  /** Returns how it passes a limit, or null if it does not. */
  @Nullable String excessOver(StepCost limit) {
    if (memoryBytes > limit.memoryBytes) {
      return excess("MB of memory", memoryBytes / 1e6, limit.memoryBytes / 1e6);
    } else if (diskBytes > limit.diskBytes) {
      return excess("GB of disk", diskBytes / 1e9, limit.diskBytes / 1e9);
    }
    return valuesPerSecond > limit.valuesPerSecond
        ? excess("values a second", valuesPerSecond, limit.valuesPerSecond)
        : null;
  }

  private static String excess(String unit, double needed, double most) {
    return String.format(
        Locale.ROOT, "%.1f %s at each coordinator, and may have %.1f", needed, unit, most);
  }
}
