package io.leeway.workload.judge;

import io.leeway.workload.Fault;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** A record joined with its workload, and sorted by query. */
final class History {
  final Workload workload;
  final Run run;
  final Map<String, QueryHistory> queries = new LinkedHashMap<>();
  final List<Request<Operation>> requests = new ArrayList<>();
  final List<RecordedFault> incidents = new ArrayList<>();
  final Membership membership;

  /** The cuts of regions, as the clients inside them saw them. */
  final List<RecordedFault> insides = new ArrayList<>();

  private final Map<String, Integer> clientByQuery;

  History(Workload workload, RecordFolder record, Offences offences) throws IOException {
    this.workload = workload;
    this.clientByQuery = workload.clientByQuery();
    this.run = record.readRun();
    byLine(record.faults().read(), FaultRow::line, workload.faults(), "fault")
        .forEach(this::addFault);
    this.membership =
        new Membership(workload.fleet(), Tenures.of(workload.fleet(), record, incidents));
    addOperations(
        byLine(record.operations().read(), OperationRow::line, workload.operations(), "operation"));
    for (AnswerRow row : record.answers().read()) {
      QueryHistory query = queries.get(row.query());
      if (query == null) {
        offences.add(Offence.NONSENSE, new ReceivedAnswer(row), "no such query was put");
      } else {
        addAnswer(query, new ReceivedAnswer(row));
      }
    }
    incidents.forEach(this::findDependents);
    insides.forEach(this::findDependents);
  }

  /** From the end of the warm-up to the end of the last step. */
  Span measured() {
    Outline outline = workload.outline();
    return new Span(
        run.startUs() + outline.warmupUs(),
        Math.min(run.endUs(), run.startUs() + outline.durationUs()));
  }

  private void addOperations(List<OperationRow> rows) {

    for (OperationRow row : rows) {
      Operation operation = workload.operations().get(row.line());
      requests.add(new Request<>(operation, row));
      QueryHistory query = queries.get(operation.id());
      if (operation instanceof Operation.Put put) {
        if (query == null) {
          query =
              new QueryHistory(
                  put.id(), put.question(), membership.select(put.question().selector()));
          queries.put(put.id(), query);
        }
        query.puts.add(new Request<>(put, row));
      } else if (query != null && operation instanceof Operation.Delete delete) {
        query.delete = new Request<>(delete, row);
      }
    }
  }

  private void addFault(FaultRow row) {
    Fault fault = workload.faults().get(row.line());
    BitSet affected = new BitSet();
    if (row.sources() == null) {
      affected.or(workload.fleet().select(fault.sources()));
    } else {
      row.sources().forEach(affected::set);
    }
    Span span = new Span(row.startUs(), row.endUs());
    List<String> cutOff = fault.kind() == Fault.Kind.CUT_REGION ? fault.regions() : List.of();
    Set<QueryHistory> dependent = new HashSet<>();
    IntPredicate outside = client -> cutOff.stream().noneMatch(region -> isIn(client, region));
    incidents.add(new RecordedFault(row.line(), fault.kind(), span, affected, outside, dependent));
    for (String region : cutOff) {
      BitSet beyond = new BitSet();
      beyond.set(0, workload.fleet().size());
      Arrays.stream(workload.fleet().inRegion(region)).forEach(beyond::clear);
      IntPredicate inside = client -> isIn(client, region);
      insides.add(new RecordedFault(row.line(), fault.kind(), span, beyond, inside, dependent));
    }
  }

  private boolean isIn(int client, String region) {
    return workload.network().filter(it -> it.regionOfClient(client).equals(region)).isPresent();
  }

  /** Returns whether one of these clients watched a query, or was to if nobody had an answer. */
  boolean isWatchedBy(QueryHistory query, IntPredicate clients) {
    return query.clients().isEmpty()
        ? clients.test(clientByQuery.getOrDefault(query.id, 0))
        : query.clients().stream().anyMatch(clients::test);
  }

  /** A query depends on the servers that are its members for the whole of the fault. */
  private void findDependents(RecordedFault fault) {
    for (QueryHistory query : queries.values()) {
      if (isWatchedBy(query, fault.clients())
          && query
              .members
              .sources(
                  tenure ->
                      fault.sources().get(tenure.source()) && tenure.listed().covers(fault.span()))
              .anyMatch(fault.sources()::get)) {
        fault.dependent().add(query);
        if (fault.kind().silences()) {
          query.silences.add(fault);
        }
      }
    }
  }

  private void addAnswer(QueryHistory query, ReceivedAnswer answer) {
    query.add(answer);
    if (answer.timestampUs() >= HeldAnswers.settledUs(query)) {
      membership.noteMissing(answer.timestampUs(), answer.attendance().named());
      if (answer.row().details() != null) {
        for (AnswerDetails group : answer.row().details().groups()) {
          membership.noteMissing(answer.timestampUs(), Attendance.of(group).named());
        }
      }
    }
  }

  private static <T> List<T> byLine(
      List<T> rows, ToIntFunction<T> line, List<?> planned, String what) throws IOException {
    rows.sort(Comparator.comparingInt(line));
    if (!Arrays.equals(
        rows.stream().mapToInt(line).toArray(), IntStream.range(0, planned.size()).toArray())) {
      throw new IOException(
          "the record must account once for each of the workload's %d %ss"
              .formatted(planned.size(), what));
    }
    return rows;
  }
}
