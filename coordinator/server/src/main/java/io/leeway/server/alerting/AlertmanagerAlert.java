package io.leeway.server.alerting;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** An alert as Alertmanager holds it. Its labels identify it, and it is active until it ends. */
record AlertmanagerAlert(
    Map<String, String> labels, Map<String, String> annotations, Instant startsAt, Instant endsAt) {
  static final String NAME_LABEL = "alertname";
  static final String QUERY_LABEL = "query";

  /** An alert with no text costs about as much to send and to read back as this much text. */
  private static final long OVERHEAD = 1_000;

  /** What it costs, in characters. */
  long size() {
    return OVERHEAD
        + Stream.concat(labels.entrySet().stream(), annotations.entrySet().stream())
            .mapToLong(pair -> pair.getKey().length() + pair.getValue().length())
            .sum();
  }

  /** An empty text removes the annotation. */
  AlertmanagerAlert annotated(String name, String text) {
    Map<String, String> changed = new HashMap<>(annotations);
    changed.compute(name, (same, old) -> text.isEmpty() ? null : text);
    return new AlertmanagerAlert(labels, changed, startsAt, endsAt);
  }

  AlertmanagerAlert endingAt(Instant end) {
    return new AlertmanagerAlert(labels, annotations, startsAt, end);
  }
}
