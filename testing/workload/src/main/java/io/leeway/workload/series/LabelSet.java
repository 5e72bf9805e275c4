package io.leeway.workload.series;

import java.util.Map;

/**
 * The labels of a series.
 *
 * @param index its place in {@link Exporters#labelSets}
 */
public record LabelSet(int index, Map<String, String> labels) {
  /** The label's value, or the empty string. */
  public String get(String name) {
    return labels.getOrDefault(name, "");
  }
}
