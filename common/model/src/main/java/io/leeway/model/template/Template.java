package io.leeway.model.template;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A template in Go's language, with the variables and the functions that Prometheus gives to rules.
 * It has pipelines, variables, {@code if}, {@code with} and {@code range}, but no {@code define}.
 */
public final class Template {
  /**
   * What a template may read.
   *
   * @param value NaN if it is not known
   * @param servers the servers at fault
   */
  public record Data(
      Map<String, String> labels,
      double value,
      String servers,
      Map<String, String> externalLabels,
      String externalUrl) {}

  private final Consumer<Scope> body;
  private final boolean asksQueries;

  Template(Consumer<Scope> body, boolean asksQueries) {
    this.body = body;
    this.asksQueries = asksQueries;
  }

  /** Throws {@link IllegalArgumentException}, which says what is wrong with the text. */
  public static Template parse(String text) {
    return new TemplateParser(text).template();
  }

  public static boolean hasActions(String text) {
    return text.contains("{{");
  }

  /** Returns the text filled in, or as it is if it is no template that can be filled in. */
  public static String expand(String text, Data data) {
    try {
      return hasActions(text) ? parse(text).expand(data, text.length()) : text;
    } catch (RuntimeException e) {
      // Whatever is wrong with one template must not keep any page from being sent.
      return text;
    }
  }

  private String expand(Data data, int ownLength) {
    Map<String, Object> root =
        Map.of(
            "Labels",
            new TreeMap<>(data.labels()),
            "Value",
            data.value(),
            "ExternalLabels",
            new TreeMap<>(data.externalLabels()),
            "ExternalURL",
            data.externalUrl());
    Map<String, Object> variables = new HashMap<>(Map.of("$", root, "$servers", data.servers()));
    root.forEach(
        (name, value) ->
            variables.put("$" + Character.toLowerCase(name.charAt(0)) + name.substring(1), value));
    Scope scope = new Scope(root, variables, ownLength);
    body.accept(scope);
    return scope.output();
  }

  /** Returns whether it calls {@code query}, which finds no series here. */
  public boolean asksQueries() {
    return asksQueries;
  }
}
