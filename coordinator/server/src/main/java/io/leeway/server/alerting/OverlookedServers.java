package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the living servers over which a tolerance may clear an alert, but of which somebody must
 * be told. One kind has long given the alert no value. The other has an exporter that has never
 * answered, while the alert has no series without it, or is clear by its server's other inputs.
 */
final class OverlookedServers {
  /** A deploy and its rollback may each empty a window. */
  private static final int WINDOWS_OF_A_DEPLOY = 2;

  private record Spell(Instant since, Instant seenAt) {
    boolean hasEndedBy(Instant now) {
      return seenAt.plus(Undecided.CAUSE_MEMORY).isBefore(now);
    }

    /** Returns the later one, or the longer if both are of one snapshot. */
    Spell orLonger(Spell later) {
      return seenAt.equals(later.seenAt) && since.isBefore(later.since) ? this : later;
    }
  }

  /** A server, as all the alerts lack it that wait equally long for it. */
  private record Awaited(String server, long waitUs) {}

  /** Each server has its own spell, since in a rolling deploy there is always some such server. */
  private final Map<Awaited, Spell> byServer = new HashMap<>();

  private final Map<String, Spell> byAlert = new HashMap<>();

  void follow(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    byServer.values().removeIf(spell -> spell.hasEndedBy(now));
    byAlert.values().removeIf(spell -> spell.hasEndedBy(now));
    // Many alerts lack the same servers.
    Map<List<Object>, Instant> byPart = new HashMap<>();
    for (Entry alert : snapshot.alerts().values()) {
      Query query = alert.query().query();
      Result result = alert.answer().result();
      boolean isClearOnReported =
          result.alert() == AlertState.CLEAR
              && requireNonNull(result.alertDecision()).basis() == Basis.REPORTED;
      if (result.alert() == AlertState.FIRING
          || (query.tolerance().isNone() && !isClearOnReported)) {
        byAlert.remove(alert.query().id());
        continue;
      }
      follow(alert, query.expression().reachUs(), result.alert() == AlertState.CLEAR, now, byPart);
    }
    for (AlertSnapshot.Subquery subquery : snapshot.subqueries()) {
      follow(subquery.alert(), subquery.reachUs(), /* isClear= */ true, now, byPart);
    }
  }

  private void follow(
      Entry alert, long reachUs, boolean isClear, Instant now, Map<List<Object>, Instant> byPart) {
    long forUs = requireNonNull(alert.query().query().alert()).forUs();
    for (MissingMembers.Part part : alert.answer().result().coverage().missing().living()) {
      if (part.areUnread() ? !part.mayHaveAll() : !isClear) {
        continue;
      }
      long graceUs = part.areUnread() ? 0 : graceUsOf(reachUs);
      long waitUs = part.areUnread() ? 0 : graceUs + forUs;
      Instant since =
          byPart
              .computeIfAbsent(
                  List.of(part.zone().number(), part.sources(), waitUs),
                  first -> note(part, waitUs, now))
              .plus(graceUs, ChronoUnit.MICROS);
      if (!since.isAfter(now)) {
        byAlert.merge(alert.query().id(), new Spell(since, now), Spell::orLonger);
      }
    }
  }

  /** Returns for how long an alert was lately seen to have overlooked one server. */
  Duration longestSpellOf(Entry alert) {
    Spell spell = byAlert.get(alert.query().id());
    return spell == null ? Duration.ZERO : Duration.between(spell.since(), spell.seenAt());
  }

  /** Returns for how long a healthy server may give no value to windows of some length. */
  private static long graceUsOf(long reachUs) {
    return WINDOWS_OF_A_DEPLOY * reachUs + AnswerTimes.LASTING_FAILURE_US;
  }

  /** Returns when the longest of its servers' spells began. */
  private Instant note(MissingMembers.Part part, long waitUs, Instant now) {
    Instant earliest = now;
    for (String server : part.ids().toList()) {
      Spell spell =
          byServer.merge(
              new Awaited(server, waitUs),
              new Spell(now, now),
              (last, next) -> new Spell(last.since(), now));
      earliest = earlier(earliest, spell.since());
    }
    return earliest;
  }

  private static Instant earlier(Instant one, Instant other) {
    return one.isBefore(other) ? one : other;
  }
}
