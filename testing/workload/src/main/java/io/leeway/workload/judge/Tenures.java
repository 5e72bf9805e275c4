package io.leeway.workload.judge;

import io.leeway.workload.Change;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.RetirementRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out who was a member when, from the notes of the fleet and of the operator alone. */
final class Tenures {
  /** A relay may tell of a run that it first heard after the instant, but before the answer. */
  private static final long EARLY_US = 3_000_000;

  /** The end of a run takes effect at a beat, which is at most this long after its confirmation. */
  private static final long LINGER_US = 5_000_000;

  private final Fleet fleet;
  private final long slackUs;
  private final long startUs;
  private final List<RecordedFault> faults;
  private final Map<String, List<AgentRow>> rowsById;
  private final Map<String, RetirementRow> retirements = new HashMap<>();

  private Tenures(Fleet fleet, RecordFolder record, List<RecordedFault> faults) throws IOException {
    this.fleet = fleet;
    this.slackUs = record.readRun().clockSlackUs();
    this.startUs = record.readRun().startUs();
    this.faults = faults;
    this.rowsById =
        record.agents().read().stream()
            .sorted(Comparator.comparingInt(AgentRow::run))
            .collect(Collectors.groupingBy(AgentRow::id));
    record.retirements().read().forEach(row -> retirements.put(row.id(), row));
  }

  /** Returns those of the servers that have changes, in the order of servers and then of runs. */
  static List<Tenure> of(Fleet fleet, RecordFolder record, List<RecordedFault> faults)
      throws IOException {
    Tenures tenures = new Tenures(fleet, record, faults);
    List<Tenure> all = new ArrayList<>();
    for (int source = 0; source < fleet.size(); source++) {
      if (!fleet.changesOf(source).isEmpty()) {
        List<AgentRow> rows = tenures.rowsOf(source);
        for (int run = 0; run < rows.size(); run++) {
          all.add(tenures.tenure(source, run, rows));
        }
      }
    }
    return all;
  }

  private List<AgentRow> rowsOf(int source) throws IOException {
    String id = fleet.server(source).id();
    List<AgentRow> rows = rowsById.getOrDefault(id, List.of());
    if (rows.size() != fleet.runsOf(source).size()
        || !fleet.changesOf(source).stream()
            .allMatch(change -> wasMade(change, rows.get(rows.size() - 1)))) {
      throw new IOException("the record does not account for the changes of " + id);
    }
    return rows;
  }

  private boolean wasMade(Change change, AgentRow last) {
    return switch (change.kind()) {
      case JOIN, RELABEL -> true;
      case LEAVE -> last.goodbyeUs() != null;
      case CRASH -> last.stoppedUs() != null;
      case RETIRE -> retirements.containsKey(change.id());
    };
  }

  private Tenure tenure(int source, int run, List<AgentRow> rows) {
    AgentRow row = rows.get(run);
    Span ending = ending(row, run + 1 < rows.size() ? rows.get(run + 1) : null);
    long askedUs = ending.fromUs() - slackUs;
    long graceUs = Leases.IN_FLIGHT_US + slackUs;
    long readyUs = orNever(row.readyUs());
    long heardUs = orNever(row.heardUs());
    long stoppedUs = orNever(row.stoppedUs());
    if (mayHaveLostItsRelay(source, new Span(heardUs, readyUs))) {
      heardUs = Span.NEVER;
    }
    return new Tenure(
        source,
        run,
        fleet.runsOf(source).get(run),
        new Span(row.startedUs() - slackUs, stoppedUs + graceUs),
        new Span(readyUs + slackUs, askedUs),
        new Span(heardUs + graceUs, askedUs),
        new Span(row.startedUs() - EARLY_US - slackUs, ending.untilUs() + LINGER_US + slackUs),
        bornUs(source, rows.get(0)) - slackUs,
        readyUs,
        new Span(Math.max(readyUs, stoppedUs), askedUs));
  }

  /** A server of the first fleet is handed every step's reading, even if its agent starts late. */
  private long bornUs(int source, AgentRow first) {
    return fleet.isOriginal(source)
        ? Math.min(first.startedUs(), startUs + fleet.server(source).phaseUs())
        : first.startedUs();
  }

  /** Returns the time from when a run's end was asked for until it was confirmed. */
  private Span ending(AgentRow row, @Nullable AgentRow successor) {
    if (successor != null) {
      return new Span(successor.startedUs(), orNever(successor.readyUs()));
    }
    RetirementRow retirement = retirements.get(row.id());
    return retirement == null
        ? new Span(orNever(row.goodbyeUs()), orNever(row.retiredUs()))
        : new Span(retirement.sentUs(), orNever(retirement.ackedUs()));
  }

  private boolean mayHaveLostItsRelay(int source, Span span) {
    return faults.stream()
        .filter(
            fault -> fault.kind() != Fault.Kind.SURGE && fault.kind() != Fault.Kind.KILL_CATALOG)
        .anyMatch(
            fault ->
                fault.sources().get(source) && fault.withAftermath().within(span).lengthUs() > 0);
  }

  private static long orNever(@Nullable Long instantUs) {
    return instantUs == null ? Span.NEVER : instantUs;
  }
}
