package io.leeway.server.http.prometheus;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.alerting.ActiveAlerts;
import io.leeway.server.alerting.AlertOnsets;
import io.leeway.server.alerting.AlertSnapshot;
import io.leeway.server.http.answers.AnswerJson;
import io.leeway.server.http.question.Shortcomings;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.ExportedLabels;
import io.vertx.core.Future;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Shows the alerts as Prometheus shows its rules. Prometheus has no state for one that cannot be
 * decided, so that is pending, and its rule's health says why.
 */
record RuleEndpoints(PrometheusRoutes routes, AlertOnsets onsets) {
  private static final int MAX_ALERTS_OF_A_STATE = 1_000;

  void addRoutes() {
    routes.addGet(
        "/api/v1/alerts",
        (request, form) ->
            reply(request, (snapshot, active) -> Map.of("alerts", alertsOf(active))));
    routes.addGet(
        "/api/v1/rules",
        (request, form) ->
            reply(
                request,
                (snapshot, active) ->
                    Map.of(
                        "groups",
                        form.all("type").contains("record")
                            ? List.of()
                            : groupsOf(snapshot, active))));
  }

  private Future<Reply> reply(
      ApiRequest request, BiFunction<AlertSnapshot, List<ActiveAlerts.Item>, Object> data) {
    return routes
        .gateway()
        .confirmUnlessAny(query -> query.query().alert() != null)
        .compose(ready -> routes.gateway().snapshotOfAlerts(request))
        .compose(answered -> routes.gateway().askCostly(request, AlertSnapshot::take))
        .compose(snapshot -> routes.offLoop(request, () -> envelop(snapshot, data)));
  }

  private Reply envelop(
      AlertSnapshot snapshot, BiFunction<AlertSnapshot, List<ActiveAlerts.Item>, Object> data) {
    ActiveAlerts active = ActiveAlerts.of(snapshot, onsets, "", MAX_ALERTS_OF_A_STATE);
    int unlisted = active.firing() + active.unknown() - active.alerts().size();
    List<String> warnings = new ArrayList<>();
    if (unlisted > 0) {
      warnings.add(unlisted + " more alerts are not listed");
    }
    snapshot.alerts().values().stream()
        .map(AlertSnapshot.Entry::answer)
        .filter(answer -> AnswerJson.isCut(answer) && !areUnlistedClear(answer))
        .map(answer -> answer.query() + " may hold for more series than are listed")
        .sorted()
        .forEach(warnings::add);
    return Envelope.of(data.apply(snapshot, active.alerts()), warnings);
  }

  private static boolean areUnlistedClear(Answer answer) {
    return answer.unlisted().others().stream()
        .allMatch(some -> some.result().alert() == AlertState.CLEAR);
  }

  private static List<Object> groupsOf(AlertSnapshot snapshot, List<ActiveAlerts.Item> active) {
    Map<String, List<ActiveAlerts.Item>> byQuery =
        active.stream().collect(Collectors.groupingBy(ActiveAlerts.Item::query));
    List<Object> rules =
        new TreeMap<>(snapshot.alerts())
            .values().stream()
                .map(alert -> ruleOf(alert, byQuery.getOrDefault(alert.query().id(), List.of())))
                .toList();
    return rules.isEmpty()
        ? List.of()
        : List.of(
            Map.of(
                "name",
                "leeway",
                "file",
                "leeway",
                "rules",
                rules,
                "interval",
                Timetable.DEFAULT.beatUs() / 1e6,
                "limit",
                0,
                "evaluationTime",
                0,
                "lastEvaluation",
                snapshot.now().toString()));
  }

  private static Object ruleOf(AlertSnapshot.Entry entry, List<ActiveAlerts.Item> active) {
    StandingQuery standing = entry.query();
    AlertState state =
        Objects.requireNonNullElse(entry.answer().result().alert(), AlertState.UNKNOWN);
    Map<String, Object> rule = new LinkedHashMap<>();
    rule.put("type", "alerting");
    rule.put("name", standing.metadata().labels().getOrDefault("alertname", standing.id()));
    rule.put("query", standing.query().toString());
    rule.put("duration", requireNonNull(standing.query().alert()).forUs() / 1e6);
    rule.put("labels", standing.metadata().labels());
    rule.put("annotations", standing.metadata().annotationsToSend());
    rule.put("state", spell(state));
    rule.put("alerts", alertsOf(active));
    rule.put("health", state == AlertState.UNKNOWN ? "err" : "ok");
    if (state == AlertState.UNKNOWN) {
      rule.put(
          "lastError",
          "it cannot be decided: " + String.join("; ", Shortcomings.of(entry.answer())));
    }
    rule.put("evaluationTime", 0);
    rule.put("lastEvaluation", timeOf(entry.answer().timestampUs()));
    return rule;
  }

  private static List<Object> alertsOf(List<ActiveAlerts.Item> active) {
    return active.stream().map(RuleEndpoints::alertOf).toList();
  }

  /** A rule's labels already have those of its group that had to make way. */
  static Map<String, String> labelsOf(
      String id, Map<String, String> own, Map<String, String> group) {
    Map<String, String> labels = new TreeMap<>(Map.of("alertname", id));
    labels.putAll(own);
    Map<String, String> rest = new TreeMap<>(group);
    rest.entrySet()
        .removeIf(
            label -> label.getValue().equals(own.get(ExportedLabels.EXPORTED + label.getKey())));
    labels.putAll(ExportedLabels.of(rest, labels.keySet()));
    return labels;
  }

  private static Object alertOf(ActiveAlerts.Item alert) {
    Map<String, String> labels = labelsOf(alert.query(), alert.labels(), alert.group());
    Long sinceUs =
        alert.state() == AlertState.FIRING ? alert.firingSinceUs() : alert.unknownSinceUs();
    return Map.of(
        "labels",
        labels,
        "annotations",
        alert.annotations(),
        "state",
        spell(alert.state()),
        "activeAt",
        timeOf(Objects.requireNonNullElse(sinceUs, alert.timestampUs())),
        "value",
        "");
  }

  private static String spell(AlertState state) {
    return switch (state) {
      case FIRING -> "firing";
      case UNKNOWN -> "pending";
      case CLEAR -> "inactive";
    };
  }

  private static String timeOf(long unixUs) {
    return Instant.EPOCH.plus(unixUs, ChronoUnit.MICROS).toString();
  }
}
