package io.leeway.server.alerting;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.ClusterLabels;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageEnds;
import io.leeway.catalog.state.Pages;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.roster.Roster;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The alerts' latest answers and their pages, taken at one moment on the coordinator's thread.
 *
 * @param problem why this coordinator may know less than the others, if it may
 * @param hasCatalog false until it has loaded the catalog, and so knows which alerts there are
 * @param mayWrite whether it can reach a quorum of the catalog
 * @param alerts those that this coordinator answers, by query id
 * @param pagingElsewhere the ids of the other alerts that have active pages
 * @param isShared whether there are other alerts at all
 * @param rankings the queries that {@link ServerRankings} has registered, by their own ids
 * @param subqueries those of the calm alerts, wherever these are answered, that lack living servers
 * @param unheardZones the names of the zones of which the last beat had no digest
 * @param resting for each alert that lacks data, its terms' holders that are in maintenance
 * @param firingInRegion null unless it {@linkplain CoordinatorApi#answersForItsRegion answers for
 *     its region}. These are then the alerts with only their stored firings, since any row may have
 *     ended
 * @param mayRegionPageAlone whether a region that is out of reach may be sending pages of its own
 * @param cluster the name that tells this cluster's pages from those of others
 */
public record AlertSnapshot(
    String coordinator,
    @Nullable String problem,
    boolean hasCatalog,
    boolean mayWrite,
    Instant now,
    Map<String, Entry> alerts,
    Set<String> pagingElsewhere,
    boolean isShared,
    Map<String, Entry> rankings,
    List<Subquery> subqueries,
    List<PageEnds.End> ends,
    Roster roster,
    Set<String> unheardZones,
    List<ClusterLabels> clusterLabels,
    Map<String, List<RestingHolders>> resting,
    @Nullable List<Entry> firingInRegion,
    boolean mayRegionPageAlone,
    long cluster) {

  /** A query, its latest answer and its active pages, with or without their rows. */
  public record Entry(StandingQuery query, Answer answer, List<Page> pages) {
    /** Returns the results of its groups. An answer without groups is its own only group. */
    Map<Labels, Result> results() {
      Map<Labels, Result> results = new TreeMap<>(Map.of(Labels.NONE, answer.result()));
      Stream.concat(answer.unlisted().gone().stream(), answer.groups().stream())
          .forEach(group -> results.put(Labels.of(group.labels()), group.result()));
      return results;
    }
  }

  /**
   * A hidden query of an alert's window.
   *
   * @param alert has the hidden query's answer, and no pages
   * @param reachUs how far back the hidden query's own windows look
   */
  public record Subquery(Entry alert, long reachUs) {}

  public static AlertSnapshot take(CoordinatorApi api) {
    Catalog catalog = api.catalog();
    Map<String, Entry> alerts = new HashMap<>();
    Map<String, Entry> rankings = new HashMap<>();
    Set<String> pagingElsewhere = new HashSet<>();
    List<Subquery> subqueries = new ArrayList<>(0);
    boolean isShared = false;
    for (StandingQuery query : catalog.alertsAndRankings()) {
      if (query.query().alert() != null && !api.answers(query.id())) {
        isShared = true;
        if (catalog.pages().of(query.id()).values().stream().anyMatch(Page::isSent)
            || !api.rowlessPagesOf(query.id()).isEmpty()) {
          pagingElsewhere.add(query.id());
        }
      } else if (query.query().alert() != null) {
        alerts.put(query.id(), entryOf(query, api));
      } else {
        rankings.put(query.id(), new Entry(query, api.latestOfWhatIsRead(query), List.of()));
      }
      if (query.query().alert() != null
          && !query.query().expression().lookups().isEmpty()
          && !query.query().tolerance().isNone()
          && !pagingElsewhere.contains(query.id())
          && isCalm(alerts.get(query.id()))) {
        addSubqueries(query, api, subqueries);
      }
    }
    return new AlertSnapshot(
        api.id(),
        api.fault(),
        catalog.revision() > 0,
        api.mayWrite(),
        instantOf(api.nowUs()),
        alerts,
        pagingElsewhere,
        isShared,
        rankings,
        subqueries,
        catalog.pages().ends().all(),
        catalog.rosters().latest(),
        api.unheardZones(),
        catalog.pages().clusterLabels(),
        restingHoldersOf(alerts, catalog),
        api.answersForItsRegion() ? withStoredFirings(alerts.values(), api) : null,
        api.mayRegionPageAlone(),
        api.clusterName());
  }

  /** An input that has never been read changes no page, but is told of while an alert is clear. */
  private static Entry entryOf(StandingQuery alert, CoordinatorApi api) {
    List<Page> pages = pagesOf(alert.id(), api);
    Answer read = api.latestOfWhatIsRead(alert);
    boolean isCalm = pages.isEmpty() && read.result().alert() == AlertState.CLEAR;
    return new Entry(alert, isCalm ? api.latest(alert) : read, pages);
  }

  /** It takes null for an alert that is answered elsewhere. */
  private static boolean isCalm(@Nullable Entry alert) {
    return alert == null || alert.answer().result().alert() == AlertState.CLEAR;
  }

  private static void addSubqueries(StandingQuery alert, CoordinatorApi api, List<Subquery> all) {
    for (StandingQuery hidden : api.subqueriesOf(alert)) {
      Answer answer = api.latestOfWhatIsRead(hidden);
      if (!answer.result().coverage().missing().living().isEmpty()) {
        all.add(
            new Subquery(
                new Entry(alert, answer, List.of()), hidden.query().expression().reachUs()));
      }
    }
  }

  private static List<Entry> withStoredFirings(Collection<Entry> alerts, CoordinatorApi api) {
    return alerts.stream()
        .filter(alert -> !alert.pages().isEmpty())
        .map(one -> new Entry(one.query(), one.answer(), api.rowlessPagesOf(one.query().id())))
        .toList();
  }

  private static List<Page> pagesOf(String query, CoordinatorApi api) {
    Pages rows = api.catalog().pages();
    return Stream.concat(
            rows.of(query).values().stream().filter(Page::isSent),
            api.rowlessPagesOf(query).stream()
                .filter(page -> !rows.rowOf(query, page.group()).isSent()))
        .toList();
  }

  private static Map<String, List<RestingHolders>> restingHoldersOf(
      Map<String, Entry> alerts, Catalog catalog) {
    Map<String, List<RestingHolders>> resting = new HashMap<>();
    if (!catalog.fleet().maintenance().windows().isEmpty()) {
      Roster roster = catalog.rosters().latest();
      alerts.forEach((id, alert) -> resting.put(id, MaintenanceExcuses.of(alert, roster, catalog)));
    }
    return resting;
  }

  /** Returns the ids of the alerts that have pages, or are not clear. */
  Set<String> troubled() {
    return alerts.values().stream()
        .filter(
            alert ->
                !alert.pages().isEmpty() || alert.answer().result().alert() != AlertState.CLEAR)
        .map(alert -> alert.query().id())
        .collect(Collectors.toSet());
  }

  /** Returns a recorded time, or the present if a wrong clock has put that in the future. */
  Instant pastInstantOf(long unixUs) {
    return instantOf(unixUs).isAfter(now) ? now : instantOf(unixUs);
  }

  private static Instant instantOf(long unixUs) {
    return Instant.EPOCH.plus(unixUs, ChronoUnit.MICROS).truncatedTo(ChronoUnit.MILLIS);
  }
}
