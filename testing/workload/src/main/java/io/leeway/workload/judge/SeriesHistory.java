package io.leeway.workload.judge;

import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Family;
import io.leeway.workload.series.MetricName;
import java.util.BitSet;

/** The latest steps of one server's series: each gauge's values, and how far each counter rose. */
final class SeriesHistory {
  /** One metric's series. */
  static final class Table {
    private final Family family;
    private final int rows;

    /** For each series, the index of its labels. */
    final int[] labelSets;

    private final double[] cells;
    private final double[] lastValues;
    private final BitSet shown = new BitSet();

    private Table(Family family, int rows) {
      this.family = family;
      this.rows = rows;
      this.labelSets = family.series().stream().mapToInt(series -> series.index()).toArray();
      this.cells = new double[rows * labelSets.length];
      this.lastValues = new double[labelSets.length];
    }

    /** A gauge's value, or all that a counter has risen by up to the step. */
    double get(int step, int series) {
      return cells[step % rows * labelSets.length + series];
    }

    /** Returns whether the series was on the server's page at the step. */
    boolean shows(int step, int series) {
      return shown.get(step % rows * labelSets.length + series);
    }

    private void add(int step) {
      int row = step % rows * labelSets.length;
      for (int series = 0; series < labelSets.length; series++) {
        double value = family.values()[series];
        shown.set(row + series, !Double.isNaN(value));
        if (family.isOfCounters()) {
          value = (step == 0 ? 0 : get(step - 1, series)) + rise(series, value);
        }
        cells[row + series] = value;
      }
    }

    /** A new counter began at zero, and so did one that has fallen. */
    private double rise(int series, double value) {
      if (Double.isNaN(value)) {
        return 0;
      }
      double last = lastValues[series];
      lastValues[series] = value;
      return value < last ? value : value - last;
    }
  }

  private final Exporter exporter;
  private final Table[] tables = new Table[MetricName.values().length];

  SeriesHistory(Exporter exporter, int stepsKept) {
    this.exporter = exporter;
    for (Family family : exporter.families()) {
      tables[family.metric().ordinal()] = new Table(family, stepsKept);
    }
  }

  Table of(MetricName metric) {
    return tables[metric.ordinal()];
  }

  void advanceTo(int step) {
    while (exporter.step() < step) {
      exporter.advance();
      for (Table table : tables) {
        table.add(exporter.step());
      }
    }
  }
}
