package io.leeway.cli.client;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;

/**
 * One rule, as its file has it. A time that is not given is empty.
 *
 * @param labels its own and its group's
 * @param unknownKeys those of its keys that Prometheus does not have for its kind
 */
record Rule(
    Path file,
    int line,
    String name,
    boolean isAlert,
    String expression,
    String forTime,
    String keepTime,
    SortedMap<String, String> labels,
    SortedMap<String, String> annotations,
    List<String> unknownKeys) {

  /** Something that the user should know of a rule. */
  record Remark(String file, int line, String rule, String reason) {
    @Override
    public String toString() {
      return "%s:%d: %s: %s".formatted(file, line, rule, reason);
    }
  }

  Remark remark(String reason) {
    return new Remark(file.toString(), line, name, reason);
  }
}
