package io.leeway.workload.record;

import io.leeway.workload.files.Json;
import io.leeway.workload.files.JsonLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files of a record, for reading or for writing. */
public record RecordFolder(Path path) {
  private static final String RUN = "run.json";
  private static final String APPLIED = "applied.u32";

  public static RecordFolder create(Path path) throws IOException {
    return new RecordFolder(Files.createDirectories(path));
  }

  public boolean hasRun() {
    return Files.exists(path.resolve(RUN));
  }

  public Run readRun() throws IOException {
    return Json.read(path.resolve(RUN), Run.class);
  }

  public void writeRun(Run run) throws IOException {
    Json.write(path.resolve(RUN), run);
  }

  public Applied createApplied(int steps, int sources) throws IOException {
    return Applied.create(path.resolve(APPLIED), steps, sources);
  }

  /** Returns how many steps the file of handovers has room for. A lost machine's copy is short. */
  public int appliedSteps(int sources) throws IOException {
    return (int) (Files.size(path.resolve(APPLIED)) / (2L * Integer.BYTES * Math.max(1, sources)));
  }

  public Applied openApplied(int steps, int sources) throws IOException {
    return Applied.open(path.resolve(APPLIED), steps, sources);
  }

  /** Each client's answers must be in their order of arrival. */
  public JsonLines<AnswerRow> answers() {
    return new JsonLines<>(path.resolve("answers.jsonl"), AnswerRow.class);
  }

  public JsonLines<NoticeRow> notices() {
    return new JsonLines<>(path.resolve("notices.jsonl"), NoticeRow.class);
  }

  /** A record need not have any. */
  public JsonLines<EstimateRow> estimates() {
    return new JsonLines<>(path.resolve("estimates.jsonl"), EstimateRow.class);
  }

  /** One row for each of the workload's operations. */
  public JsonLines<OperationRow> operations() {
    return new JsonLines<>(path.resolve("operations.jsonl"), OperationRow.class);
  }

  public JsonLines<CatalogRow> catalog() {
    return new JsonLines<>(path.resolve("catalog.jsonl"), CatalogRow.class);
  }

  /** One row for each of the workload's faults. */
  public JsonLines<FaultRow> faults() {
    return new JsonLines<>(path.resolve("faults.jsonl"), FaultRow.class);
  }

  /** One row for each run of an agent whose server has changes. */
  public JsonLines<AgentRow> agents() {
    return new JsonLines<>(path.resolve("agents.jsonl"), AgentRow.class);
  }

  /** One row for each of the workload's retirements. */
  public JsonLines<RetirementRow> retirements() {
    return new JsonLines<>(path.resolve("retirements.jsonl"), RetirementRow.class);
  }

  /** At least one row a second, in order of time. */
  public JsonLines<TrafficRow> traffic() {
    return new JsonLines<>(path.resolve("traffic.jsonl"), TrafficRow.class);
  }
}
