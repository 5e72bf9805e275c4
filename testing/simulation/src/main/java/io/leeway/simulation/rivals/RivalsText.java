package io.leeway.simulation.rivals;

import io.leeway.simulation.rivals.Rivals.Cost;
import io.leeway.simulation.rivals.Rivals.Tried;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The rivals' costs, for people. */
public final class RivalsText {
  private static final String LEGEND =
      """
      outside: how often the latest answer is further from the present truth than its bound.
        An aligned sample is exact for its own instant; a staggered one has no such instant.
      classic: filters that report each escape at once, with heartbeats and adaptive widths.
      hindsight: the best fixed widths for one filter a value, judged at beats. Pooling can beat it.
      totals only: as if max, min and quantile queries cost nothing.""";

  private RivalsText() {}

  public static String of(Rivals.Result result) {
    List<String> lines = new ArrayList<>();
    lines.add("Classic filters: sent + growth messages, by shrink (* the best)");
    lines.addAll(sweep(result));
    lines.add("");
    lines.add(result.workload() + ", in percent of streaming");
    String columns = "%-33s %12s %20s %7s %8s";
    lines.add(format(columns, "", "sources send", "coordinators receive", "growth", "outside"));
    for (Cost cost : result.rivals()) {
      lines.add(
          format(
              columns,
              cost.rival(),
              format("%.2f", cost.sentPercent()),
              format("%.2f", cost.receivedPercent()),
              format("%.2f", cost.growthPercent()),
              cost.outsidePercent() == null ? "-" : format("%.2f%%", cost.outsidePercent())));
    }
    lines.add("");
    lines.addAll(LEGEND.lines().toList());
    return String.join(System.lineSeparator(), lines);
  }

  /** A line for each growth and period. */
  private static List<String> sweep(Rivals.Result result) {
    Map<String, String> cellsByRow = new LinkedHashMap<>();
    for (Tried tried : result.sweep()) {
      Tuning tuning = tried.tuning();
      String period = tuning.growth() == Tuning.Growth.NONE ? "" : tuning.periodS() + " s";
      String row = format("%-6s %4s", tuning.growth(), period);
      String cell =
          format(
              "  %.2f: %5.1f + %.2f%s",
              tuning.shrink(),
              tried.sentPercent(),
              tried.growthPercent(),
              tuning.equals(result.tuning()) ? "*" : " ");
      cellsByRow.merge(row.toLowerCase(Locale.ROOT), cell, String::concat);
    }
    return cellsByRow.entrySet().stream()
        .map(row -> (row.getKey() + row.getValue()).stripTrailing())
        .toList();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
