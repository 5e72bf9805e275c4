package io.leeway.bench;

import io.leeway.workload.judge.Figures;
import io.leeway.workload.judge.SeriesFigures;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Lays an {@link Outcome} out for a person to read. */
public final class OutcomeText {
  private static final String NOTHING = "-";

  private final StringBuilder text = new StringBuilder();

  private OutcomeText() {}

  public static String of(Outcome outcome) {
    OutcomeText table = new OutcomeText();
    Figures figures = outcome.verdict().figures();
    table.answers(figures);
    table.series(outcome.verdict().series());
    table.traffic(figures.traffic());
    table.faults(figures.faults());
    table.usage(outcome.usage());
    table.coldStart(outcome.coldStart());
    table.line("");
    outcome.verdict().examples().forEach(example -> table.line("%s", example));
    table.line(
        "%s",
        outcome.failures().isEmpty()
            ? "PASS: every answer was checked, and no promise was broken"
            : "FAIL: " + String.join("; ", outcome.failures()));
    return table.text.toString().stripTrailing();
  }

  private void answers(Figures figures) {
    line("Answers");
    pair(
        "received",
        "%,d bounded, %,d widened, %,d unavailable; %,d notices"
            .formatted(
                figures.answersBounded(),
                figures.answersWidened(),
                figures.answersUnavailable(),
                figures.notices()));
    pair("bounded share", share(figures.boundedShare()));
    pair("  away from faults", share(figures.boundedShareCalm()));
    Figures.WhileMissing missing = figures.whileMissing();
    pair("  no member silenced", share(missing.boundedShareUnaffected()));
    pair("within the bound", share(missing.inBoundShare()));
    pair("  large sums", share(missing.largeSumsInBoundShare()));
    pair("usable", share(missing.usableShare()));
    pair("  away from faults", share(missing.usableShareCalm()));
    pair("  the same, fleet-wide", share(missing.usableShareCalmFleetWide()));
    pair("  in the worst 10 s", share(missing.usableShareWorst10s()));
    pair("  where any reported", share(missing.usableShareWhereReported()));
    missing.usableShareByKind().forEach((kind, usable) -> pair("  " + kind, share(usable)));
    pair("missing without cause", share(missing.missingWithoutCause()));
    pair("off the present truth", offShares(figures.tracked()));
    pair("age on arrival", delays(figures.age()));
    pair("write to ack", delays(figures.ack()));
    pair("ack to bounded answer", delays(figures.putToBounded()));
    pair("writes unacknowledged", String.valueOf(figures.operationsUnacked()));
    pair("worst lag of the replay", seconds(figures.applyLagMaxS()));
    pair("  once compiled", seconds(figures.applyLagWarmS()));
    pair("clock slack", seconds(figures.clockSlackS()));
  }

  private void series(@Nullable SeriesFigures series) {
    if (series == null) {
      return;
    }
    line("%nQueries of series");
    pair("bounded share", share(series.boundedShare()));
    pair("  no member silenced", share(series.boundedShareUnaffected()));
    series.boundedShareByKind().forEach((kind, bounded) -> pair("  " + kind, share(bounded)));
    pair("answers not bounded", series.reasons().toString());
    pair(
        "put during the run",
        "%d, of which %d were never bounded"
            .formatted(series.newQueries(), series.newQueriesNeverBounded()));
  }

  private void traffic(Figures.Traffic traffic) {
    line("%nTraffic, against streaming every change");
    pair(
        "sources send",
        withPeak(traffic.sourceMessagesPercent(), traffic.peak().sourceMessagesPercent()));
    pair("  in bytes a second", "%,.0f".formatted(traffic.sourceBytesPerS()));
    pair(
        "coordinators receive",
        withPeak(
            traffic.coordinatorMessagesPercent(), traffic.peak().coordinatorMessagesPercent()));
    pair("  counting each report", percent(traffic.coordinatorReportsPercent()));
    pair("  in bytes a second", "%,.0f".formatted(traffic.coordinatorBytesPerS()));
    pair("all messages", percent(traffic.allMessagesPercent()));
  }

  private void faults(List<Figures.OfFault> faults) {
    String columns = "%-20s %7s %8s %9s %10s %9s %10s %12s %13s %12s";
    if (!faults.isEmpty()) {
      line(
          "%n" + columns,
          "Faults",
          "at",
          "sources",
          "flagged",
          "recovered",
          "settled",
          "dependent",
          "independent",
          "source peak",
          "coord. peak");
    }
    for (Figures.OfFault fault : faults) {
      line(
          columns,
          "  " + fault.fault().text(),
          "%.0f s".formatted(fault.startS()),
          fault.sources(),
          seconds(fault.flaggedS()),
          seconds(fault.recoveredS()),
          seconds(fault.settledS()),
          share(fault.boundedShareDependent()),
          share(fault.boundedShareIndependent()),
          percent(fault.peak().sourceMessagesPercent()),
          percent(fault.peak().coordinatorMessagesPercent()));
      if (fault.usableShareInside() != null) {
        line("    inside it, its own queries were %s usable", share(fault.usableShareInside()));
      }
    }
  }

  private void usage(List<Usage> roles) {
    if (roles.isEmpty()) {
      return;
    }
    line(
        "%n%-20s %9s %15s %8s %10s %11s %13s %22s",
        "Roles",
        "processes",
        "cores together",
        "busiest",
        "compiling",
        "collecting",
        "allocated",
        "peak memory of one");
    for (Usage role : roles) {
      line(
          "  %-18s %9d %15.3f %8.3f %10.3f %11.3f %8.1f MB/s %19d MB",
          role.role().text(),
          role.processes(),
          role.cores(),
          role.busiestCores(),
          role.compilingCores(),
          role.collectingCores(),
          role.allocatedMegabytesPerS(),
          role.peakMegabytes());
    }
    line("  %-29s %14.3f", "catalog, coordinators, relays", Usage.centralCores(roles));
  }

  private void coldStart(@Nullable ColdStart start) {
    if (start != null) {
      line("%nCold start, from the launch of the cluster's first process");
      pair("catalog up", seconds(start.catalogUpS()));
      pair("coordinators healthy", seconds(start.coordinatorsHealthyS()));
      pair("fleet enrolled", seconds(start.fleetEnrolledS()));
      pair("queries acknowledged", seconds(start.queriesAcknowledgedS()));
      pair("all bounded", seconds(start.allBoundedS()));
    }
  }

  private void pair(String name, String value) {
    line("  %-26s%s", name, value);
  }

  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }

  private static String withPeak(double mean, double peak) {
    return percent(mean) + " (" + percent(peak) + " in the busiest second)";
  }

  private static String offShares(Figures.@Nullable Tracked tracked) {
    if (tracked == null) {
      return NOTHING;
    }
    StringJoiner each = new StringJoiner(", ");
    tracked
        .offShareByAggregate()
        .forEach((aggregate, off) -> each.add(aggregate.text() + " " + share(off)));
    return "%s (%s), with %,d estimates"
        .formatted(share(tracked.offShare()), each, tracked.estimates());
  }

  private static String delays(Figures.@Nullable Seconds delays) {
    return delays == null
        ? NOTHING
        : "p50 %s, p99 %s, max %s"
            .formatted(seconds(delays.p50()), seconds(delays.p99()), seconds(delays.max()));
  }

  private static String seconds(@Nullable Double seconds) {
    return seconds == null ? NOTHING : "%.3f s".formatted(seconds);
  }

  private static String share(@Nullable Double share) {
    return share == null ? NOTHING : percent(100 * share);
  }

  private static String percent(double percent) {
    return "%.2f%%".formatted(percent);
  }
}
