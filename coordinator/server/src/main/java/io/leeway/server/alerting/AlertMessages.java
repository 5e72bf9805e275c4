package io.leeway.server.alerting;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Metadata;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.series.ExportedLabels;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives alerts their labels and annotations. */
final class AlertMessages {

  private static final String UNKNOWN = "LeewayAlertUnknown";
  private static final String COORDINATOR_CANNOT_DECIDE = "LeewayCoordinatorCannotDecide";
  private static final String WITHHELD = "LeewayAlertsWithheld";
  private static final String NUMBER_LABEL = "leeway_page";

  /** For each annotation. A template could otherwise repeat a long label hundreds of times. */
  private static final int MAX_CHARACTERS_FILLED_IN = 2_000;

  /** A pipeline after the variable, as in Prometheus's templates, is accepted and ignored. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{\\{\\s*\\$(?:(value|servers)|labels\\.(\\w+))\\s*(?:\\|[^{}]*)?}}");

  private final Map<String, String> clusterLabels;

  AlertMessages(Map<String, String> clusterLabels) {
    this.clusterLabels = clusterLabels;
  }

  /**
   * The labels that identify the alert win over the query's own. A group's label that has the name
   * of any of those is renamed, so a server can neither change one nor make two groups one alert.
   */
  Map<String, String> labels(String query, Metadata metadata, Page page) {
    Map<String, String> labels = new TreeMap<>();
    labels.put(AlertmanagerAlert.NAME_LABEL, query);
    labels.putAll(metadata.labels());
    labels.put(AlertmanagerAlert.QUERY_LABEL, query);
    labels.putAll(clusterLabels);
    labels.put(NUMBER_LABEL, Integer.toString(page.number()));
    labels.putAll(
        page.group().equals(Page.OVERFLOW)
            ? Map.of(AlertmanagerAlert.NAME_LABEL, WITHHELD)
            : ExportedLabels.of(page.group(), labels.keySet()));
    labels.remove(NUMBER_LABEL, "0");
    return labels;
  }

  private Map<String, String> coordinatorLabels(String coordinator) {
    Map<String, String> labels = new HashMap<>(clusterLabels);
    labels.put(AlertmanagerAlert.NAME_LABEL, COORDINATOR_CANNOT_DECIDE);
    labels.put("coordinator", coordinator);
    return labels;
  }

  AlertmanagerAlert page(
      String query,
      Metadata metadata,
      Page page,
      Map<String, String> facts,
      AlertSnapshot snapshot) {
    Map<String, String> labels = labels(query, metadata, page);
    Map<String, String> annotations = new HashMap<>(facts);
    if (page.group().equals(Page.OVERFLOW)) {
      annotations.put(
          "summary",
          "Some groups of %s have fired, and have no pages of their own".formatted(query));
    } else {
      metadata
          .annotations()
          .forEach((name, template) -> annotations.put(name, expand(template, facts, labels)));
    }
    Instant until = snapshot.now().plus(CatalogTimes.PAGE_VALIDITY_US, ChronoUnit.MICROS);
    return new AlertmanagerAlert(
        labels, annotations, snapshot.pastInstantOf(page.sinceUs()), until);
  }

  AlertmanagerAlert unknownAlert(StandingQuery query, Result result, Instant from, Instant until) {
    Map<String, String> annotations = PageFacts.of(query, result);
    String reason =
        result.reason() == null ? "" : ": " + result.reason().name().toLowerCase(Locale.ROOT);
    annotations.put(
        "summary", "Leeway cannot tell whether %s is firing%s".formatted(query.id(), reason));
    // It keeps the query's labels, so that it reaches the same people.
    Map<String, String> labels = labels(query.id(), query.metadata(), Page.none(new TreeMap<>()));
    labels.put(AlertmanagerAlert.NAME_LABEL, UNKNOWN);
    return new AlertmanagerAlert(labels, annotations, from, until);
  }

  AlertmanagerAlert coordinatorAlert(AlertSnapshot snapshot, int undecided, Instant until) {
    String summary =
        "The coordinator %s cannot decide %s of the alerts, because %s"
            .formatted(
                snapshot.coordinator(),
                snapshot.hasCatalog() ? undecided : "any",
                snapshot.problem());
    return new AlertmanagerAlert(
        coordinatorLabels(snapshot.coordinator()),
        Map.of("summary", summary),
        snapshot.now(),
        until);
  }

  /** A placeholder is left empty if there is no such label, or no room for its value. */
  private static String expand(
      String template, Map<String, String> facts, Map<String, String> labels) {
    int longest = template.length() + MAX_CHARACTERS_FILLED_IN;
    StringBuilder expanded = new StringBuilder();
    Matcher found = PLACEHOLDER.matcher(template);
    while (found.find()) {
      String text = found.group(1) != null ? facts.get(found.group(1)) : labels.get(found.group(2));
      found.appendReplacement(expanded, "");
      expanded.append(text != null && expanded.length() + text.length() <= longest ? text : "");
    }
    return found.appendTail(expanded).toString();
  }
}
