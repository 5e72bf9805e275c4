package io.leeway.daemon.config;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file. Whatever is wrong with a value, the error names its line and key. */
public final class Section {
  private final TomlTable table;
  private final String prefix;

  private Section(TomlTable table, String prefix) {
    this.table = table;
    this.prefix = prefix;
  }

  /** A whole file. Like every other method, it throws {@link IllegalArgumentException}. */
  public static Section of(String toml) {
    return new Section(TomlText.parse(toml), "");
  }

  public Set<String> keys() {
    return table.keySet();
  }

  /** Refuses any other key, since a misspelt setting would otherwise just not apply. */
  public void allowOnly(String... keys) {
    for (String key : table.keySet()) {
      if (!List.of(keys).contains(key)) {
        throw mistake(
            key, "there is no such key: remove it, or use one of " + String.join(", ", keys));
      }
    }
  }

  public <T> Optional<T> optional(String key, Function<String, T> parse) {
    return get(key, String.class, "text in quotes").map(text -> parse(key, text, parse));
  }

  <T> T required(String key, Function<String, T> parse) {
    return optional(key, parse).orElseThrow(() -> missing(key));
  }

  boolean flag(String key) {
    return get(key, Boolean.class, "true or false").orElse(false);
  }

  <T> List<T> list(String key, Function<String, T> parse) {
    return items(key, String.class, "a list such as [\"a\", \"b\"]").stream()
        .map(text -> parse(key, text, parse))
        .toList();
  }

  /** A table whose keys are the user's own. */
  public <T> Map<String, T> map(String key, Function<String, T> parse) {
    Map<String, T> entries = new LinkedHashMap<>();
    section(key)
        .ifPresent(
            inner -> inner.keys().forEach(name -> entries.put(name, inner.required(name, parse))));
    return entries;
  }

  /** The same, for a table of numbers. */
  Map<String, Double> numbers(String key) {
    Map<String, Double> entries = new LinkedHashMap<>();
    section(key)
        .ifPresent(
            inner ->
                inner
                    .keys()
                    .forEach(
                        name ->
                            entries.put(
                                name,
                                inner
                                    .get(name, Number.class, "a number")
                                    .orElseThrow()
                                    .doubleValue())));
    return entries;
  }

  public Optional<Section> section(String key) {
    return get(key, TomlTable.class, "a table, headed [" + prefix + key + "]")
        .map(inner -> new Section(inner, prefix + key + "."));
  }

  List<Section> sections(String key) {
    return items(key, TomlTable.class, "tables, each headed [[" + prefix + key + "]]").stream()
        .map(inner -> new Section(inner, prefix + key + "."))
        .toList();
  }

  IllegalArgumentException missing(String key) {
    return new IllegalArgumentException(prefix + key + " is missing: add it");
  }

  /** A value of another type is refused with the advice to give what is {@code wanted}. */
  public <T> Optional<T> get(String key, Class<T> type, String wanted) {
    Object value = table.get(List.of(key));
    if (value != null && !type.isInstance(value)) {
      throw mistake(key, "give " + wanted);
    }
    return Optional.ofNullable(type.cast(value));
  }

  private <T> List<T> items(String key, Class<T> type, String wanted) {
    List<T> items = new ArrayList<>();
    for (Object item : get(key, TomlArray.class, wanted).map(TomlArray::toList).orElse(List.of())) {
      if (!type.isInstance(item)) {
        throw mistake(key, "give " + wanted);
      }
      items.add(type.cast(item));
    }
    return items;
  }

  private <T> T parse(String key, String text, Function<String, T> parse) {
    try {
      return parse.apply(text);
    } catch (IllegalArgumentException e) {
      throw mistake(key, String.valueOf(e.getMessage()));
    }
  }

  public IllegalArgumentException mistake(String key, String advice) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    String line = position == null ? "" : "line " + position.line() + ": ";
    return new IllegalArgumentException(line + prefix + key + ": " + advice);
  }
}
