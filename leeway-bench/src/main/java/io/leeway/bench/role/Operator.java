package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.workload.Operation;
import io.leeway.workload.record.OperationRow;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sends a workload's operations, each at its time. Those on one query go one after another. */
final class Operator {
  private static final System.Logger LOG = System.getLogger(Operator.class.getName());

  /** How many operations may be in flight. Each query keeps to one lane. */
  private static final int LANES = 64;

  private final List<Operation> operations;
  private final Timeline timeline;
  private final Function<String, LeewayClient> clientOfQuery;

  Operator(
      List<Operation> operations, Timeline timeline, Function<String, LeewayClient> clientOfQuery) {
    this.operations = operations;
    this.timeline = timeline;
    this.clientOfQuery = clientOfQuery;
  }

  /** Blocks until every operation is acknowledged or given up. Those of step 0 go at once. */
  List<OperationRow> sendAll() throws IOException, InterruptedException {
    List<Background<List<OperationRow>>> lanes =
        IntStream.range(0, LANES)
            .mapToObj(lane -> Background.start("operations-" + lane, () -> sendLane(lane)))
            .toList();
    List<OperationRow> rows = new ArrayList<>();
    for (Background<List<OperationRow>> lane : lanes) {
      rows.addAll(lane.await());
    }
    return rows;
  }

  private List<OperationRow> sendLane(int lane) throws InterruptedException {
    List<OperationRow> rows = new ArrayList<>();
    for (int line = 0; line < operations.size(); line++) {
      Operation operation = operations.get(line);
      if (Math.floorMod(operation.id().hashCode(), LANES) == lane) {
        if (operation.step() > 0) {
          Timeline.sleepUntil(timeline.stepAtUs(operation.step()));
        }
        rows.add(send(line, operation));
      }
    }
    return rows;
  }

  private OperationRow send(int line, Operation operation) {
    LeewayClient client = clientOfQuery.apply(operation.id());
    long sentUs = Timeline.nowUs();
    try {
      long revision =
          operation instanceof Operation.Put put
              ? client.putQuery(put.id(), put.text()).revision()
              : client.deleteQuery(operation.id());
      return new OperationRow(line, sentUs, Timeline.nowUs(), revision);
    } catch (LeewayException e) {
      LOG.log(Level.WARNING, "operation on {0} failed: {1}", operation.id(), e.getMessage());
      return new OperationRow(line, sentUs, null, null);
    }
  }
}
