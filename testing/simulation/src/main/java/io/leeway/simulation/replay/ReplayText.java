package io.leeway.simulation.replay;

import io.leeway.workload.judge.Figures;
import io.leeway.workload.judge.SeriesFigures;
import io.leeway.workload.judge.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A replay's result, for people. */
public final class ReplayText {
  private final List<String> lines = new ArrayList<>();

  private ReplayText() {}

  public static String of(Replay.Result result) {
    ReplayText text = new ReplayText();
    Verdict verdict = result.verdict();
    text.add("%s, in percent of streaming", verdict.workload());
    text.addTraffic(result);
    text.addAnswers(verdict.figures());
    text.addSeries(verdict.series());
    Askers.Figures asked = result.questions();
    if (asked != null) {
      text.add(
          "%-24s %d of %d usable, after p50 %.3f, p99 %.3f, max %.3f s",
          "questions", asked.usable(), asked.asked(), asked.p50(), asked.p99(), asked.max());
    }
    verdict.figures().faults().forEach(text::addFault);
    text.add("%-24s %8s", "offences", verdict.offences().isEmpty() ? "none" : verdict.offences());
    verdict.examples().forEach(example -> text.add("  %s", example));
    return String.join(System.lineSeparator(), text.lines);
  }

  private void addTraffic(Replay.Result result) {
    Figures.Traffic traffic = result.verdict().figures().traffic();
    addFigure("source_messages", traffic.sourceMessagesPercent());
    addFigure("coordinator_messages", traffic.coordinatorMessagesPercent());
    addFigure("coordinator_reports", traffic.coordinatorReportsPercent());
    result.reportsPercent().forEach((kind, percent) -> addFigure("  " + kind, percent));
    addFigure("all_messages", traffic.allMessagesPercent());
    result.messagesPercent().forEach((kind, percent) -> addFigure("  " + kind, percent));
    add("%-24s %8.0f", "coordinator_bytes_per_s", traffic.coordinatorBytesPerS());
    add("%-24s %8.0f", "source_bytes_per_s", traffic.sourceBytesPerS());
  }

  private void addAnswers(Figures figures) {
    add(
        "answers: %,d bounded, %,d widened, %,d unavailable; %,d notices",
        figures.answersBounded(),
        figures.answersWidened(),
        figures.answersUnavailable(),
        figures.notices());
    addFigure("bounded_share", figures.boundedShare());
    addFigure("bounded_share_calm", figures.boundedShareCalm());
    Figures.WhileMissing missing = figures.whileMissing();
    addFigure("usable_share", missing.usableShare());
    addFigure("  away_from_faults", missing.usableShareCalm());
    addFigure("  worst_10s", missing.usableShareWorst10s());
    addFigure("  where_reported", missing.usableShareWhereReported());
    missing.usableShareByKind().forEach((kind, share) -> addFigure("  " + kind, share));
    Figures.Tracked tracked = figures.tracked();
    if (tracked != null) {
      addFigure("off_share_all", tracked.offShare());
      tracked
          .offShareByAggregate()
          .forEach((aggregate, off) -> addFigure("off_share_" + aggregate.text(), off));
    }
    addDelays("age_s", figures.age());
    addDelays("put_to_bounded_s", figures.putToBounded());
    add("%-24s %8d", "operations_unacked", figures.operationsUnacked());
  }

  private void addSeries(@Nullable SeriesFigures series) {
    if (series != null) {
      addFigure("bounded_share_series", series.boundedShare());
      addFigure("  no member silenced", series.boundedShareUnaffected());
      series.boundedShareByKind().forEach((kind, share) -> addFigure("  " + kind, share));
      add("%-24s %s", "  not bounded", series.reasons());
      add(
          "%-24s %d of %d",
          "  new, never bounded", series.newQueriesNeverBounded(), series.newQueries());
    }
  }

  private void addFault(Figures.OfFault fault) {
    add(
        "%-17s at %5.1f s: flagged_s %s, recovered_s %s, bounded %s (others %s),"
            + " worst second %.1f from sources and %.2f into coordinators",
        fault.fault().text(),
        fault.startS(),
        number(fault.flaggedS()),
        number(fault.recoveredS()),
        number(fault.boundedShareDependent()),
        number(fault.boundedShareIndependent()),
        fault.peak().sourceMessagesPercent(),
        fault.peak().coordinatorMessagesPercent());
  }

  private void addDelays(String name, Figures.@Nullable Seconds delays) {
    if (delays != null) {
      add("%-24s p50 %.3f, p99 %.3f, max %.3f", name, delays.p50(), delays.p99(), delays.max());
    }
  }

  private void addFigure(String name, @Nullable Double figure) {
    add("%-24s %8s", name, number(figure));
  }

  private void add(String format, Object... arguments) {
    lines.add(String.format(Locale.ROOT, format, arguments));
  }

  private static String number(@Nullable Double figure) {
    return figure == null ? "-" : String.format(Locale.ROOT, "%.4f", figure);
  }
}
