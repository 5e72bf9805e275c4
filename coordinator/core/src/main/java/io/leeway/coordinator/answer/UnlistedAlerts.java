package io.leeway.coordinator.answer;

import java.util.List;
import java.util.SortedMap;

/**
 * What an alert's answer knows of the groups of series that it does not list. Such a group need not
 * be clear: its servers may be missing, or the list may have been cut short.
 *
 * @param gone the groups whose condition has lately held, and those that the list has no room for.
 *     They have a state, and seldom an interval
 * @param others all the other groups, for each group of members. An answer that is no alert has
 *     only those that cannot be acted on
 */
public record UnlistedAlerts(List<Answer.Group> gone, List<Others> others) {
  public static final UnlistedAlerts NONE = new UnlistedAlerts(List.of(), List.of());

  /**
   * The groups that some members may have, apart from those that are listed or gone.
   *
   * @param labels the server labels that the members share
   */
  public record Others(SortedMap<String, String> labels, Result result) {}
}
