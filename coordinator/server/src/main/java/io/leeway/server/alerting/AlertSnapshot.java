package io.leeway.server.alerting;

import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of the alerts, taken at one moment on the coordinator's thread.
 *
 * @param problem why this coordinator may know less than the others, if it may
 * @param hasCatalog false until it has loaded the catalog, and so knows which alerts there are
 * @param alerts by query id
 * @param rankings the queries that {@link ServerRankings} has registered, by their own ids
 */
public record AlertSnapshot(
    String coordinator,
    @Nullable String problem,
    boolean hasCatalog,
    Instant now,
    Map<String, Entry> alerts,
    Map<String, Entry> rankings,
    Roster roster) {

  public record Entry(StandingQuery query, Answer answer, Episodes.OfQuery episodes) {
    public Entry(StandingQuery query, Answer answer) {
      this(query, answer, Episodes.OfQuery.NONE);
    }

    /** Whether the answer has not expired, and was made with a confirmed catalog. */
    boolean isCurrent() {
      return answer.reason() != Reason.NO_CURRENT_ANSWER
          && answer.reason() != Reason.CATALOG_UNCONFIRMED;
    }
  }

  /** Of a coordinator that has loaded the catalog. */
  public AlertSnapshot(
      String coordinator,
      @Nullable String problem,
      Instant now,
      Map<String, Entry> alerts,
      Map<String, Entry> rankings,
      Roster roster) {
    this(coordinator, problem, true, now, alerts, rankings, roster);
  }

  public static AlertSnapshot take(CoordinatorApi api) {
    Map<String, Entry> alerts = new HashMap<>();
    Map<String, Entry> rankings = new HashMap<>();
    for (StandingQuery query : api.catalog().queries().values()) {
      if (query.query().alert() != null) {
        Episodes.OfQuery episodes = api.catalog().episodes().of(query.id());
        alerts.put(query.id(), new Entry(query, api.latest(query), episodes));
      } else if (query.isAlertRanking()) {
        api.keepAnswering(Set.of(query.id()));
        rankings.put(query.id(), new Entry(query, api.latest(query)));
      }
    }
    Roster roster = api.catalog().rosters().latest();
    boolean hasCatalog = api.catalog().revision() > 0;
    return new AlertSnapshot(
        api.id(), api.problem(), hasCatalog, instantOf(api.nowUs()), alerts, rankings, roster);
  }

  /** How long it is until the first of its current answers expires, or else a day. */
  Duration lifetime() {
    return alerts.values().stream()
        .filter(Entry::isCurrent)
        .map(alert -> Duration.between(now, instantOf(alert.answer().expiresUs())))
        .min(Comparator.naturalOrder())
        .orElse(Duration.ofDays(1));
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
