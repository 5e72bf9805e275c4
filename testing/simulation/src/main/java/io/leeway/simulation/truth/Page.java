package io.leeway.simulation.truth;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * All of one server's labelled series at one time.
 *
 * @param readable whether its agent's input could read them
 */
public record Page(String server, Map<String, String> labels, List<Line> lines, boolean readable) {
  /**
   * One series, which has one label of its own.
   *
   * @param value for a counter, its rise in a second, which never changes
   */
  public record Line(String metric, String label, String labelValue, double value) {
    public boolean isCounter() {
      return metric.endsWith("_total") || metric.endsWith("_bucket");
    }
  }

  /** As that of a server that does not exist. */
  boolean isEmptyAndUnreadable() {
    return lines.isEmpty() && !readable;
  }

  public Stream<Line> of(String metric) {
    return lines.stream().filter(line -> line.metric().equals(metric));
  }

  Page with(String label, String value) {
    Map<String, String> changed = new HashMap<>(labels);
    changed.put(label, value);
    return new Page(server, changed, lines, readable);
  }

  String label(String name) {
    return labels.getOrDefault(name, "");
  }
}
