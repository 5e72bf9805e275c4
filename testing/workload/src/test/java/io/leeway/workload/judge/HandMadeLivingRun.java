package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.Change;
import io.leeway.workload.Expression;
import io.leeway.workload.Fleet;
import io.leeway.workload.Metric;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Question;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Tolerance;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.Headcount;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import io.leeway.workload.series.Customers;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import io.leeway.workload.series.SeriesQuestion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A hand-made minute of a living fleet, with one query. Times are in seconds from the start.
 *
 * <pre>
 * steady    in pool a throughout, at the newcomer's site
 * newcomer  joins pool a at 3, is heard at 3.1, and is ready at 6
 * leaver    in pool a, says goodbye at 10, and is retired and stops at 13
 * crasher   in pool a, crashes at 20, and is retired at 30
 * mover     goes from pool a to pool b at 40, is heard at 40.1, and is ready at 44
 * other     in pool b throughout
 * </pre>
 */
final class HandMadeLivingRun {
  /** What the query is about. */
  enum Input {
    GAUGES,
    SERIES
  }

  private static final long START_US = 1_800_000_000;
  private static final int STEPS = 60;
  private static final int WINDOW_S = 2;
  private static final Bound BOUND = new Bound(0, 0.01);
  private static final List<String> IDS =
      List.of("steady", "newcomer", "leaver", "crasher", "mover", "other");
  private static final Fleet FLEET =
      new Fleet(
          IDS.stream().map(HandMadeLivingRun::server).toList(),
          List.of(
              new Change(3, Change.Kind.JOIN, "newcomer"),
              new Change(10, Change.Kind.LEAVE, "leaver"),
              new Change(20, Change.Kind.CRASH, "crasher"),
              new Change(30, Change.Kind.RETIRE, "crasher"),
              new Change(40, Change.Kind.RELABEL, "mover", Map.of("pool", "b"))));

  final List<AgentRow> agents =
      new ArrayList<>(
          List.of(
              new AgentRow("newcomer", 0, us(3), us(3.1), us(6), null, null, null),
              new AgentRow("leaver", 0, us(-9), us(-8), us(-7), us(10), us(13), us(13)),
              new AgentRow("crasher", 0, us(-9), us(-8), us(-7), null, null, us(20)),
              new AgentRow("mover", 0, us(-9), us(-8), us(-7), null, null, us(40)),
              new AgentRow("mover", 1, us(40), us(40.1), us(44), null, null, null)));

  private final boolean isOfSeries;
  private final Outline outline;
  private final List<Operation> puts = new ArrayList<>();
  private final List<OperationRow> outcomes = new ArrayList<>();
  private final List<AnswerRow> answers = new ArrayList<>();

  /** The query tolerates one missing member. */
  HandMadeLivingRun(Question question) {
    this.isOfSeries = question instanceof SeriesQuestion;
    this.outline =
        isOfSeries
            ? new Outline("story", 1_000, STEPS, 0, List.of(), 1L)
            : new Outline("story", 1_000, STEPS, 0, List.of(new Metric("m", 0, 100, 1)), null);
    puts.add(new Operation.Put(0, "q", question, BOUND, Tolerance.of(1)));
    outcomes.add(new OperationRow(0, us(-8), us(-7), 1L));
  }

  /** Returns the leaver's row if its agent starts late, and is soon ready. */
  static AgentRow leaverStartedAt(double startS) {
    return new AgentRow(
        "leaver", 0, us(startS), us(startS + 0.1), us(startS + 0.5), us(10), us(13), us(13));
  }

  /** Returns a run whose query adds up a number from each server of a pool. */
  static HandMadeLivingRun ofPool(String pool, Input input) {
    Selector selector = Selector.of("pool", List.of(pool));
    return new HandMadeLivingRun(
        input == Input.GAUGES
            ? new Expression(Aggregate.SUM, 0, "m", selector)
            : bits(selector, List.of()));
  }

  static SeriesQuestion bits(Selector selector, List<String> by) {
    return new SeriesQuestion.BitsDifference(
        selector,
        by,
        new Rate(MetricName.TRANSMITTED, List.of(), WINDOW_S),
        new Rate(MetricName.ORIGIN_BYTES, List.of(), WINDOW_S));
  }

  /** Adds an answer that counts and misses these servers, whose ids are separated by spaces. */
  HandMadeLivingRun answer(double stampS, String counted, String missing) {
    return answer(
        stampS,
        part(
            Map.of(),
            valueOf(stampS, counted),
            ids(counted).size(),
            ids(missing).size(),
            ids(missing)));
  }

  HandMadeLivingRun answer(double stampS, AnswerDetails details) {
    answers.add(AnswerRow.of(0, "q", 1L, us(stampS + 0.1), us(stampS), details, isOfSeries));
    return this;
  }

  /** Adds a query of the same kind, which the cluster refuses. */
  HandMadeLivingRun withRefusedQuery() {
    puts.add(
        new Operation.Put(
            0, "refused", ((Operation.Put) puts.get(0)).question(), BOUND, Tolerance.NONE));
    outcomes.add(new OperationRow(1, us(-8), null, null));
    return this;
  }

  /** Returns an answer or a group, which is bounded unless it misses somebody. */
  static AnswerDetails part(
      Map<String, String> labels, double value, int counted, int missing, List<String> named) {
    Double end = missing == 0 ? value : null;
    Headcount headcount =
        new Headcount(
            counted + missing,
            missing,
            named,
            missing == 0 || counted == 0 ? null : new Ends(value, value),
            counted > 0);
    AnswerRow.Status unbounded =
        counted == 0 ? AnswerRow.Status.UNAVAILABLE : AnswerRow.Status.WIDENED;
    return new AnswerDetails(
        labels,
        missing == 0 ? AnswerRow.Status.BOUNDED : unbounded,
        end,
        end,
        headcount,
        null,
        null,
        null,
        null,
        List.of(),
        List.of());
  }

  /** Returns the true sum over these servers. As gauges, each has a power of two of its own. */
  double valueOf(double stampS, String ids) {
    int step = (int) stampS;
    return ids(ids).stream()
        .mapToInt(IDS::indexOf)
        .mapToDouble(
            source ->
                isOfSeries
                    ? (bitsBy(step, source) - bitsBy(step - WINDOW_S, source)) / WINDOW_S
                    : 1 << source)
        .sum();
  }

  /** Returns the greatest share of its memory that any of these servers truly uses. */
  double mostMemoryUsed(double stampS, String ids) {
    return ids(ids).stream()
        .map(id -> exporterAt((int) stampS, IDS.indexOf(id)))
        .mapToDouble(
            it -> 1 - total(it, MetricName.MEMORY_AVAILABLE) / total(it, MetricName.MEMORY_TOTAL))
        .max()
        .orElseThrow();
  }

  /** Returns how many bytes a second these servers would send for a customer, if all were alive. */
  double rateOf(String customer, double stampS, String ids) {
    int step = (int) stampS;
    return ids(ids).stream()
            .mapToInt(IDS::indexOf)
            .mapToDouble(at -> sentBy(step, at, customer) - sentBy(step - WINDOW_S, at, customer))
            .sum()
        / WINDOW_S;
  }

  Verdict judge(Path parent) throws IOException {
    RecordFolder record = RecordFolder.create(Files.createTempDirectory(parent, "run"));
    Values values = Values.create(record.path(), outline, FLEET.size());
    Applied applied = record.createApplied(STEPS, FLEET.size());
    for (int step = 0; step < STEPS; step++) {
      for (int source = 0; source < FLEET.size(); source++) {
        applied.set(step, source, step * 1_000_000L, step * 1_000_000L + 10_000);
        if (!isOfSeries) {
          values.set(step, source, 0, 1 << source);
        }
      }
    }
    record.writeRun(new Run(us(0), us(STEPS), 0));
    record.answers().write(answers);
    record.operations().write(outcomes);
    record.catalog().write(List.of(new CatalogRow("q", 1)));
    record.agents().write(agents);
    record.retirements().write(List.of(new RetirementRow("crasher", us(30), us(30.1))));
    record
        .traffic()
        .write(
            List.of(
                new TrafficRow(us(0), 0, 0, 0, 0, 0, 0),
                new TrafficRow(us(STEPS), 0, 0, 0, 0, 0, 0)));
    return Judge.judge(
        new Workload(outline, FLEET, values, puts, List.of(), Optional.empty()), record);
  }

  private Exporter exporterAt(int step, int source) {
    Exporter exporter = new Exporters(FLEET, outline, 1, List.of()).create(source);
    IntStream.rangeClosed(0, step).forEach(any -> exporter.advance());
    return exporter;
  }

  private double bitsBy(int step, int source) {
    Exporter exporter = exporterAt(step, source);
    return 8 * (total(exporter, MetricName.TRANSMITTED) - total(exporter, MetricName.ORIGIN_BYTES));
  }

  private double sentBy(int step, int source, String customer) {
    return exporterAt(step, source).families().stream()
        .filter(family -> family.metric() == MetricName.BYTES_SENT)
        .flatMapToDouble(
            family ->
                IntStream.range(0, family.series().size())
                    .filter(at -> customer.equals(family.series().get(at).get(Customers.LABEL)))
                    .mapToDouble(at -> family.values()[at]))
        .sum();
  }

  private static double total(Exporter exporter, MetricName metric) {
    return exporter.families().stream()
        .filter(family -> family.metric() == metric)
        .flatMapToDouble(family -> Arrays.stream(family.values()))
        .sum();
  }

  private static Server server(String id) {
    return new Server(
        id,
        0,
        Map.of(
            "pool",
            id.equals("other") ? "b" : "a",
            Server.SITE,
            id.equals("newcomer") ? "steady" : id));
  }

  private static List<String> ids(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }

  private static long us(double seconds) {
    return START_US + Math.round(seconds * 1e6);
  }
}
