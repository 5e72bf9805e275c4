package io.leeway.workload;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Everything in a workload folder. {@link WorkloadFolder} reads and writes it. */
public record Workload(
    Outline outline, Fleet fleet, Values values, List<Operation> operations, List<Fault> faults) {

  /** How many clients share the queries, each on its own connection. */
  public static final int CLIENTS = 400;

  /** How long after the start the source takes the step's values. */
  public long dueUs(int step, int source) {
    return step * outline.stepUs() + fleet.server(source).phaseUs();
  }

  /** What it would cost to send every change. Traffic is reported as a share of this. */
  public double streamingMessagesPerSecond() {
    return fleet.size() * 1e6 / outline.stepUs();
  }

  /** The client that watches each query. They are dealt out in the order of their first puts. */
  public Map<String, Integer> clientByQuery() {
    Map<String, Integer> clients = new LinkedHashMap<>();
    operations.forEach(operation -> clients.putIfAbsent(operation.id(), clients.size() % CLIENTS));
    return clients;
  }
}
