package io.leeway.bench.role;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.Timeline;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.workload.Change;
import io.leeway.workload.Fleet;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Retires each server that has crashed at the workload's time for that, as an autoscaler would. */
record Retirements(Fleet fleet, Timeline timeline, LeewayClient client, ClientsRole.Share share) {
  private static final System.Logger LOG = System.getLogger(Retirements.class.getName());

  /** So many requests may be in flight, so that a slow one holds up no other. */
  private static final int LANES = 16;

  record Due(String id, long atUs) {}

  /** Blocks until each of this process's retirements is acknowledged or given up. */
  void sendAll(RecordFolder part) throws IOException, InterruptedException {
    Queue<Due> due = new ConcurrentLinkedQueue<>(inOrder(fleet, timeline, share));
    try (JsonLines.Writer<RetirementRow> rows = part.retirements().writer()) {
      Background.inLanes("retirements", Math.min(LANES, due.size()), lane -> sendFrom(due, rows));
    }
  }

  static List<Due> inOrder(Fleet fleet, Timeline timeline, ClientsRole.Share share) {
    List<Due> due = new ArrayList<>();
    for (int source = 0; source < fleet.size(); source++) {
      for (Change change : fleet.changesOf(source)) {
        if (change.kind() == Change.Kind.RETIRE && share.holds(source)) {
          due.add(
              new Due(
                  change.id(), timeline.stepAtUs(change.step()) + fleet.server(source).phaseUs()));
        }
      }
    }
    due.sort(Comparator.comparingLong(Due::atUs));
    return due;
  }

  private void sendFrom(Queue<Due> queue, JsonLines.Writer<RetirementRow> rows)
      throws IOException, InterruptedException {
    for (Due due = queue.poll(); due != null; due = queue.poll()) {
      Timeline.sleepUntil(due.atUs());
      send(due.id(), rows);
    }
  }

  private void send(String id, JsonLines.Writer<RetirementRow> rows) throws IOException {
    long sentUs = Timeline.nowUs();
    rows.addAtOnce(new RetirementRow(id, sentUs, null));
    try {
      client.retireSource(id);
      rows.addAtOnce(new RetirementRow(id, sentUs, Timeline.nowUs()));
    } catch (LeewayException e) {
      LOG.log(Level.WARNING, "the retirement of {0} failed: {1}", id, e.getMessage());
    }
  }
}
