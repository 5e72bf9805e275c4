package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Raises the alerts that say that something has long been undecided. They have no rows. */
final class OwnAlerts {
  /** One that no coordinator renews ends after this long. */
  private static final Duration VALIDITY = Duration.ofMinutes(4);

  private final AlertMessages messages;
  private final Duration unknownAfter;
  private Map<String, Instant> unknownSince = Map.of();
  private @Nullable Instant withoutCatalogSince;

  OwnAlerts(AlertMessages messages, Duration unknownAfter) {
    this.messages = messages;
    this.unknownAfter = unknownAfter;
  }

  /**
   * Returns those that are firing. A coordinator that has a problem sends one alert about itself,
   * and not one for each query that it cannot decide, since the others probably can.
   */
  List<AlertmanagerAlert> after(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    Instant until = now.plus(VALIDITY);
    Map<String, Instant> since = new HashMap<>();
    List<AlertSnapshot.Entry> undecided = new ArrayList<>();
    snapshot
        .alerts()
        .forEach(
            (id, alert) -> {
              if (hasUnknown(alert.answer())) {
                Instant from = unknownSince.getOrDefault(id, now);
                since.put(id, from);
                long forUs = requireNonNull(alert.query().query().alert()).forUs();
                if (from.plus(unknownAfter).plus(forUs, ChronoUnit.MICROS).isBefore(now)) {
                  undecided.add(alert);
                }
              }
            });
    unknownSince = since;
    withoutCatalogSince =
        snapshot.hasCatalog() ? null : requireNonNullElse(withoutCatalogSince, now);
    if (snapshot.problem() == null) {
      return undecided.stream()
          .map(alert -> messages.unknownAlert(alert.query(), alert.answer().result(), now, until))
          .toList();
    }
    boolean knowsNothing =
        withoutCatalogSince != null && withoutCatalogSince.plus(unknownAfter).isBefore(now);
    return undecided.isEmpty() && !knowsNothing
        ? List.of()
        : List.of(messages.coordinatorAlert(snapshot, undecided.size(), until));
  }

  private static boolean hasUnknown(Answer answer) {
    return answer.result().alert() == AlertState.UNKNOWN
        || AlertOnsets.groupsNotClear(answer).stream()
            .anyMatch(group -> group.result().alert() == AlertState.UNKNOWN);
  }
}
