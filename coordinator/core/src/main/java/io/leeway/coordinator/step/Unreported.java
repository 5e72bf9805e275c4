package io.leeway.coordinator.step;

/**
 * The missing members of a step's group that have no last report. When such reports are lost, what
 * they did to the group's value is carried from step to step, until as many members have returned
 * or been retired.
 *
 * @param count how many have none, besides those whose effect is carried
 * @param effect what was added to the value, or for a max or a min the value that it became. It is
 *     NaN if nothing is carried
 */
public record Unreported(int count, double effect) {
  public static final Unreported NONE = new Unreported(0, Double.NaN);

  public boolean isCarried() {
    return !Double.isNaN(effect);
  }
}
