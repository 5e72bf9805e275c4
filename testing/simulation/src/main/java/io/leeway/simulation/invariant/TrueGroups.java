package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.simulation.truth.FleetModel;
import io.leeway.simulation.truth.TrueValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An answer has exactly the roster's groups, and its status is no better than theirs allow. */
final class TrueGroups {
  private final FleetModel fleet;

  TrueGroups(FleetModel fleet) {
    this.fleet = fleet;
  }

  /** For a query with "by", and the rosters that its answer may go by. */
  void check(Answer answer, Query query, List<Roster> rosters) {
    List<Map<String, String>> labels =
        answer.groups().stream().<Map<String, String>>map(Answer.Group::labels).toList();
    if (labels.isEmpty()) {
      require(answer.status() == Status.UNAVAILABLE, "it has no groups, yet is available", answer);
      if (answer.reason() != Reason.NO_MEMBERS) {
        return;
      }
    }
    // Until its gauge is declared an answer lists no members, so any of its groups may be a
    // newcomer's.
    boolean mayHaveMore =
        (answer.members() == 0 && answer.status() == Status.UNAVAILABLE)
            || GaugesAsSeries.missesSeries(answer, query, fleet);
    require(
        rosters.stream()
            .map(roster -> TrueValue.groups(query, roster))
            .anyMatch(groups -> areListed(groups, labels, mayHaveMore)),
        "its groups are not the roster's",
        answer);
    List<Result> groups = answer.groups().stream().map(Answer.Group::result).toList();
    require(
        answer.status() != Status.BOUNDED
            || groups.stream().allMatch(group -> group.status() == Status.BOUNDED),
        "it is bounded, and a group is not",
        answer);
    require(
        answer.result().actOn() == null || groups.stream().allMatch(group -> group.actOn() != null),
        "it may be acted on, and a group may not",
        answer);
    AlertState alert = answer.result().alert();
    require(
        (alert == AlertState.FIRING)
            == groups.stream().anyMatch(group -> group.alert() == AlertState.FIRING),
        "it is firing and no group is, or the reverse",
        answer);
    require(
        alert != AlertState.CLEAR
            || groups.stream().allMatch(group -> group.alert() == AlertState.CLEAR),
        "it is clear, and a group is not",
        answer);
  }

  /** No answer gives one group twice, as two alerts that could contradict each other. */
  void checkDistinct(Answer answer) {
    List<Answer.Group> all = new ArrayList<>(answer.groups());
    all.addAll(answer.unlisted().gone());
    if (all.stream().map(Answer.Group::labels).distinct().count() < all.size()) {
      throw new Violation(this, "it has a group twice\n  answer: " + answer);
    }
  }

  /**
   * A missing server that may have series adds its own group. If it lacks a label, its group is
   * known only from its reports.
   */
  private static boolean areListed(
      Set<Map<String, String>> groups, List<Map<String, String>> listed, boolean missesSeries) {
    return Set.copyOf(listed).size() == listed.size()
        && (missesSeries
            ? groups.stream().allMatch(group -> listed.contains(group) || group.containsValue(""))
            : groups.equals(Set.copyOf(listed)));
  }

  private void require(boolean kept, String complaint, Answer answer) {
    if (!kept) {
      throw new Violation(this, complaint + "\n  answer: " + answer);
    }
  }
}
