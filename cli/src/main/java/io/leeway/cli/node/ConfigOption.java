package io.leeway.cli.node;

import static java.util.stream.Collectors.joining;

import io.leeway.daemon.config.TomlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tomlj.TomlArray;
import org.tomlj.TomlTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Lets a command take its options from a TOML file, where {@code --clock-error} is spelt {@code
 * clock_error}. The keys are derived from the options, so the two cannot drift apart.
 */
@Command
final class ConfigOption {
  private static final String NAME = "--config";

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  /** Null if the option was not given. */
  @Nullable Path file;

  @Option(
      names = NAME,
      paramLabel = "FILE",
      description =
          "A TOML file that gives any of these options, such as id = \"a\". The command line wins.")
  void read(Path file) {
    this.file = file;
    try {
      Map<ArgSpec, String> values = values(TomlText.parse(Files.readString(file)), file);
      command.defaultValueProvider(values::get);
    } catch (IOException e) {
      throw new ParameterException(command.commandLine(), "cannot read the config: " + e);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), file + ": " + e.getMessage());
    }
  }

  static SortedMap<String, OptionSpec> optionsByKey(CommandSpec command) {
    SortedMap<String, OptionSpec> options = new TreeMap<>();
    for (OptionSpec option : command.options()) {
      if (!option.usageHelp() && !option.longestName().equals(NAME)) {
        options.put(option.longestName().substring("--".length()).replace('-', '_'), option);
      }
    }
    return options;
  }

  private Map<ArgSpec, String> values(TomlTable toml, Path file) {
    SortedMap<String, OptionSpec> options = optionsByKey(command);
    Map<ArgSpec, String> values = new IdentityHashMap<>();
    for (String key : toml.keySet()) {
      OptionSpec option = options.get(key);
      // A misspelt setting would otherwise just not apply.
      if (option == null) {
        throw new IllegalArgumentException(
            "%s: there is no such key: remove it, or use one of %s"
                .formatted(key, String.join(", ", options.keySet())));
      }
      String text = asText(key, toml.get(List.of(key)));
      boolean isPath = option.type() == Path.class;
      values.put(option, isPath ? file.resolveSibling(text).toString() : text);
    }
    return values;
  }

  private static String asText(String key, @Nullable Object value) {
    if (value instanceof TomlArray list) {
      return list.toList().stream().map(item -> asText(key, item)).collect(joining(","));
    } else if (value instanceof String || value instanceof Long || value instanceof Boolean) {
      return value.toString();
    }
    throw new IllegalArgumentException(
        key + ": give text in quotes, a whole number, true, false, or a list");
  }
}
