package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.Expression;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Metric;
import io.leeway.workload.Network;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Tolerance;
import io.leeway.workload.Values;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.EstimateRow;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.NoticeRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hand-made run of 20 s with one query, "q". Sources 0, 1 and 2 hold 10, 20 and 30 plus the whole
 * seconds since the start, and each handover takes 10 ms. Times are in seconds from the start.
 */
final class HandMadeRun {
  private static final Selector ONE = Selector.of("id", List.of("s1"));
  private static final long START_US = 1_000_000_000;
  private static final int STEPS = 20;

  final List<CatalogRow> catalog = new ArrayList<>(List.of(new CatalogRow("q", 1)));

  private final Expression expression;
  private final List<Operation> operations = new ArrayList<>();
  private final List<OperationRow> outcomes = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<FaultRow> faultRows = new ArrayList<>();
  private final List<AnswerRow> answers = new ArrayList<>();
  private final List<EstimateRow> estimates = new ArrayList<>();
  private final List<NoticeRow> notices = new ArrayList<>();
  private long slackUs;
  private int client;
  private int nearSources = -1;
  private Tolerance tolerance = Tolerance.NONE;
  private float @Nullable [][] limits;

  /** The query starts at revision 1, within 1. */
  HandMadeRun(Aggregate aggregate) {
    expression = new Expression(aggregate, 0.5, "m", Selector.EVERYONE);
    put(-10, new Bound(1, 0), 1L);
  }

  /** It is acknowledged 0.1 s later, unless the revision is null. */
  HandMadeRun put(double sentS, Bound bound, @Nullable Long revision) {
    return request(
        new Operation.Put((int) sentS, "q", expression, bound, tolerance), sentS, revision);
  }

  HandMadeRun delete(double sentS, long revision) {
    return request(new Operation.Delete((int) sentS, "q"), sentS, revision);
  }

  HandMadeRun bounded(double stampS, double lo, double hi) {
    return answer(Status.BOUNDED, 1, stampS, stampS + 0.1, lo, hi);
  }

  HandMadeRun widened(double stampS, double lo, double hi) {
    return answer(Status.WIDENED, 1, stampS, stampS + 0.1, lo, hi);
  }

  HandMadeRun answer(
      Status status, long revision, double stampS, double gotS, double lo, double hi) {
    answers.add(new AnswerRow(client, "q", revision, us(gotS), status, us(stampS), lo, hi, null));
    return this;
  }

  /** Adds to the last answer its interval over all but these members. */
  HandMadeRun reporting(double lo, double hi, String... missing) {
    AnswerRow last = answers.remove(answers.size() - 1);
    answers.add(
        new AnswerRow(
            client,
            "q",
            last.revision(),
            last.receivedUs(),
            last.status(),
            last.timestampUs(),
            last.lo(),
            last.hi(),
            new AnswerRow.Reported(lo, hi, List.of(missing))));
    return this;
  }

  /** Gives the query a tolerance from the start. */
  HandMadeRun tolerating(int members) {
    tolerance = Tolerance.of(members);
    operations.set(
        0,
        new Operation.Put(operations.get(0).step(), "q", expression, new Bound(1, 0), tolerance));
    return this;
  }

  HandMadeRun limitedTo(float limit) {
    limits = new float[][] {{limit}, {limit}, {limit}};
    return this;
  }

  HandMadeRun notice(double fromS, double untilS, @Nullable Double lo, @Nullable Double hi) {
    notices.add(new NoticeRow(0, "q", us(untilS), us(fromS), us(untilS), lo, hi));
    return this;
  }

  HandMadeRun estimate(double gotS, double value) {
    estimates.add(new EstimateRow(0, "q", us(gotS), value));
    return this;
  }

  HandMadeRun cut(double fromS, double untilS) {
    return silence(Fault.ofSources((int) fromS, 1, Fault.Kind.CUT_SOURCES, ONE), fromS, untilS);
  }

  HandMadeRun cutRegion(double fromS, double untilS) {
    return silence(Fault.ofSources((int) fromS, 1, Fault.Kind.CUT_REGION, ONE), fromS, untilS);
  }

  /**
   * Cuts off the region "near", which holds the first few sources and client 0. The other sources
   * and client 1 are in "far".
   */
  HandMadeRun cutNear(int sources, double fromS, double untilS) {
    nearSources = sources;
    Selector near = Selector.of(Server.REGION, List.of("near"));
    return silence(Fault.ofSources((int) fromS, 1, Fault.Kind.CUT_REGION, near), fromS, untilS);
  }

  /** Gives the answers that follow to this client. */
  HandMadeRun to(int number) {
    client = number;
    return this;
  }

  HandMadeRun cutInBackground(double fromS, double untilS) {
    return silence(
        new Fault((int) fromS, 1, Fault.Kind.CUT_SOURCES, ONE, 0, 0, false, true), fromS, untilS);
  }

  private HandMadeRun silence(Fault fault, double fromS, double untilS) {
    faultRows.add(new FaultRow(faults.size(), us(fromS), us(untilS), null));
    faults.add(fault);
    return this;
  }

  HandMadeRun slack(double seconds) {
    slackUs = us(seconds) - START_US;
    return this;
  }

  Verdict judge(Path folder) throws IOException {
    Outline outline =
        new Outline("story", 1_000, STEPS, 0, List.of(new Metric("m", 0, 100, 1)), null);
    Fleet fleet = new Fleet(IntStream.range(0, 3).mapToObj(this::server).toList());
    RecordFolder record = RecordFolder.create(Files.createDirectories(folder.resolve("record")));
    Values values = Values.create(folder, outline, fleet.size());
    Applied applied = record.createApplied(STEPS, fleet.size());
    for (int step = 0; step < STEPS; step++) {
      for (int source = 0; source < fleet.size(); source++) {
        values.set(step, source, 0, 10 * (source + 1) + step);
        applied.set(step, source, step * 1_000_000L, step * 1_000_000L + 10_000);
      }
    }
    record.writeRun(new Run(START_US, us(STEPS), slackUs));
    record.answers().write(answers);
    record.notices().write(notices);
    record.estimates().write(estimates);
    record.operations().write(outcomes);
    record.catalog().write(catalog);
    record.faults().write(faultRows);
    record
        .traffic()
        .write(
            List.of(
                new TrafficRow(us(0), 0, 0, 0, 0, 0, 0),
                new TrafficRow(us(10), 3, 1, 2, 100, 4, 0),
                new TrafficRow(us(10.5), 6, 1, 2, 100, 8, 0),
                new TrafficRow(us(20), 6, 3, 4, 200, 12, 0)));
    WorkloadFolder.write(
        folder, new Workload(outline, fleet, values, List.of(), List.of(), Optional.empty()));
    if (limits != null) {
      Values.writeLimits(folder, limits);
    }
    Values withLimits = WorkloadFolder.read(folder).values();
    return Judge.judge(
        new Workload(outline, fleet, withLimits, operations, faults, network()), record);
  }

  private Server server(int index) {
    String region = index < nearSources ? "near" : "far";
    return new Server("s" + index, 0, nearSources < 0 ? Map.of() : Map.of(Server.REGION, region));
  }

  private Optional<Network> network() {
    List<String> regions = List.of("near", "far");
    Network.Link link = new Network.Link(regions, 100, 0, 0);
    return Optional.of(new Network(List.of(link), regions, regions, regions))
        .filter(network -> nearSources >= 0);
  }

  private HandMadeRun request(Operation operation, double sentS, @Nullable Long revision) {
    Long ackedUs = revision == null ? null : us(sentS + 0.1);
    outcomes.add(new OperationRow(operations.size(), us(sentS), ackedUs, revision));
    operations.add(operation);
    return this;
  }

  private static long us(double seconds) {
    return START_US + Math.round(seconds * 1e6);
  }
}
