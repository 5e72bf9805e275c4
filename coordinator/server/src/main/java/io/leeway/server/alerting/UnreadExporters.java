package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the servers with an exporter that has never answered, while an alert has no series
 * without them. Nothing tells whether that exporter is the alert's own, so a tolerance may clear
 * the alert, but somebody must be told.
 */
final class UnreadExporters {
  private record Spell(Instant since, Instant seenAt) {}

  /** Each server has its own spell, since in a rolling deploy there is always some such server. */
  private final Map<String, Spell> byServer = new HashMap<>();

  private final Map<String, Instant> byAlert = new HashMap<>();

  void follow(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    byServer.values().removeIf(spell -> spell.seenAt().plus(Undecided.CAUSE_MEMORY).isBefore(now));
    byAlert.clear();
    // Many alerts lack the same servers.
    Map<List<Object>, Instant> byPart = new HashMap<>();
    for (Entry alert : snapshot.alerts().values()) {
      Result result = alert.answer().result();
      if (result.alert() == AlertState.FIRING || alert.query().query().tolerance().isNone()) {
        continue;
      }
      for (MissingMembers.Part part : result.coverage().missing().unreadThatMayHaveAll()) {
        Instant since =
            byPart.computeIfAbsent(
                List.of(part.zone().number(), part.sources()), first -> note(part, now));
        byAlert.merge(alert.query().id(), since, UnreadExporters::earlier);
      }
    }
  }

  /** Returns since when an alert has lacked one such server, or null if it lacks none. */
  @Nullable Instant since(Entry alert) {
    return byAlert.get(alert.query().id());
  }

  /** Returns when the longest of its servers' spells began. */
  private Instant note(MissingMembers.Part part, Instant now) {
    Instant earliest = now;
    for (String server : part.ids().toList()) {
      Spell spell =
          byServer.merge(server, new Spell(now, now), (last, next) -> new Spell(last.since(), now));
      earliest = earlier(earliest, spell.since());
    }
    return earliest;
  }

  private static Instant earlier(Instant one, Instant other) {
    return one.isBefore(other) ? one : other;
  }
}
