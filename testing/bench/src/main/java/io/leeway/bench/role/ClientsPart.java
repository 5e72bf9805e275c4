package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Json;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Reads the part that one process of clients wrote. A write has a row before it is sent, and
 * another once it is acknowledged. If the process did not finish, each write that has no row may
 * still have been sent on schedule, but none is taken to be acknowledged.
 */
final class ClientsPart {
  /** This file is written first. */
  static final String HEADING = "clients.json";

  /** The writes of the first step may be sent from {@code launchedUs} on. */
  record Heading(long startUs, long launchedUs, ClientsRole.Share share) {}

  private final Workload workload;
  private final Heading heading;
  private final RecordFolder folder;
  final Timeline timeline;

  ClientsPart(Workload workload, RecordFolder folder) throws IOException {
    this.workload = workload;
    this.heading = Json.read(folder.path().resolve(HEADING), Heading.class);
    this.folder = folder;
    this.timeline = new Timeline(heading.startUs(), workload.outline());
  }

  /** The run's file is written last, so a part that has it is complete. */
  boolean isComplete() {
    return folder.hasRun();
  }

  Collection<OperationRow> operations() throws IOException {
    Map<Integer, OperationRow> rows = new LinkedHashMap<>();
    folder.operations().read().forEach(row -> rows.put(row.line(), row));
    if (isComplete()) {
      return rows.values();
    }
    Map<String, Integer> clientByQuery = workload.clientByQuery();
    for (int line = 0; line < workload.operations().size(); line++) {
      Operation operation = workload.operations().get(line);
      if (heading.share().holds(Objects.requireNonNull(clientByQuery.get(operation.id())))) {
        long dueUs =
            operation.step() == 0 ? heading.launchedUs() : timeline.stepAtUs(operation.step());
        rows.putIfAbsent(line, new OperationRow(line, dueUs, null, null));
      }
    }
    return rows.values();
  }

  Collection<RetirementRow> retirements() throws IOException {
    Map<String, RetirementRow> rows = new LinkedHashMap<>();
    folder.retirements().read().forEach(row -> rows.put(row.id(), row));
    if (!isComplete()) {
      Retirements.inOrder(workload.fleet(), timeline, heading.share())
          .forEach(
              due -> rows.putIfAbsent(due.id(), new RetirementRow(due.id(), due.atUs(), null)));
    }
    return rows.values();
  }
}
