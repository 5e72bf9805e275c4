package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.server.series.LabelOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Follows the pages that Alertmanager holds, and of which the catalog has neither a row nor an end.
 * Such a page may be another sender's, or tell of trouble that a restored catalog does not know. So
 * it is left alone while anybody renews it. After that it is ended if that is shown to be right,
 * and is otherwise adopted.
 */
final class StrayPages {
  /** Any sender renews its pages several times within this. */
  static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  private static final String EXPORTED = "exported_";

  /**
   * What the catalog says of the cluster as a whole.
   *
   * @param withdrawn the ids of those alerts in question that an operator has removed
   * @param addresses where its coordinators serve HTTP
   */
  record Cluster(Set<String> withdrawn, Set<String> addresses) {}

  /** Each renewal moves a page's end, so no clock but this coordinator's is needed. */
  private record Stray(AlertmanagerAlert page, Instant unchangedSince, boolean isAdopted) {}

  private Map<Map<String, String>, Stray> byLabels = LabelOrder.newMap();

  /** Takes all that one reading had. */
  void onRead(List<AlertmanagerAlert> strays, Instant now) {
    Map<Map<String, String>, Stray> next = LabelOrder.newMap();
    for (AlertmanagerAlert page : strays) {
      Stray last = byLabels.get(page.labels());
      boolean isUnchanged = last != null && last.page().endsAt().equals(page.endsAt());
      next.put(page.labels(), isUnchanged ? last : new Stray(page, now, false));
    }
    byLabels = next;
  }

  /** Returns those that nobody has renewed for long, as of the latest reading. */
  List<AlertmanagerAlert> abandoned(Instant now) {
    return byLabels.values().stream()
        .filter(stray -> !now.isBefore(stray.unchangedSince().plus(ABANDONED_AFTER)))
        .map(Stray::page)
        .toList();
  }

  /** Returns true only once for a stray, since its firing may find no room for a row. */
  boolean adopt(AlertmanagerAlert page) {
    Stray stray = byLabels.get(page.labels());
    if (stray == null || stray.isAdopted()) {
      return false;
    }
    byLabels.put(page.labels(), new Stray(stray.page(), stray.unchangedSince(), true));
    return true;
  }

  /** Returns whether a page's group is clear over all its members, with no tolerance. */
  static boolean isClear(AlertmanagerAlert page, AlertSnapshot snapshot) {
    AlertSnapshot.Entry alert = snapshot.alerts().get(page.query());
    if (alert == null || alert.pages().stream().anyMatch(row -> mayBeOf(page, row.group()))) {
      return false;
    }
    Answer answer = alert.answer();
    if (isClearOnAll(answer.result())) {
      return true;
    }
    List<Answer.Group> groups = new ArrayList<>(answer.groups());
    groups.addAll(answer.unlisted().gone());
    groups.removeIf(group -> !mayBeOf(page, group.labels()));
    List<Result> results =
        groups.isEmpty()
            ? answer.unlisted().others().stream()
                .filter(others -> mayBeOf(page, others.labels()))
                .map(UnlistedAlerts.Others::result)
                .toList()
            : groups.stream().map(Answer.Group::result).toList();
    return !results.isEmpty() && results.stream().allMatch(StrayPages::isClearOnAll);
  }

  private static boolean isClearOnAll(Result result) {
    AlertDecision decision = result.alertDecision();
    return decision != null
        && decision.state() == AlertState.CLEAR
        && decision.basis() == Basis.ALL;
  }

  private static boolean mayBeOf(AlertmanagerAlert page, Map<String, String> group) {
    return group.entrySet().stream()
        .allMatch(
            label ->
                Stream.of(label.getKey(), EXPORTED + label.getKey())
                    .anyMatch(
                        name -> page.labels().getOrDefault(name, "").equals(label.getValue())));
  }
}
