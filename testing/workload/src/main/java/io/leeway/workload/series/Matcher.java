package io.leeway.workload.series;

/** A test of one label of a series, with one of PromQL's operators: =, !=, =~ or !~. */
public record Matcher(String label, String operator, String value) {
  public boolean passes(LabelSet series) {
    String own = series.get(label);
    boolean matches = operator.endsWith("~") ? own.matches(value) : own.equals(value);
    return matches != operator.startsWith("!");
  }

  String text() {
    return label + operator + '"' + value + '"';
  }
}
