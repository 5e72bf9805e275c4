package io.leeway.workload;

import io.leeway.workload.series.Exporters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything in a workload folder. {@link WorkloadFolder} reads and writes it.
 *
 * @param rowsAreSeries whether the values reach the agents as series that nobody has declared, and
 *     not as gauges. A run chooses that, so the folder does not hold it.
 */
public record Workload(
    Outline outline,
    Fleet fleet,
    Values values,
    List<Operation> operations,
    List<Fault> faults,
    Optional<Network> network,
    boolean rowsAreSeries) {

  /** How many clients share the queries, each on its own connection. */
  public static final int CLIENTS = 400;

  /** The labels of each series that takes the place of a gauge. */
  public static final Map<String, String> ROW_LABELS = Map.of("job", "workload");

  /** Series are measured against Kestrel's baseline, of five messages from each server. */
  private static final double SERIES_BASELINE_PER_S = 5;

  public Workload {
    network.ifPresent(links -> links.checkConnects(fleet));
    if (fleet.changes().stream().anyMatch(change -> change.step() >= outline.steps())) {
      throw new IllegalArgumentException("changes.jsonl has a change after the last step");
    }
  }

  public Workload(
      Outline outline,
      Fleet fleet,
      Values values,
      List<Operation> operations,
      List<Fault> faults,
      Optional<Network> network) {
    this(outline, fleet, values, operations, faults, network, false);
  }

  /** Returns the same values and queries, with a labelled series in place of each gauge. */
  public Workload asSeries() {
    if (outline.seriesSeed() != null) {
      throw new IllegalArgumentException("this workload has no gauges to hand over as series");
    }
    return new Workload(outline, fleet, values, operations, faults, network, true);
  }

  /** Returns the metrics that are declared to the cluster and to the agents. */
  public List<Metric> gauges() {
    return rowsAreSeries ? List.of() : outline.metrics();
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

  /** The limits that a source may declare, by the names of their gauges. */
  public Map<String, Double> limitsOf(int source) {
    Map<String, Double> limits = new LinkedHashMap<>();
    for (int metric = 0; metric < gauges().size(); metric++) {
      String name = gauges().get(metric).name();
      values.limit(source, metric).ifPresent(limit -> limits.put(name, limit));
    }
    return limits;
  }

  /** What it would cost to send every change. Traffic is reported as a share of this. */
  public double streamingMessagesPerSecond() {
    return outline.seriesSeed() == null
        ? fleet.originalSize() * 1e6 / outline.stepUs()
        : fleet.originalSize() * SERIES_BASELINE_PER_S;
  }

  /** New ones, if the servers have labelled series. */
  public Optional<Exporters> exporters() {
    return Optional.ofNullable(outline.seriesSeed())
        .map(seed -> new Exporters(fleet, outline, seed, faults));
  }

  /** The client that watches each query. They are dealt out in the order of their first puts. */
  public Map<String, Integer> clientByQuery() {
    Map<String, Integer> clients = new LinkedHashMap<>();
    operations.forEach(operation -> clients.putIfAbsent(operation.id(), clients.size() % CLIENTS));
    return clients;
  }
}
