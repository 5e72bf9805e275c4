package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.role.ClockComparison.Offset;
import io.leeway.bench.role.FleetRole.Receipt;
import io.leeway.workload.Fault;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Json;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.judge.TrafficCurve;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Puts the parts that the roles wrote together into one record. */
public record Merger(Workload workload, Parts parts, RecordFolder record) {

  public void merge() throws IOException {
    List<RecordFolder> found = parts.find(Parts.Role.CLIENTS);
    if (found.isEmpty()) {
      throw new IOException(parts.folder() + " holds no part from the clients");
    }
    Run run = found.get(0).readRun();
    Timeline timeline = new Timeline(run.startUs(), workload.outline());
    for (RecordFolder part : found) {
      if (!part.readRun().equals(run)) {
        throw new IOException(part.path() + " has another start time than " + found.get(0).path());
      }
    }
    concatenate(found, RecordFolder::answers);
    concatenate(found, RecordFolder::notices);
    concatenate(found, RecordFolder::estimates);
    concatenate(found, RecordFolder::operations);
    concatenate(found, RecordFolder::catalog);
    Offset offsets = mergeFleet(timeline);
    if (!workload.fleet().changes().isEmpty()) {
      concatenate(found, RecordFolder::retirements);
      concatenate(parts.find(Parts.Role.FLEET), RecordFolder::agents);
    }
    mergeFaults(timeline);
    mergeTraffic(timeline);
    record.writeRun(new Run(run.startUs(), run.endUs(), offsets.widthUs()));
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
  private Offset mergeFleet(Timeline timeline) throws IOException {
    int steps = workload.outline().steps();
    int sources = workload.fleet().size();
    Applied all = record.createApplied(steps, sources);
    BitSet covered = new BitSet();
    Offset offsets = Offset.NONE;
    for (RecordFolder part : parts.find(Parts.Role.FLEET)) {
      Receipt receipt = Json.read(part.path().resolve(Receipt.FILE), Receipt.class);
      if (receipt.startUs() != timeline.startUs()) {
        throw new IOException(part.path() + " has another start time than the clients' part");
      }
      int[] played = receipt.shard().sources(workload.fleet());
      Applied some = part.openApplied(steps, played.length);
      for (int step = 0; step < steps; step++) {
        for (int i = 0; i < played.length; i++) {
          all.set(step, played[i], some.beforeUs(step, i), some.afterUs(step, i));
        }
      }
      Arrays.stream(played).forEach(covered::set);
      offsets = offsets.hull(receipt.clockOffset());
    }
    if (covered.cardinality() < sources) {
      throw new IOException(
          "no part under %s played source %d".formatted(parts.folder(), covered.nextClearBit(0)));
    }
    return offsets;
  }

  /** Faults of sources keep exactly to the schedule. Whoever carried out another says when. */
  private void mergeFaults(Timeline timeline) throws IOException {
    List<FaultRow> rows = new ArrayList<>();
    for (RecordFolder part : parts.find(Parts.Role.FAULTS)) {
      rows.addAll(part.faults().read());
    }
    for (int line = 0; line < workload.faults().size(); line++) {
      Fault fault = workload.faults().get(line);
      if (fault.kind().strikesSources()) {
        long startUs = timeline.stepAtUs(fault.step());
        rows.add(new FaultRow(line, startUs, timeline.stepAtUs(fault.endStep()), null));
      }
    }
    rows.sort(Comparator.comparingInt(FaultRow::line));
    record.faults().write(rows);
  }

  private void mergeTraffic(Timeline timeline) throws IOException {
    List<TrafficCurve> curves = new ArrayList<>();
    for (Parts.Role role : List.of(Parts.Role.FLEET, Parts.Role.METER)) {
      for (RecordFolder part : parts.find(role)) {
        curves.add(new TrafficCurve(part.traffic().read()));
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
