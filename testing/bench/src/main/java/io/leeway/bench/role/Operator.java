package io.leeway.bench.role;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.Timeline;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Sends some clients' operations, each at its time. Those on one query go one after another. */
final class Operator {
  private static final System.Logger LOG = System.getLogger(Operator.class.getName());

  /** A lane has one operation in flight, on a connection whose handshake takes that thread. */
  private static final int LANES_PER_SOCKET_THREAD = 64;

  /** An operation that is still waiting for its turn so long after the end is given up unsent. */
  private static final long LAST_CALL_US = 5_000_000;

  private final List<Operation> operations;
  private final Map<String, Integer> clientByQuery;
  private final Timeline timeline;
  private final Map<Integer, LeewayClient> clients;

  /** Each client keeps to one lane, and has it to itself on a large machine. */
  private final int lanes;

  Operator(
      Workload workload, Timeline timeline, Map<Integer, LeewayClient> clients, int socketThreads) {
    this.operations = workload.operations();
    this.clientByQuery = workload.clientByQuery();
    this.timeline = timeline;
    this.clients = clients;
    this.lanes = Math.min(Workload.CLIENTS, LANES_PER_SOCKET_THREAD * socketThreads);
  }

  /** Blocks until every operation is acknowledged or given up. Those of step 0 go at once. */
  void sendAll(RecordFolder part) throws IOException, InterruptedException {
    try (JsonLines.Writer<OperationRow> rows = part.operations().writer()) {
      Background.inLanes("operations", lanes, lane -> sendLane(lane, rows));
    }
  }

  private void sendLane(int lane, JsonLines.Writer<OperationRow> rows)
      throws IOException, InterruptedException {
    for (int line = 0; line < operations.size(); line++) {
      Operation operation = operations.get(line);
      if (clientOf(operation) % lanes == lane && clients.containsKey(clientOf(operation))) {
        if (operation.step() > 0) {
          Timeline.sleepUntil(timeline.stepAtUs(operation.step()));
        }
        send(line, operation, rows);
      }
    }
  }

  private int clientOf(Operation operation) {
    return Objects.requireNonNull(clientByQuery.get(operation.id()));
  }

  private void send(int line, Operation operation, JsonLines.Writer<OperationRow> rows)
      throws IOException, InterruptedException {
    LeewayClient client = Objects.requireNonNull(clients.get(clientOf(operation)));
    long sentUs = Timeline.nowUs();
    rows.addAtOnce(new OperationRow(line, sentUs, null, null));
    if (sentUs > timeline.endUs() + LAST_CALL_US) {
      LOG.log(Level.WARNING, "operation on {0} failed: the run is over", operation.id());
      return;
    }
    try {
      long revision =
          operation instanceof Operation.Put put
              ? putWhenAdmitted(client, put)
              : client.deleteQuery(operation.id());
      rows.addAtOnce(new OperationRow(line, sentUs, Timeline.nowUs(), revision));
    } catch (LeewayException e) {
      LOG.log(Level.WARNING, "operation on {0} failed: {1}", operation.id(), e.getMessage());
    }
  }

  /** Sends a put again for as long as the cluster says when to, and returns its revision. */
  private long putWhenAdmitted(LeewayClient client, Operation.Put put) throws InterruptedException {
    while (true) {
      try {
        return client.putQuery(put.id(), put.text()).revision();
      } catch (LeewayException e) {
        long retryAtUs =
            Timeline.nowUs() + MICROSECONDS.convert(e.retryAfter().orElseThrow(() -> e));
        if (retryAtUs >= timeline.endUs()) {
          throw e;
        }
        Timeline.sleepUntil(retryAtUs);
      }
    }
  }
}
