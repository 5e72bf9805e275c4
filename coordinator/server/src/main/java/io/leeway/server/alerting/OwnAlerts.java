package io.leeway.server.alerting;

import static io.leeway.server.alerting.AlertmanagerAlert.NAME_LABEL;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Zone;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Raises one alert for each cause that has long kept alerts undecided. They have no rows. */
final class OwnAlerts {
  private static final String UNKNOWN = "LeewayAlertUnknown";
  private static final String ZONE_SILENT = "LeewayZoneSilent";
  private static final String CANNOT_DECIDE = "LeewayCoordinatorCannotDecide";
  private static final String NO_QUORUM = "LeewayCatalogUnreachable";
  private static final String REGION = "region";
  private static final String SEVERITY = "severity";
  private static final String SUMMARY = "summary";
  private static final int MAX_QUERIES_NAMED = 50;

  /** One that no coordinator renews ends after this long. */
  static final Duration VALIDITY = Duration.ofMinutes(4);

  private record Dark(Zone zone, Instant since) {}

  /** Since when this coordinator has had a problem, and which alerts were unknown before that. */
  private record Trouble(Instant since, Map<String, Undecided> before) {}

  private final AlertMessages messages;
  private final Duration unknownAfter;
  private final OverlookedServers overlooked = new OverlookedServers();
  private Map<String, Undecided> undecided = Map.of();
  private Map<String, Dark> darkZones = Map.of();
  private @Nullable Instant withoutCatalogSince;
  private @Nullable Instant withoutQuorumSince;
  private @Nullable Trouble trouble;

  OwnAlerts(AlertMessages messages, Duration unknownAfter) {
    this.messages = messages;
    this.unknownAfter = unknownAfter;
  }

  /** Returns whether these are the labels of an alert that any coordinator may raise. */
  static boolean isOfCause(Map<String, String> labels) {
    return List.of(UNKNOWN, ZONE_SILENT).contains(labels.getOrDefault(NAME_LABEL, ""));
  }

  /**
   * Returns those that are firing. A coordinator that has long had a problem sends one alert about
   * itself, since the others can probably decide what it cannot.
   */
  List<AlertmanagerAlert> after(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    followTrouble(snapshot);
    followZones(snapshot);
    overlooked.follow(snapshot);
    List<AlertmanagerAlert> alerts = ofDarkZones(snapshot);
    Map<Reason, List<Entry>> overdue =
        followAlerts(snapshot, !alerts.isEmpty() && snapshot.problem() == null);
    withoutCatalogSince =
        snapshot.hasCatalog() ? null : requireNonNullElse(withoutCatalogSince, now);
    withoutQuorumSince = snapshot.mayWrite() ? null : requireNonNullElse(withoutQuorumSince, now);
    if (trouble == null) {
      if (withoutQuorumSince != null && isOverdue(withoutQuorumSince, now)) {
        alerts.add(ofCatalog(snapshot));
      }
      overdue.forEach((cause, entries) -> alerts.add(ofCause(cause, entries, now)));
      return alerts;
    } else if (snapshot.firingInRegion() != null) {
      // All the region's coordinators raise the same one, which stands for all beyond the cut.
      return isOverdue(trouble.since(), now) ? List.of(ofCatalog(snapshot)) : List.of();
    }
    boolean knowsNothing = withoutCatalogSince != null && isOverdue(withoutCatalogSince, now);
    return (overdue.isEmpty() || !isOverdue(trouble.since(), now)) && !knowsNothing
        ? List.of()
        : List.of(ofCoordinator(snapshot, overdue.values().stream().mapToInt(List::size).sum()));
  }

  /**
   * A coordinator's own problem says nothing of any other cause, so that time is left out
   * afterwards.
   */
  private void followTrouble(AlertSnapshot snapshot) {
    if (snapshot.problem() != null) {
      trouble = requireNonNullElse(trouble, new Trouble(snapshot.now(), undecided));
    } else if (trouble != null) {
      Duration lasted = Duration.between(trouble.since(), snapshot.now());
      undecided = new HashMap<>(trouble.before());
      undecided.replaceAll((id, one) -> one.postponed(lasted));
      darkZones = new HashMap<>(darkZones);
      darkZones.replaceAll((name, one) -> new Dark(one.zone(), one.since().plus(lasted)));
      trouble = null;
    }
  }

  /**
   * A zone is dark until it is heard, or every alert is answered without lacking it. Alerts with
   * the same members lack the same zones, so only one of them is read.
   */
  private void followZones(AlertSnapshot snapshot) {
    if (snapshot.problem() != null) {
      return;
    }
    Map<String, Dark> dark = new HashMap<>();
    Set<List<Object>> read = new HashSet<>();
    boolean areAllAnswered = true;
    for (Entry alert : snapshot.alerts().values()) {
      Reason reason = alert.answer().reason();
      areAllAnswered &= reason != Reason.NO_CURRENT_ANSWER && reason != Reason.CATALOG_UNCONFIRMED;
      MissingMembers missing = alert.answer().result().coverage().missing();
      if (missing.reason() == Reason.ZONE_SILENT && read.add(membersOf(alert))) {
        for (MissingMembers.Part part : missing.parts()) {
          if (part.reason() == Reason.ZONE_SILENT) {
            Dark first = new Dark(part.zone(), snapshot.now());
            dark.put(part.zone().name(), darkZones.getOrDefault(part.zone().name(), first));
          }
        }
      }
    }
    if (!areAllAnswered) {
      darkZones.values().stream()
          .filter(one -> snapshot.unheardZones().contains(one.zone().name()))
          .forEach(one -> dark.put(one.zone().name(), one));
    }
    darkZones = dark;
  }

  private static List<Object> membersOf(Entry alert) {
    return List.of(
        alert.answer().members(),
        alert.query().query().expression().terms().stream()
            .map(term -> Arrays.asList(term.selector(), term.metricOfMembers(), term.gaugeLabels()))
            .distinct()
            .toList());
  }

  /** Returns the alerts that are overdue, by cause. A dark zone's page stands for its own. */
  private Map<Reason, List<Entry>> followAlerts(AlertSnapshot snapshot, boolean isZonePaged) {
    Instant now = snapshot.now();
    Map<String, Undecided> next = new HashMap<>();
    Map<Reason, List<Entry>> overdue = new EnumMap<>(Reason.class);
    Set<String> overlooking = new HashSet<>();
    for (AlertSnapshot.Subquery subquery : snapshot.subqueries()) {
      Entry alert = subquery.alert();
      if (hasLongLackedAnExporter(alert) && overlooking.add(alert.query().id())) {
        overdue.computeIfAbsent(Reason.VALUE_UNKNOWN, first -> new ArrayList<>()).add(alert);
      }
    }
    for (Entry alert : snapshot.alerts().values()) {
      boolean lacksExporter = hasLongLackedAnExporter(alert);
      if (lacksExporter && !overlooking.contains(alert.query().id())) {
        overdue.computeIfAbsent(Reason.VALUE_UNKNOWN, first -> new ArrayList<>()).add(alert);
      }
      Set<Reason> causes = Undecided.causesIn(alert);
      causes.removeIf(cause -> cause == Reason.ZONE_SILENT && isZonePaged);
      if (causes.isEmpty()) {
        continue;
      }
      Query query = alert.query().query();
      Undecided last =
          undecided.getOrDefault(alert.query().id(), new Undecided(now, Reason.TOO_WIDE, now, now));
      Undecided current = last.after(causes, isOverdue(last.dueAt(query), now), query, now);
      List<RestingHolders> resting = snapshot.resting().getOrDefault(alert.query().id(), List.of());
      current =
          MaintenanceExcuses.explain(alert, current, resting) ? current.excusedUntil(now) : current;
      next.put(alert.query().id(), current);
      if (isOverdue(current.dueAt(query), now)
          && (current.cause() != Reason.VALUE_UNKNOWN || !lacksExporter)
          && (current.cause() != Reason.ZONE_SILENT || !isZonePaged)) {
        overdue.computeIfAbsent(current.cause(), first -> new ArrayList<>()).add(alert);
      }
    }
    undecided = next;
    return overdue;
  }

  private boolean hasLongLackedAnExporter(Entry alert) {
    long forUs = requireNonNull(alert.query().query().alert()).forUs();
    return overlooked.longestSpellOf(alert).compareTo(unknownAfter.plus(forUs, ChronoUnit.MICROS))
        > 0;
  }

  private boolean isOverdue(Instant due, Instant now) {
    return due.plus(unknownAfter).isBefore(now);
  }

  /**
   * Returns one for each zone that is overdue, but only one for a region of which none is heard.
   */
  private List<AlertmanagerAlert> ofDarkZones(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    List<Zone> overdue =
        darkZones.values().stream()
            .filter(dark -> isOverdue(dark.since(), now))
            .map(Dark::zone)
            .toList();
    List<AlertmanagerAlert> alerts = new ArrayList<>();
    if (overdue.isEmpty()) {
      return alerts;
    }
    Map<String, List<Zone>> byRegion =
        snapshot.roster().zones().stream()
            .filter(zone -> !zone.isOfUnenrolled())
            .collect(groupingBy(OwnAlerts::regionOf));
    overdue.stream()
        .collect(groupingBy(OwnAlerts::regionOf))
        .forEach(
            (region, dark) -> {
              List<Zone> all = byRegion.getOrDefault(region, List.of());
              if (!region.isEmpty()
                  && all.size() > 1
                  && all.stream().map(Zone::name).allMatch(snapshot.unheardZones()::contains)) {
                alerts.add(ofRegion(region, all, now));
              } else {
                dark.forEach(zone -> alerts.add(ofZone(zone, now)));
              }
            });
    return alerts;
  }

  /** Returns the region that all of a zone's servers have, or empty. */
  private static String regionOf(Zone zone) {
    Set<String> regions = zone.byValueOf(REGION).keySet();
    return regions.size() == 1 ? regions.iterator().next() : "";
  }

  private AlertmanagerAlert ofRegion(String region, List<Zone> zones, Instant now) {
    return messages.own(
        Map.of(NAME_LABEL, ZONE_SILENT, SEVERITY, "critical", REGION, region),
        Map.of(
            SUMMARY,
            "Nothing is heard here of the region %s, which has %d servers in %d zones"
                .formatted(region, zones.stream().mapToInt(Zone::size).sum(), zones.size())),
        now,
        now.plus(VALIDITY));
  }

  private AlertmanagerAlert ofCatalog(AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    return messages.own(
        Map.of(NAME_LABEL, NO_QUORUM, SEVERITY, "critical"),
        Map.of(
            SUMMARY,
            snapshot.problem() == null
                ? "The catalog has no quorum. Answers go on, but no page ends"
                : "A region is cut off from the catalog. Only its own queries are answered there, and no page ends",
            "description",
            "Start or reconnect the catalog's members, which leeway status lists. Restart no coordinator or relay until then."),
        now,
        now.plus(VALIDITY));
  }

  private AlertmanagerAlert ofZone(Zone zone, Instant now) {
    return messages.own(
        Map.of(NAME_LABEL, ZONE_SILENT, SEVERITY, "critical", "zone", zone.name()),
        Map.of(
            SUMMARY,
            "Nothing is heard of the zone %s, so no alert covers its %d servers"
                .formatted(zone.name(), zone.size())),
        now,
        now.plus(VALIDITY));
  }

  private AlertmanagerAlert ofCause(Reason cause, List<Entry> alerts, Instant now) {
    String reason = cause.name().toLowerCase(Locale.ROOT);
    List<String> named =
        alerts.stream().map(alert -> alert.query().id()).sorted().limit(MAX_QUERIES_NAMED).toList();
    String subject = alerts.size() == 1 ? named.get(0) + " is" : alerts.size() + " alerts are";
    Map<String, String> annotations = new HashMap<>();
    annotations.put(SUMMARY, "Leeway cannot tell whether %s firing: %s".formatted(subject, reason));
    annotations.put("description", adviceFor(cause));
    annotations.put("queries", PageFacts.list(named, alerts.size()));
    alerts.stream()
        .map(alert -> alert.answer().result())
        .max(Comparator.comparingInt(Result::missing))
        .filter(worst -> worst.missing() > 0)
        .ifPresent(worst -> annotations.put(PageFacts.MISSING, PageFacts.missingOf(worst)));
    return messages.own(
        Map.of(NAME_LABEL, UNKNOWN, SEVERITY, "warning", "reason", reason),
        annotations,
        now,
        now.plus(VALIDITY));
  }

  private static String adviceFor(Reason cause) {
    return switch (cause) {
      case SOURCE_SILENT ->
          "Bring the missing servers back, or retire them with leeway source retire.";
      case VALUE_UNKNOWN ->
          "An exporter or one of its collectors has failed; the agent's log says which. The node exporter also reports absent hardware as a failure, so run it with --no-collector.NAME for that.";
      case WARMING_UP ->
          "The rule's windows have not filled since it was applied, or since agents restarted without their samples. Until they have, watch what it watches by a shorter window.";
      case WINDOW_INCOMPLETE ->
          "A window over answers lacks too many steps, and is undecided until they have left it. leeway query get ID says how many.";
      case OVERLOADED ->
          "The coordinators have no time even for all the alerts. Add coordinators, or delete costly alerts.";
      default -> "leeway query missing ID lists the members that an alert lacks, and why.";
    };
  }

  private AlertmanagerAlert ofCoordinator(AlertSnapshot snapshot, int alerts) {
    String summary =
        "The coordinator %s cannot decide %s of the alerts, because %s"
            .formatted(
                snapshot.coordinator(), snapshot.hasCatalog() ? alerts : "any", snapshot.problem());
    return messages.own(
        Map.of(
            NAME_LABEL, CANNOT_DECIDE, SEVERITY, "critical", "coordinator", snapshot.coordinator()),
        Map.of(SUMMARY, summary),
        snapshot.now(),
        snapshot.now().plus(VALIDITY));
  }
}
