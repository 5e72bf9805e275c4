package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.query.Schema;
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
 * it is ended only if nobody renews it, and its group is clear or its alert is gone.
 */
final class StrayPages {
  /** Any sender renews its pages several times within this. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  private static final String EXPORTED = "exported_";

  /**
   * What the catalog says of the cluster as a whole.
   *
   * @param alerts the ids of all its alerts
   * @param addresses where its coordinators serve HTTP
   */
  record Cluster(Set<String> alerts, Set<String> addresses) {}

  /** Each renewal moves a page's end, so no clock but this coordinator's is needed. */
  private record Stray(AlertmanagerAlert page, Instant unchangedSince) {}

  private Map<Map<String, String>, Stray> byLabels = LabelOrder.newMap();

  /** Takes all that one reading had. */
  void onRead(List<AlertmanagerAlert> strays, Instant now) {
    Map<Map<String, String>, Stray> next = LabelOrder.newMap();
    for (AlertmanagerAlert page : strays) {
      Stray last = byLabels.get(page.labels());
      boolean isUnchanged = last != null && last.page().endsAt().equals(page.endsAt());
      next.put(page.labels(), isUnchanged ? last : new Stray(page, now));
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

  /** Returns whether the trouble of one of this cluster's pages is over. */
  static boolean isOver(AlertmanagerAlert page, AlertSnapshot snapshot, Cluster cluster) {
    AlertSnapshot.Entry alert = snapshot.alerts().get(page.query());
    // A catalog with no alerts at all may have been lost, and be waiting for its restore.
    return alert == null
        ? !cluster.alerts().isEmpty() && !cluster.alerts().contains(page.query())
        : isClear(page, alert);
  }

  /**
   * A tolerance passes over the page's own servers if they are missing, since no row names them.
   */
  private static boolean isClear(AlertmanagerAlert page, AlertSnapshot.Entry alert) {
    Answer answer = alert.answer();
    List<String> named =
        new ArrayList<>(
            List.of(page.annotations().getOrDefault(PageFacts.SERVERS, "").split(", ")));
    named.add(page.labels().getOrDefault(Schema.INSTANCE, ""));
    if (named.stream().anyMatch(answer.result().coverage().missing().sources()::contains)
        || alert.pages().stream().anyMatch(row -> mayBeOf(page, row.group()))) {
      return false;
    } else if (answer.result().alert() == AlertState.CLEAR) {
      return true;
    }
    List<Answer.Group> groups = new ArrayList<>(answer.groups());
    groups.addAll(answer.unlisted().gone());
    groups.removeIf(group -> !mayBeOf(page, group.labels()));
    List<AlertState> states =
        (groups.isEmpty()
                ? answer.unlisted().others().stream()
                    .filter(others -> mayBeOf(page, others.labels()))
                    .map(UnlistedAlerts.Others::result)
                : groups.stream().map(Answer.Group::result))
            .flatMap(result -> Stream.ofNullable(result.alert()))
            .toList();
    return !states.isEmpty() && states.stream().allMatch(AlertState.CLEAR::equals);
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
