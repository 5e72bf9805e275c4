package io.leeway.daemon.config;

import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/** The syntax of every config file. */
public final class TomlText {
  private TomlText() {}

  /** Throws {@link IllegalArgumentException}, which names the line, if the text is not TOML. */
  public static TomlTable parse(String text) {
    TomlParseResult toml = Toml.parse(text);
    if (toml.hasErrors()) {
      TomlParseError first = toml.errors().get(0);
      throw new IllegalArgumentException(
          "line " + first.position().line() + ": " + first.getMessage());
    }
    return toml;
  }
}
