package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.Condition;
import io.leeway.coordinator.answer.Silence;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a page needs to know of one group at one instant, besides its alert's state.
 *
 * @param holds whether the condition holds at this instant, over the members that the query needs
 * @param holdsOverAll the same, over all the members
 * @param waited how far the wait of {@code for} has come
 * @param restartedUs the latest beat at which that wait was seen to start again
 * @param series the labels that the group has besides those of its members
 * @param silence null unless the condition fails over the members that reported, the others leave
 *     it in doubt, and their last reports may end its page
 * @param evidence what the group was evaluated from, if its page or its wait may need that
 * @param gap the beats of the wait about which the series' agent is to be asked, if there are any
 * @param replays those that the wait awaits, if no one agent judges the condition
 * @param failsButLacksData as the {@link Condition} has it
 */
public record Finding(
    Truth holds,
    Truth holdsOverAll,
    Page.Waited waited,
    long restartedUs,
    Labels series,
    @Nullable Silence silence,
    @Nullable Silence evidence,
    @Nullable Gap gap,
    List<Replay> replays,
    boolean failsButLacksData)
    implements AlertDecision.Grounds {
  /** For a group of which nothing is known, or that has no row and needs none. */
  public static final Finding NONE =
      new Finding(Truth.UNKNOWN, Truth.UNKNOWN, Page.Waited.NOTHING, 0, Labels.NONE, null, null);

  static Finding of(AlertDecision decision) {
    return decision.grounds() instanceof Finding finding ? finding : NONE;
  }

  /** Of a group whose query has data, and whose wait awaits no replay. */
  public Finding(
      Truth holds,
      Truth holdsOverAll,
      Page.Waited waited,
      long restartedUs,
      Labels series,
      @Nullable Silence silence,
      @Nullable Gap gap) {
    this(
        holds,
        holdsOverAll,
        waited,
        restartedUs,
        series,
        silence,
        silence,
        gap,
        List.of(),
        /* failsButLacksData= */ false);
  }
}
