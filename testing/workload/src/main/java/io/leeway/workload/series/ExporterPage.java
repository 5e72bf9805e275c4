package io.leeway.workload.series;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The series that an exporter shows at its present step, in the form that a reader wants.
 *
 * @param <L> the reader's type for a series' labels
 * @param <F> the reader's type for the series of one metric. One is kept for as long as the same
 *     series are present, and its array of values is overwritten at each step
 */
public final class ExporterPage<L, F> {
  private final class Section {
    final Family family;
    final List<L> labels;
    final double[] values;
    final boolean[] present;
    double[] shown = {};

    Section(Family family, Function<LabelSet, L> naming) {
      this.labels = family.series().stream().map(naming).toList();
      this.values = family.values();
      this.family = family;
      this.present = new boolean[family.series().size()];
    }

    void read() {
      int next = 0;
      for (int i = 0; i < values.length; i++) {
        if (present[i] == Double.isNaN(values[i])) {
          listSeries();
          read();
          return;
        } else if (present[i]) {
          shown[next++] = values[i];
        }
      }
    }

    private void listSeries() {
      List<L> series = new ArrayList<>(present.length);
      for (int i = 0; i < present.length; i++) {
        present[i] = !Double.isNaN(values[i]);
        if (present[i]) {
          series.add(labels.get(i));
        }
      }
      shown = series.size() == values.length ? values : new double[series.size()];
      metrics.put(family.metric().text(), form.apply(List.copyOf(series), shown));
    }
  }

  private final Exporter exporter;
  private final BiFunction<List<L>, double[], F> form;
  private final List<Section> sections;
  private final Map<String, F> metrics = new HashMap<>();

  public ExporterPage(
      Exporter exporter, Function<LabelSet, L> naming, BiFunction<List<L>, double[], F> form) {
    this.exporter = exporter;
    this.form = form;
    this.sections =
        exporter.families().stream().map(family -> new Section(family, naming)).toList();
  }

  public void advance() {
    exporter.advance();
    sections.forEach(Section::read);
  }

  public int step() {
    return exporter.step();
  }

  /** By name. */
  public Map<String, F> metrics() {
    return metrics;
  }
}
