package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.query.Schema;
import io.leeway.server.series.LabelOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out what to post so that an Alertmanager agrees with what this coordinator knows. An alert
 * starts when it certainly fires, and ends with its episode. While it is unknown it stays as it is,
 * and is posted again if Alertmanager lacks it. So coordinators that know less never undo the work
 * of those that know more.
 */
final class Reconciler {
  /** One of Leeway's own alerts that no coordinator renews ends after this long. */
  static final Duration VALIDITY = Duration.ofMinutes(4);

  /** A query's alert lasts far longer, since the coordinators' silence does not end its trouble. */
  static final Duration PAGE_VALIDITY = Duration.ofDays(1);

  /**
   * Once a query has this many undecided pages about one server, or about none, a new one must
   * first fire for {@link #DELAY}. A server could otherwise fill Alertmanager with groups that it
   * reports once each.
   */
  private static final int MANY_UNDECIDED = 1_000;

  private static final Duration DELAY = Duration.ofSeconds(30);

  /** With this many, no new one starts. */
  private static final int MAX_UNDECIDED = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  private Reconciler() {}

  /**
   * Returns the most urgent first, since an answer may expire before all are posted.
   *
   * @param isConfirmed whether the catalog was confirmed after the active alerts were read. If not,
   *     a page that is absent may be one that another coordinator has just ended, and a query that
   *     is gone may have been put again
   */
  static List<AlertmanagerAlert> changes(
      AlertStates known, List<AlertmanagerAlert> active, boolean isConfirmed, Instant now) {
    Map<Map<String, String>, AlertmanagerAlert> activeByLabels = LabelOrder.newMap();
    active.forEach(alert -> activeByLabels.put(alert.labels(), alert));
    Map<Map<String, String>, AlertmanagerAlert> firing = LabelOrder.newMap();
    known.firing(activeByLabels, now).forEach(alert -> firing.put(alert.labels(), alert));
    List<AlertmanagerAlert> changes = new ArrayList<>();
    Map<Map<String, String>, Instant> ends = LabelOrder.newMap();
    Map<Map<String, String>, Integer> undecided = LabelOrder.newMap();
    for (AlertmanagerAlert alert : active) {
      if (firing.containsKey(alert.labels())) {
        continue;
      }
      AlertStates.Verdict verdict = known.verdictOn(alert);
      if (verdict == null || (!isConfirmed && known.seemsDeleted(alert))) {
        continue;
      }
      if (verdict.state() != AlertState.CLEAR) {
        undecided.merge(originOf(alert), 1, Integer::sum);
      }
      Duration validity = AlertMessages.isLeewaysOwn(alert) ? VALIDITY : PAGE_VALIDITY;
      // Another coordinator may have started it by a later answer than this one has yet.
      if (verdict.state() == AlertState.CLEAR && verdict.at().isAfter(alert.startsAt())) {
        Instant end = known.endSentFor(alert).orElse(verdict.at());
        ends.put(alert.labels(), end);
        changes.add(alert.endingAt(end));
        continue;
      }
      AlertmanagerAlert current = known.withHolders(alert);
      if (!current.equals(alert) || alert.endsAt().isBefore(now.plus(validity.dividedBy(2)))) {
        changes.add(current.endingAt(now.plus(validity)));
      }
    }
    known.onEnds(ends);
    for (AlertmanagerAlert page :
        isConfirmed ? known.undecidedPages() : List.<AlertmanagerAlert>of()) {
      if (!activeByLabels.containsKey(page.labels())
          && (undecided.merge(originOf(page), 1, Integer::sum) <= MANY_UNDECIDED
              || known.wasDelivered(page))) {
        changes.add(page);
      }
    }
    int withheld = 0;
    for (AlertmanagerAlert alert : firing.values()) {
      int pages = undecided.getOrDefault(originOf(alert), 0);
      if (activeByLabels.containsKey(alert.labels()) || pages < MANY_UNDECIDED) {
        changes.add(alert);
      } else if (pages >= MAX_UNDECIDED) {
        withheld++;
      } else if (known.hasFiredSince(alert, now.minus(DELAY))) {
        changes.add(alert);
      }
    }
    if (withheld > 0) {
      LOG.warn(
          "{} alerts are not sent, as their queries have too many that are undecided", withheld);
    }
    changes.sort(Comparator.comparing(alert -> dueAt(alert, activeByLabels.get(alert.labels()))));
    return changes;
  }

  /** Starts and ends come first, and then the alerts that were renewed the longest ago. */
  private static Instant dueAt(AlertmanagerAlert change, @Nullable AlertmanagerAlert active) {
    return active == null || change.endsAt().isBefore(active.endsAt())
        ? Instant.MIN
        : active.endsAt();
  }

  /** The labels that say which alert this is, and about which server if it is about one. */
  private static Map<String, String> originOf(AlertmanagerAlert alert) {
    Map<String, String> origin = new TreeMap<>(alert.labels());
    origin
        .keySet()
        .retainAll(
            Set.of(AlertmanagerAlert.NAME_LABEL, AlertmanagerAlert.QUERY_LABEL, Schema.INSTANCE));
    return origin;
  }
}
