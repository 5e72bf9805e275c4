package io.leeway.workload.judge;

import io.leeway.workload.Bound;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Tolerance;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.Family;
import io.leeway.workload.series.LabelSet;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.SeriesQuestion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A hand-made record of one answer to one query, about the series of s0 at the site "a" and s1 at
 * the site "b". Steps are a second apart, and each handover takes 10 ms.
 */
record HandMadeSeriesRun(SeriesQuestion question, Bound bound, List<Fault> faults) {

  /** A beat then falls 15.5 s after the start. */
  private static final long START_US = 999_700_000;

  private static final Outline OUTLINE = new Outline("story", 1_000, 20, 0, List.of(), 1L);
  private static final Fleet FLEET =
      new Fleet(
          List.of(
              new Server("s0", 0, Map.of("site", "a")), new Server("s1", 0, Map.of("site", "b"))));

  HandMadeSeriesRun(SeriesQuestion question, Bound bound) {
    this(question, bound, List.of());
  }

  /** From the second 14 to the second 16. */
  HandMadeSeriesRun cuttingOff(String id) {
    Selector source = Selector.of(Server.ID, List.of(id));
    return new HandMadeSeriesRun(
        question, bound, List.of(Fault.ofSources(14, 2, Fault.Kind.CUT_SOURCES, source)));
  }

  /** The series that a server showed at a step. */
  static Map<LabelSet, Double> page(int source, int step, MetricName metric) {
    Exporter exporter = new Exporters(FLEET, OUTLINE, 1, List.of()).create(source);
    IntStream.rangeClosed(0, step).forEach(any -> exporter.advance());
    Family family =
        exporter.families().stream().filter(it -> it.metric() == metric).findAny().orElseThrow();
    Map<LabelSet, Double> page = new HashMap<>();
    for (int i = 0; i < family.values().length; i++) {
      if (!Double.isNaN(family.values()[i])) {
        page.put(family.series().get(i), family.values()[i]);
      }
    }
    return page;
  }

  static double total(int source, int step, MetricName metric, Predicate<LabelSet> which) {
    return page(source, step, metric).entrySet().stream()
        .filter(series -> which.test(series.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  Verdict judge(double stampS, AnswerDetails answer, Path parent) throws IOException {
    RecordFolder record = RecordFolder.create(Files.createTempDirectory(parent, "run"));
    Applied applied = record.createApplied(OUTLINE.steps(), FLEET.size());
    for (int step = 0; step < OUTLINE.steps(); step++) {
      for (int source = 0; source < FLEET.size(); source++) {
        applied.set(step, source, step * 1_000_000L, step * 1_000_000L + 10_000);
      }
    }
    record.writeRun(new Run(us(0), us(OUTLINE.steps()), 0));
    record.answers().write(List.of(rowOf(stampS, answer)));
    record.operations().write(List.of(new OperationRow(0, us(-2), us(-1), 1L)));
    record.catalog().write(List.of(new CatalogRow("q", 1)));
    record
        .faults()
        .write(
            faults.stream()
                .map(fault -> new FaultRow(0, us(fault.step()), us(fault.endStep()), null))
                .toList());
    record
        .traffic()
        .write(
            List.of(
                new TrafficRow(us(0), 0, 0, 0, 0, 0, 0), new TrafficRow(us(20), 0, 0, 0, 0, 0, 0)));
    return Judge.judge(
        new Workload(
            OUTLINE,
            FLEET,
            Values.create(record.path(), OUTLINE, FLEET.size()),
            List.of(new Operation.Put(0, "q", question, bound, Tolerance.NONE)),
            faults,
            Optional.empty()),
        record);
  }

  private static AnswerRow rowOf(double stampS, AnswerDetails answer) {
    return AnswerRow.of(0, "q", 1L, us(stampS + 0.1), us(stampS), answer, true);
  }

  private static long us(double seconds) {
    return START_US + Math.round(seconds * 1e6);
  }
}
