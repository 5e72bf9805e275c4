package io.leeway.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leeway.workload.files.Json;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.series.SeriesQuestion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files of a workload. */
public final class WorkloadFolder {
  private static final String OUTLINE = "workload.json";
  private static final String SOURCES = "sources.csv";
  private static final String NETWORK = "network.json";

  private WorkloadFolder() {}

  public static Workload read(Path folder) throws IOException {
    Outline outline = readOutline(folder);
    Fleet fleet = new Fleet(SourcesCsv.read(folder.resolve(SOURCES)), changeLines(folder).read());
    return new Workload(
        outline,
        fleet,
        Values.open(folder, outline, fleet.size()),
        readOperations(folder),
        faultLines(folder).read().stream().map(FaultLine::toFault).toList(),
        readNetwork(folder));
  }

  private static Optional<Network> readNetwork(Path folder) throws IOException {
    Path file = folder.resolve(NETWORK);
    return Files.exists(file) ? Optional.of(Json.read(file, Network.class)) : Optional.empty();
  }

  /** Gives the workload in the folder a network. */
  public static void writeNetwork(Path folder, Network network) throws IOException {
    Json.write(folder.resolve(NETWORK), network);
  }

  /** Reads no more than the schedule and the metrics, however large the fleet. */
  public static Outline readOutline(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(OUTLINE))) {
      throw new IOException(folder + " is not a workload folder: it has no " + OUTLINE);
    }
    Outline raw = Json.read(folder.resolve(OUTLINE), Outline.class);
    List<Metric> metrics =
        raw.metrics().stream()
            .map(m -> new Metric(identifier(m.name()), m.min(), m.max(), m.resolution()))
            .toList();
    return new Outline(
        raw.name(),
        raw.stepMs(),
        raw.steps(),
        raw.warmupSteps(),
        metrics,
        raw.seriesSeed(),
        raw.readingMs());
  }

  /** Writes all but the values, which {@link Values#create} has put in the folder already. */
  public static void write(Path folder, Workload workload) throws IOException {
    Json.write(folder.resolve(OUTLINE), workload.outline());
    SourcesCsv.write(folder.resolve(SOURCES), workload.fleet());
    operationLines(folder).write(workload.operations().stream().map(OperationLine::of).toList());
    faultLines(folder).write(workload.faults().stream().map(FaultLine::of).toList());
    changeLines(folder).write(workload.fleet().changes());
    Files.deleteIfExists(folder.resolve(NETWORK));
    if (workload.network().isPresent()) {
      writeNetwork(folder, workload.network().get());
    }
  }

  /** A workload may name labels and metrics freely, but the query language may not. */
  static String identifier(String name) {
    return name.replaceAll("[^A-Za-z0-9_:]", "_").replaceFirst("^[0-9]", "_$0");
  }

  private static List<Operation> readOperations(Path folder) throws IOException {
    Map<String, Question> questions = new HashMap<>();
    List<Operation> operations = new ArrayList<>();
    for (OperationLine line : operationLines(folder).read()) {
      if (line.op().equals(OperationLine.DELETE)) {
        operations.add(new Operation.Delete(line.step(), line.id()));
      } else {
        // A later put replaces the bound and nothing else.
        Question question = questions.computeIfAbsent(line.id(), id -> line.question());
        Bound bound = new Bound(orZero(line.abs()), orZero(line.rel()));
        Tolerance tolerance = new Tolerance(line.tolerate(), orZero(line.tolerateShare()));
        operations.add(new Operation.Put(line.step(), line.id(), question, bound, tolerance));
      }
    }
    return operations;
  }

  private static JsonLines<OperationLine> operationLines(Path folder) {
    return new JsonLines<>(folder.resolve("queries.jsonl"), OperationLine.class);
  }

  private static JsonLines<FaultLine> faultLines(Path folder) {
    return new JsonLines<>(folder.resolve("faults.jsonl"), FaultLine.class);
  }

  private static JsonLines<Change> changeLines(Path folder) {
    return new JsonLines<>(folder.resolve("changes.jsonl"), Change.class);
  }

  private static Selector selector(@Nullable Map<String, List<String>> where) {
    Map<String, List<String>> renamed = new TreeMap<>();
    if (where != null) {
      where.forEach((label, values) -> renamed.put(identifier(label), values));
    }
    return new Selector(renamed);
  }

  private static double orZero(@Nullable Double number) {
    return number == null ? 0 : number;
  }

  private static @Nullable Double unlessZero(double number) {
    return number == 0 ? null : number;
  }

  private record OperationLine(
      int step,
      String op,
      String id,
      @Nullable Aggregate agg,
      @Nullable Double q,
      @Nullable String metric,
      @Nullable Map<String, List<String>> where,
      @Nullable SeriesQuestion series,
      @Nullable Double abs,
      @Nullable Double rel,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int tolerate,
      @Nullable Double tolerateShare) {
    static final String DELETE = "delete";

    static OperationLine of(Operation operation) {
      if (!(operation instanceof Operation.Put put)) {
        return new OperationLine(
            operation.step(),
            DELETE,
            operation.id(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            0,
            null);
      }
      Double abs = unlessZero(put.bound().absolute());
      Double rel = unlessZero(put.bound().relative());
      int count = put.tolerance().count();
      Double share = unlessZero(put.tolerance().share());
      if (put.question() instanceof SeriesQuestion series) {
        return new OperationLine(
            put.step(), "put", put.id(), null, null, null, null, series, abs, rel, count, share);
      }
      Expression expression = put.expression();
      return new OperationLine(
          put.step(),
          "put",
          put.id(),
          expression.aggregate(),
          expression.aggregate() == Aggregate.QUANTILE ? expression.quantile() : null,
          expression.metric(),
          new TreeMap<>(expression.selector().where()),
          null,
          abs,
          rel,
          count,
          share);
    }

    Question question() {
      if (series != null) {
        return series;
      }
      if (agg == null || metric == null) {
        throw new IllegalArgumentException(
            "queries.jsonl: the first put of " + id + " needs \"agg\" and \"metric\"");
      }
      return new Expression(agg, orZero(q), identifier(metric), selector(where));
    }
  }

  private record FaultLine(
      int step,
      int forSteps,
      Fault.Kind fault,
      @Nullable Map<String, List<String>> where,
      @Nullable List<String> ids,
      @Nullable Double ms,
      @Nullable Double percent,
      boolean wipe,
      boolean background) {

    static FaultLine of(Fault fault) {
      return new FaultLine(
          fault.step(),
          fault.forSteps(),
          fault.kind(),
          fault.kind().strikesProcess() ? null : new TreeMap<>(fault.sources().where()),
          null,
          unlessZero(fault.ms()),
          unlessZero(fault.percent()),
          fault.wipe(),
          fault.background());
    }

    Fault toFault() {
      Selector sources = ids == null ? selector(where) : Selector.of(Server.ID, ids);
      return new Fault(
          step, forSteps, fault, sources, orZero(ms), orZero(percent), wipe, background);
    }
  }
}
