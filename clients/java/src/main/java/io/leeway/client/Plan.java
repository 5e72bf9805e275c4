package io.leeway.client;

import static io.leeway.client.LeewayClient.declarationOf;
import static io.leeway.client.LeewayClient.definitionOf;
import static io.leeway.client.LeewayClient.path;

import java.util.Map;

/**
 * Makes writes that are decided by what is read after the plan began. A write is refused as
 * {@linkplain #isOutdatedBy outdated} if its thing has been written since, or if another plan has
 * begun. So it undoes nothing that its client has not seen, however long it is held up. A write
 * that is {@linkplain LeewayException#isPending pending} fails at once.
 */
public final class Plan {
  private final Requests requests;
  private final long sequence;

  Plan(Requests requests, long sequence) {
    this.requests = requests;
    this.sequence = sequence;
  }

  /** Returns whether a write was refused only because the plan must be made {@link #again}. */
  public static boolean isOutdatedBy(LeewayException refusal) {
    return refusal.code().equals(Requests.STALE_WRITE);
  }

  /** Returns a plan for what is read from now on. It ends no other plan. */
  public Plan again() {
    return new Plan(requests, requests.sequence());
  }

  public Query putQuery(
      String id, String query, Map<String, String> labels, Map<String, String> annotations) {
    return requests.put(
        requests.plannedAfter(sequence),
        path("queries", id),
        definitionOf(query, labels, annotations),
        Query.class);
  }

  public void deleteQuery(String id) {
    requests.delete(requests.plannedAfter(sequence), path("queries", id), Object.class);
  }

  public void putMetric(Metric metric) {
    requests.put(
        requests.plannedAfter(sequence),
        path("metrics", metric.name()),
        declarationOf(metric),
        Object.class);
  }

  public void deleteMetric(String name) {
    requests.delete(requests.plannedAfter(sequence), path("metrics", name), Object.class);
  }
}
