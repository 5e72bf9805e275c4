package io.leeway.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Picks the sources that have, for every label named, one of the values listed. */
public record Selector(Map<String, List<String>> where) {
  public static final Selector EVERYONE = new Selector(Map.of());

  private static final String MATCHES_NOTHING = "[^\\s\\S]";

  public static Selector of(String label, List<String> values) {
    return new Selector(Map.of(label, values));
  }

  public boolean picks(Server server) {
    return where.entrySet().stream()
        .allMatch(test -> test.getValue().contains(server.label(test.getKey())));
  }

  /** In the query language, after other matchers: {@code {a="x",b=~"p|q"}}, or nothing for none. */
  public String text(List<String> others) {
    List<String> matchers = new ArrayList<>(others);
    new TreeMap<>(where).forEach((label, values) -> matchers.add(label + matcher(values)));
    return matchers.isEmpty() ? "" : "{" + String.join(",", matchers) + "}";
  }

  private static String matcher(List<String> values) {
    if (values.size() == 1) {
      return "=" + quoted(values.get(0));
    }
    String anyOf = values.stream().map(Selector::literally).collect(Collectors.joining("|"));
    return "=~" + quoted(values.isEmpty() ? MATCHES_NOTHING : anyOf);
  }

  private static String literally(String value) {
    return value.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0");
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
