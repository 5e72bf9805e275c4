package io.leeway.cli.client;

import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one command has learned of the cluster besides its queries, and keeps for all its rounds.
 */
final class ClusterFacts {
  private record Put(String id, Manifest.Entry entry) {}

  private final LeewayClient client;
  private final Consumer<String> remark;
  private final Map<Put, String> refusals = new HashMap<>();

  private @Nullable Set<String> exported;
  private @Nullable List<String> declared;
  private @Nullable Set<String> paging;

  ClusterFacts(LeewayClient client, Consumer<String> remark) {
    this.client = client;
    this.remark = remark;
  }

  /** Returns whether a sample of the servers gives series of a name. They are asked only once. */
  boolean isExported(String metric) {
    if (exported == null) {
      try {
        exported = Set.copyOf(client.listMetricNames());
      } catch (LeewayException e) {
        remark.accept(
            "warning: cannot tell whether servers have series of the recorded names: "
                + e.getMessage());
        exported = Set.of();
      }
    }
    return exported.contains(metric);
  }

  boolean isDeclared(String metric) {
    if (declared == null) {
      declared = client.listMetrics().stream().map(Metric::name).toList();
    }
    return declared.contains(metric);
  }

  boolean hasOpenPages(String id) {
    if (paging == null) {
      paging = client.countOpenPages().keySet();
    }
    return paging.contains(id);
  }

  void noteRefusal(String id, Manifest.Entry entry, String reason) {
    refusals.put(new Put(id, entry), reason);
  }

  /** Returns why the cluster refused a query, or null if it has not. */
  @Nullable String refusalOf(String id, Manifest.@Nullable Entry entry) {
    return entry == null ? null : refusals.get(new Put(id, entry));
  }
}
