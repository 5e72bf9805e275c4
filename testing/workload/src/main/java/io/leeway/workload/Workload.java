package io.leeway.workload;

import io.leeway.workload.series.Exporters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Everything in a workload folder. {@link WorkloadFolder} reads and writes it. */
public record Workload(
    Outline outline,
    Fleet fleet,
    Values values,
    List<Operation> operations,
    List<Fault> faults,
    Optional<Network> network) {

  /** How many clients share the queries, each on its own connection. */
  public static final int CLIENTS = 400;

  /** Series are measured against Kestrel's baseline, of five messages from each server. */
  private static final double SERIES_BASELINE_PER_S = 5;

  public Workload {
    network.ifPresent(links -> links.checkConnects(fleet));
  }

  /** As {@link Zone#group}, but on a network no zone spans regions. */
  public List<Zone> zones(int leastSources) {
    return network.isPresent()
        ? Zone.groupByRegion(fleet, leastSources)
        : Zone.group(fleet, leastSources);
  }

  /** How long after the start the source takes the step's values. */
  public long dueUs(int step, int source) {
    return step * outline.stepUs() + fleet.server(source).phaseUs();
  }

  /** The limits that a source may declare, by the names of their metrics. */
  public Map<String, Double> limitsOf(int source) {
    Map<String, Double> limits = new LinkedHashMap<>();
    for (int metric = 0; metric < outline.metrics().size(); metric++) {
      String name = outline.metrics().get(metric).name();
      values.limit(source, metric).ifPresent(limit -> limits.put(name, limit));
    }
    return limits;
  }

  /** What it would cost to send every change. Traffic is reported as a share of this. */
  public double streamingMessagesPerSecond() {
    return outline.seriesSeed() == null
        ? fleet.size() * 1e6 / outline.stepUs()
        : fleet.size() * SERIES_BASELINE_PER_S;
  }

  /** New ones, if the servers have labelled series. */
  public Optional<Exporters> exporters() {
    return Optional.ofNullable(outline.seriesSeed())
        .map(seed -> new Exporters(fleet, outline, seed));
  }

  /** The client that watches each query. They are dealt out in the order of their first puts. */
  public Map<String, Integer> clientByQuery() {
    Map<String, Integer> clients = new LinkedHashMap<>();
    operations.forEach(operation -> clients.putIfAbsent(operation.id(), clients.size() % CLIENTS));
    return clients;
  }
}
