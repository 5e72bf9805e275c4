package io.leeway.simulation.replay;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Writes;
import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import io.leeway.workload.record.OperationRow;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Sends the workload's operations. Those on one query go one at a time, and so keep their order.
 */
final class Operations {
  private final Timeline timeline;
  private final Writes writes;
  private final List<Operation> operations;
  private final Map<String, Deque<Integer>> linesByQuery = new HashMap<>();
  private final SortedMap<Integer, OperationRow> rows = new TreeMap<>();

  Operations(Timeline timeline, Writes writes, Workload workload) {
    this.timeline = timeline;
    this.writes = writes;
    this.operations = workload.operations();
  }

  void schedule(long startUs, long stepUs) {
    for (int i = 0; i < operations.size(); i++) {
      int line = i;
      timeline.at(startUs + operations.get(line).step() * stepUs, () -> enqueue(line));
    }
  }

  Collection<OperationRow> rows() {
    return rows.values();
  }

  private void enqueue(int line) {
    Deque<Integer> queue =
        linesByQuery.computeIfAbsent(operations.get(line).id(), id -> new ArrayDeque<>());
    rows.put(line, new OperationRow(line, timeline.nowUs(), null, null));
    queue.add(line);
    if (queue.size() == 1) {
      sendFirst(queue);
    }
  }

  private void sendFirst(Deque<Integer> queue) {
    int line = queue.element();
    long sentUs = timeline.nowUs();
    writes.submit(
        commandFor(operations.get(line)),
        outcome -> {
          if (outcome.kind() == Outcome.Kind.DONE) {
            rows.put(line, new OperationRow(line, sentUs, timeline.nowUs(), outcome.revision()));
          }
          queue.remove();
          if (!queue.isEmpty()) {
            sendFirst(queue);
          }
        });
  }

  private static Command commandFor(Operation operation) {
    return operation instanceof Operation.Put put
        ? new Command.PutQuery(put.id(), Query.parse(put.text()))
        : new Command.DeleteQuery(operation.id());
  }
}
