package io.leeway.server.alerting;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.roster.Roster;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of the alerts, taken at one moment on the coordinator's thread.
 *
 * @param problem why this coordinator may know less than the others, if it may
 * @param alerts by query id
 * @param rankings the queries that {@link ServerRankings} has registered, by their own ids
 */
public record AlertSnapshot(
    String coordinator,
    @Nullable String problem,
    Instant now,
    Map<String, Entry> alerts,
    Map<String, Entry> rankings,
    Roster roster) {

  public record Entry(StandingQuery query, Answer answer) {}

  public static AlertSnapshot take(CoordinatorApi api) {
    Map<String, Entry> alerts = new HashMap<>();
    Map<String, Entry> rankings = new HashMap<>();
    for (StandingQuery query : api.catalog().queries().values()) {
      if (query.query().alert() != null) {
        alerts.put(query.id(), new Entry(query, api.latest(query)));
      } else if (query.isAlertRanking()) {
        api.keepAnswering(Set.of(query.id()));
        rankings.put(query.id(), new Entry(query, api.latest(query)));
      }
    }
    Roster roster = api.catalog().rosters().latest();
    return new AlertSnapshot(
        api.id(), api.problem(), instantOf(api.nowUs()), alerts, rankings, roster);
  }

  /** False of a server that has been retired, or is in maintenance. */
  boolean isMember(String server) {
    return roster.zones().stream()
        .anyMatch(zone -> zone.positionOf(server) >= 0 && !zone.maintenance().containsKey(server));
  }

  /** Alertmanager gives times back in whole milliseconds. */
  static Instant instantOf(long unixUs) {
    return Instant.EPOCH.plus(unixUs, ChronoUnit.MICROS).truncatedTo(ChronoUnit.MILLIS);
  }
}
