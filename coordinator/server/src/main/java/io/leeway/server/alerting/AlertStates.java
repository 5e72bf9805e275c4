package io.leeway.server.alerting;

import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.roster.Roster;
import io.leeway.server.series.LabelOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this coordinator knows of every alert, from the snapshots that it has taken so far. */
final class AlertStates {
  /** An alert's state at an instant. */
  record Verdict(AlertState state, Instant at) {}

  /** One token's pages may have about this many characters, so that they hold up no other's. */
  private static final long MAX_SIZE_PER_OWNER = 10_000_000;

  private final AlertingOptions options;
  private final AlertMessages messages;
  private final Map<String, QueryAlerts> byQuery = new HashMap<>();

  /** When each query was found to be gone, until its alerts would have ended by themselves. */
  private final Map<String, Instant> deletedAt = new HashMap<>();

  /** The queries whose pages are neither started nor ended, since their owner has too many. */
  private final Set<QueryAlerts> withheld = new HashSet<>();

  /** The pages of the other queries, made without regard to what Alertmanager has. */
  private final List<AlertmanagerAlert> pages = new ArrayList<>();

  /** The pages of open episodes whose groups are unknown, as far as their owners have room. */
  private final List<AlertmanagerAlert> undecidedPages = new ArrayList<>();

  /**
   * By the labels of each open page that has reached Alertmanager, when that had last started. No
   * episode says whether another coordinator has ended a page without room, but it has if
   * Alertmanager lacks the page and has not started again.
   */
  private Map<Map<String, String>, String> delivered = LabelOrder.newMap();

  /** When Alertmanager was first found to lack each of those. */
  private Map<Map<String, String>, Instant> lackedSince = LabelOrder.newMap();

  /** The open episodes that only pages show, by the labels of those. */
  private Map<Map<String, String>, RecordEpisodes.Change> shown = LabelOrder.newMap();

  /** The dates of the ends that were last to be sent, by the labels of their alerts. */
  private Map<Map<String, String>, Instant> endsSent = Map.of();

  private String alertmanagerStart = "";

  /** Since when this coordinator has been without the catalog, if it is. */
  private @Nullable Instant withoutCatalogSince;

  /** The alerts that were active in Alertmanager when it was last read. */
  private List<AlertmanagerAlert> lastRead = List.of();

  private AlertSnapshot latest =
      new AlertSnapshot("", null, Instant.EPOCH, Map.of(), Map.of(), Roster.EMPTY);

  AlertStates(AlertingOptions options) {
    this.options = options;
    this.messages = new AlertMessages(options.labels());
  }

  void update(AlertSnapshot snapshot) {
    latest = snapshot;
    Instant now = snapshot.now();
    withoutCatalogSince =
        snapshot.hasCatalog() ? null : Objects.requireNonNullElse(withoutCatalogSince, now);
    for (String id : List.copyOf(byQuery.keySet())) {
      if (!snapshot.alerts().containsKey(id)) {
        byQuery.remove(id);
        deletedAt.put(id, now);
      }
    }
    deletedAt.values().removeIf(at -> at.plus(Reconciler.PAGE_VALIDITY).isBefore(now));
    snapshot
        .alerts()
        .forEach(
            (id, entry) ->
                byQuery.put(id, new QueryAlerts(byQuery.get(id), entry, snapshot, messages)));
    makePages();
  }

  /** Makes the pages of the smallest queries first, and withholds those that find no room. */
  private void makePages() {
    pages.clear();
    withheld.clear();
    Map<String, Long> sizes = new HashMap<>();
    List<QueryAlerts> smallestFirst =
        byQuery.values().stream()
            .filter(alerts -> alerts.firingGroups() > 0)
            .sorted(
                Comparator.comparingInt(QueryAlerts::firingGroups)
                    .thenComparing(alerts -> alerts.query().id()))
            .toList();
    for (QueryAlerts alerts : smallestFirst) {
      String owner = alerts.query().owner();
      if (sizes.getOrDefault(owner, 0L) >= MAX_SIZE_PER_OWNER) {
        withheld.add(alerts);
      } else {
        for (AlertmanagerAlert page :
            alerts.firing(Map.of(), latest.now().plus(Reconciler.PAGE_VALIDITY))) {
          pages.add(page);
          sizes.merge(owner, page.size(), Long::sum);
        }
      }
    }
    undecidedPages.clear();
    for (QueryAlerts alerts : byQuery.values()) {
      String owner = alerts.query().owner();
      if (sizes.getOrDefault(owner, 0L) < MAX_SIZE_PER_OWNER) {
        Instant until = latest.now().plus(Reconciler.PAGE_VALIDITY);
        Stream<AlertmanagerAlert> withoutRoom =
            alerts.undecidedWithoutRoom(until).filter(page -> !mayHaveJustEnded(page));
        for (AlertmanagerAlert page :
            Stream.concat(alerts.undecided(until), withoutRoom).toList()) {
          undecidedPages.add(page);
          sizes.merge(owner, page.size(), Long::sum);
        }
      }
    }
  }

  /**
   * An end that the catalog does not follow may have overlooked a server that only this coordinator
   * heard, so the page is then sent again.
   */
  private boolean mayHaveJustEnded(AlertmanagerAlert page) {
    Instant since = lackedSince.getOrDefault(page.labels(), latest.now());
    return alertmanagerStart.equals(delivered.get(page.labels()))
        && since.plus(OverflowedGroups.WRITE_WAIT).isAfter(latest.now());
  }

  boolean hasOverflowed() {
    return byQuery.values().stream().anyMatch(QueryAlerts::hasOverflowed);
  }

  /** Takes the time at which Alertmanager says that it started, before its alerts are read. */
  void onAlertmanagerStart(String start) {
    if (!start.equals(alertmanagerStart)) {
      alertmanagerStart = start;
      makePages();
    }
  }

  /** Takes all the alerts that are active in Alertmanager. */
  void onRead(List<AlertmanagerAlert> active) {
    Map<Map<String, String>, Instant> since = LabelOrder.newMap();
    for (Map<String, String> labels : delivered.keySet()) {
      since.put(labels, lackedSince.getOrDefault(labels, latest.now()));
    }
    lackedSince = since;
    onDelivered(active);
  }

  /** Takes alerts that Alertmanager has had since it started. */
  void onDelivered(List<AlertmanagerAlert> alerts) {
    for (AlertmanagerAlert alert : alerts) {
      delivered.put(alert.labels(), alertmanagerStart);
      lackedSince.remove(alert.labels());
    }
    Map<Map<String, String>, String> stillOpen = LabelOrder.newMap();
    byQuery.values().stream()
        .flatMap(QueryAlerts::labelsOfOpenPages)
        .forEach(labels -> stillOpen.computeIfAbsent(labels, delivered::get));
    delivered = stillOpen;
  }

  void onEnds(Map<Map<String, String>, Instant> ends) {
    endsSent = ends;
  }

  /**
   * Returns the date with which an alert that is still active was ended the last time. Alertmanager
   * ignores an end that its own clock has not reached, so one that moved on might never be taken.
   */
  Optional<Instant> endSentFor(AlertmanagerAlert alert) {
    return Optional.ofNullable(endsSent.get(alert.labels())).filter(alert.startsAt()::isBefore);
  }

  boolean wasDelivered(AlertmanagerAlert page) {
    return delivered.containsKey(page.labels());
  }

  /** The pages that Alertmanager should have although they are not known to be firing now. */
  List<AlertmanagerAlert> undecidedPages() {
    return undecidedPages;
  }

  /** What is firing by the latest snapshot, as if no alert were active in Alertmanager. */
  List<AlertmanagerAlert> firing() {
    return Stream.concat(pages.stream(), leewaysOwn(latest.now()).stream()).toList();
  }

  /** Takes the alerts that are active in Alertmanager, by their labels. */
  List<AlertmanagerAlert> firing(Map<Map<String, String>, AlertmanagerAlert> active, Instant now) {
    List<AlertmanagerAlert> firing = new ArrayList<>();
    for (QueryAlerts alerts : byQuery.values()) {
      if (!withheld.contains(alerts)) {
        firing.addAll(alerts.firing(active, now.plus(Reconciler.PAGE_VALIDITY)));
      }
    }
    firing.addAll(leewaysOwn(now));
    return firing;
  }

  /**
   * A coordinator that has a problem sends one alert about itself, and not one for each query that
   * it cannot decide, since the others probably can.
   */
  private List<AlertmanagerAlert> leewaysOwn(Instant now) {
    Instant until = now.plus(Reconciler.VALIDITY);
    List<AlertmanagerAlert> firing = new ArrayList<>();
    withheld.stream()
        .collect(Collectors.groupingBy(alerts -> alerts.query().owner(), Collectors.counting()))
        .forEach((owner, count) -> firing.add(messages.withheldAlert(owner, count, now, until)));
    List<QueryAlerts> undecided =
        byQuery.values().stream()
            .filter(alerts -> alerts.hasStayedUnknown(options.unknownAfter(), latest.now()))
            .toList();
    if (latest.problem() == null) {
      undecided.forEach(alerts -> firing.add(alerts.unknownAlert(latest.now(), until)));
    } else if (!undecided.isEmpty() || hasStayedWithoutCatalog()) {
      firing.add(messages.coordinatorAlert(latest, undecided.size(), until));
    }
    return firing;
  }

  private boolean hasStayedWithoutCatalog() {
    return withoutCatalogSince != null
        && withoutCatalogSince.plus(options.unknownAfter()).isBefore(latest.now());
  }

  /**
   * Of an alert that is not among {@link #firing}. Null if it is not this coordinator's to judge,
   * as when its query is newer than this copy of the catalog.
   */
  @Nullable Verdict verdictOn(AlertmanagerAlert alert) {
    Map<String, String> labels = alert.labels();
    if (labels.equals(messages.coordinatorLabels(latest.coordinator()))) {
      return new Verdict(
          latest.problem() == null ? AlertState.CLEAR : AlertState.UNKNOWN, latest.now());
    }
    String id = labels.get(AlertmanagerAlert.QUERY_LABEL);
    QueryAlerts alerts = byQuery.get(id);
    if (alerts != null) {
      return withheld.contains(alerts) && !AlertMessages.isLeewaysOwn(alert)
          ? new Verdict(AlertState.UNKNOWN, latest.now())
          : alerts.verdictOn(alert);
    }
    Instant deleted = deletedAt.get(id);
    return deleted == null ? null : new Verdict(AlertState.CLEAR, deleted);
  }

  /** Whether this copy of the catalog has lost an alert's query. A later entry may put it again. */
  boolean seemsDeleted(AlertmanagerAlert alert) {
    String id = alert.labels().get(AlertmanagerAlert.QUERY_LABEL);
    return deletedAt.containsKey(id) && !byQuery.containsKey(id);
  }

  /** Whether one of {@link #firing} has fired without a break since before an instant. */
  boolean hasFiredSince(AlertmanagerAlert alert, Instant instant) {
    QueryAlerts alerts = byQuery.get(alert.labels().get(AlertmanagerAlert.QUERY_LABEL));
    return alerts != null && alerts.hasFiredSince(alert, instant);
  }

  /** The same active alert, and whom it waits for now if it is a page. */
  AlertmanagerAlert withHolders(AlertmanagerAlert alert) {
    return ofPage(alert).map(alerts -> alerts.withHolders(alert)).orElse(alert);
  }

  /** The changes to the catalog's episodes that only the pages in Alertmanager show. */
  List<RecordEpisodes.Change> changesShownBy(List<AlertmanagerAlert> active) {
    List<RecordEpisodes.Change> changes = new ArrayList<>();
    Map<Map<String, String>, RecordEpisodes.Change> open = LabelOrder.newMap();
    for (AlertmanagerAlert page : active) {
      boolean wasShown = shown.containsKey(page.labels());
      Optional<RecordEpisodes.Change> change =
          ofPage(page).flatMap(alerts -> alerts.changeShownBy(page, wasShown));
      change.ifPresent(changes::add);
      change.filter(it -> it.episode().isOpen()).ifPresent(it -> open.put(page.labels(), it));
    }
    shown = open;
    lastRead = active;
    return changes;
  }

  /** Whether an answer since then has called a group clear whose page had no episode. */
  boolean overlooksAPage() {
    return lastRead.stream()
        .filter(page -> !shown.containsKey(page.labels()))
        .flatMap(page -> ofPage(page).flatMap(alerts -> alerts.changeShownBy(page, false)).stream())
        .anyMatch(change -> change.episode().isOpen());
  }

  /** Those of the latest such changes that begin an episode. */
  List<RecordEpisodes.Change> episodesShown() {
    return List.copyOf(shown.values());
  }

  private Optional<QueryAlerts> ofPage(AlertmanagerAlert alert) {
    return Optional.ofNullable(byQuery.get(alert.labels().get(AlertmanagerAlert.QUERY_LABEL)))
        .filter(alerts -> !AlertMessages.isLeewaysOwn(alert));
  }

  /** By the id of each query. */
  Map<String, QueryAlerts.Doubts> doubts() {
    return byQuery.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, query -> query.getValue().doubts()));
  }
}
