package io.leeway.server.alerting;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * An alert as Alertmanager holds it. Its labels identify it, and it is active until it ends.
 *
 * @param written fills in the query's own annotations, which is put off until they are posted
 * @param link the address at which the console shows it
 */
record AlertmanagerAlert(
    Map<String, String> labels,
    PageFacts.Facts facts,
    Supplier<Map<String, String>> written,
    String link,
    Instant startsAt,
    Instant endsAt) {
  static final String NAME_LABEL = "alertname";
  static final String QUERY_LABEL = "query";

  Map<String, String> annotations() {
    Map<String, String> annotations = new HashMap<>(facts.annotations());
    annotations.putAll(written.get());
    return annotations;
  }

  /** Returns the same alert with its templates filled in once and for all. */
  AlertmanagerAlert filledIn() {
    Map<String, String> filled = written.get();
    return new AlertmanagerAlert(labels, facts, () -> filled, link, startsAt, endsAt);
  }

  /** Returns the id of its query, or the empty text for one of Leeway's own alerts. */
  String query() {
    return labels.getOrDefault(QUERY_LABEL, "");
  }

  AlertmanagerAlert under(Map<String, String> others) {
    return new AlertmanagerAlert(others, facts, written, link, startsAt, endsAt);
  }

  /** Alertmanager refuses an alert that ends before it starts. */
  AlertmanagerAlert endingAt(Instant end) {
    return new AlertmanagerAlert(
        labels, facts, written, link, end.isBefore(startsAt) ? end : startsAt, end);
  }
}
