package io.leeway.server.alerting;

import java.time.Instant;
import java.util.Map;

/** An alert as Alertmanager holds it. Its labels identify it, and it is active until it ends. */
record AlertmanagerAlert(
    Map<String, String> labels, Map<String, String> annotations, Instant startsAt, Instant endsAt) {
  static final String NAME_LABEL = "alertname";
  static final String QUERY_LABEL = "query";

  /** Alertmanager refuses an alert that ends before it starts. */
  AlertmanagerAlert endingAt(Instant end) {
    return new AlertmanagerAlert(labels, annotations, end.isBefore(startsAt) ? end : startsAt, end);
  }
}
