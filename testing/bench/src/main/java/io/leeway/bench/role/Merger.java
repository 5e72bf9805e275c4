package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.role.ClockComparison.Offset;
import io.leeway.workload.Fault;
import io.leeway.workload.Workload;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.judge.TrafficCurve;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Puts the parts that the roles wrote together into one record. */
public record Merger(Workload workload, Parts parts, RecordFolder record) {

  /** Fails unless every part is complete. */
  public void merge() throws IOException {
    List<Path> incomplete = mergeDespiteLosses();
    if (!incomplete.isEmpty()) {
      throw new IOException("these parts did not finish: " + incomplete);
    }
  }

  /**
   * Returns the parts that did not finish, which {@link ShardPart} and {@link ClientsPart} have
   * completed. The record has the final list of queries only if all the clients finished.
   */
  public List<Path> mergeDespiteLosses() throws IOException {
    List<RecordFolder> clients = parts.find(Parts.Role.CLIENTS);
    if (clients.isEmpty()) {
      throw new IOException(parts.folder() + " holds no part from the clients");
    }
    Timeline timeline = new ClientsPart(workload, clients.get(0)).timeline;
    List<Path> incomplete = mergeClients(clients, timeline);
    Offset offsets = mergeFleet(timeline, incomplete);
    mergeFaults(timeline);
    mergeTraffic(timeline);
    record.writeRun(new Run(timeline.startUs(), timeline.endUs(), offsets.widthUs()));
    return incomplete;
  }

  /** Returns the parts that did not finish. */
  private List<Path> mergeClients(List<RecordFolder> found, Timeline timeline) throws IOException {
    List<Path> incomplete = new ArrayList<>();
    List<OperationRow> operations = new ArrayList<>();
    List<RetirementRow> retirements = new ArrayList<>();
    for (RecordFolder folder : found) {
      ClientsPart part = new ClientsPart(workload, folder);
      if (part.timeline.startUs() != timeline.startUs()) {
        throw new IOException(
            folder.path() + " has another start time than " + found.get(0).path());
      }
      operations.addAll(part.operations());
      retirements.addAll(part.retirements());
      if (!part.isComplete()) {
        incomplete.add(folder.path());
      }
    }
    record.operations().write(operations);
    if (!workload.fleet().changes().isEmpty()) {
      record.retirements().write(retirements);
    }
    concatenate(found, RecordFolder::answers);
    concatenate(found, RecordFolder::notices);
    concatenate(found, RecordFolder::estimates);
    if (incomplete.isEmpty()) {
      concatenate(found, RecordFolder::catalog);
    }
    return incomplete;
  }

  private void concatenate(List<RecordFolder> from, Function<RecordFolder, JsonLines<?>> file)
      throws IOException {
    try (OutputStream out = Files.newOutputStream(file.apply(record).path())) {
      for (RecordFolder part : from) {
        Files.copy(file.apply(part).path(), out);
      }
    }
  }

  /** Returns the range in which all recorders' clocks lay. */
  private Offset mergeFleet(Timeline timeline, List<Path> incomplete) throws IOException {
    int steps = workload.outline().steps();
    int sources = workload.fleet().size();
    Applied all = record.createApplied(steps, sources);
    BitSet covered = new BitSet();
    Offset offsets = Offset.NONE;
    List<AgentRow> runs = new ArrayList<>();
    for (RecordFolder part : parts.find(Parts.Role.FLEET)) {
      ShardPart shard = new ShardPart(workload, timeline, part);
      shard.copyHandoversTo(all);
      runs.addAll(shard.runs());
      Arrays.stream(shard.sources).forEach(covered::set);
      offsets = offsets.hull(shard.clockOffset.orElse(Offset.NONE));
      if (shard.clockOffset.isEmpty()) {
        incomplete.add(part.path());
      }
    }
    record.agents().write(runs);
    if (covered.cardinality() < sources) {
      throw new IOException(
          "no part under %s played source %d".formatted(parts.folder(), covered.nextClearBit(0)));
    }
    return offsets;
  }

  /**
   * Faults of sources keep exactly to the schedule. Whoever carried out another says when, and one
   * that several machines carried out lasted while they all did.
   */
  private void mergeFaults(Timeline timeline) throws IOException {
    SortedMap<Integer, FaultRow> rows = new TreeMap<>();
    for (RecordFolder part : parts.find(Parts.Role.FAULTS)) {
      part.faults().read().forEach(row -> rows.merge(row.line(), row, FaultRow::within));
    }
    for (int line = 0; line < workload.faults().size(); line++) {
      Fault fault = workload.faults().get(line);
      if (fault.kind().strikesSources()) {
        long startUs = timeline.stepAtUs(fault.step());
        rows.put(line, new FaultRow(line, startUs, timeline.stepAtUs(fault.endStep()), null));
      }
    }
    record.faults().write(rows.values());
  }

  private void mergeTraffic(Timeline timeline) throws IOException {
    List<TrafficCurve> curves = new ArrayList<>();
    for (Parts.Role role : List.of(Parts.Role.FLEET, Parts.Role.METER)) {
      for (RecordFolder part : parts.find(role)) {
        List<TrafficRow> samples = part.traffic().read();
        // A machine that was lost at the very start has sent none.
        if (!samples.isEmpty()) {
          curves.add(new TrafficCurve(samples));
        }
      }
    }
    List<TrafficRow> rows = new ArrayList<>();
    for (long atUs = timeline.startUs();
        atUs <= timeline.endUs();
        atUs += TrafficSampler.PERIOD_US) {
      rows.add(
          new TrafficRow(
              atUs,
              total(curves, TrafficRow::sourceMessages, atUs),
              total(curves, TrafficRow::coordinatorMessages, atUs),
              total(curves, TrafficRow::coordinatorReports, atUs),
              total(curves, TrafficRow::coordinatorBytes, atUs),
              total(curves, TrafficRow::allMessages, atUs),
              total(curves, TrafficRow::sourceBytes, atUs)));
    }
    record.traffic().write(rows);
  }

  private static long total(
      List<TrafficCurve> curves, ToLongFunction<TrafficRow> counter, long atUs) {
    return curves.stream().mapToLong(curve -> (long) curve.totalAt(counter, atUs)).sum();
  }
}
