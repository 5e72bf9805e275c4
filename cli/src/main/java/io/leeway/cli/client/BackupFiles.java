package io.leeway.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The two files of a backup: the catalog's, and beside it that of the steps. */
final class BackupFiles {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private BackupFiles() {}

  static Path stepsOf(Path catalog) {
    return catalog.resolveSibling(catalog.getFileName() + ".steps");
  }

  /**
   * Renames a backup that another cluster's is about to replace, and returns its new name. A
   * scheduled backup may run against the empty catalog into which that one is yet to be restored.
   */
  static Optional<Path> setAsideIfOfAnother(Path earlier, Path next) throws IOException {
    String cluster = Files.isRegularFile(earlier) ? fieldOf(earlier, "cluster") : "";
    if (cluster.isEmpty() || cluster.equals(fieldOf(next, "cluster"))) {
      return Optional.empty();
    }
    Path aside = freeNameBeside(earlier);
    if (Files.exists(stepsOf(earlier))) {
      Files.move(stepsOf(earlier), stepsOf(aside));
    }
    return Optional.of(Files.move(earlier, aside));
  }

  /** Renames whole steps that some with losses are about to replace, and returns their new name. */
  static Optional<Path> setAsideIfWhole(Path earlier, Path next) throws IOException {
    return Files.isRegularFile(earlier) && lacksSome(next) && !lacksSome(earlier)
        ? Optional.of(Files.move(earlier, freeNameBeside(earlier)))
        : Optional.empty();
  }

  private static Path freeNameBeside(Path file) {
    for (int number = 1; ; number++) {
      Path name = file.resolveSibling(file.getFileName() + ".earlier-" + number);
      if (!Files.exists(name)) {
        return name;
      }
    }
  }

  private static boolean lacksSome(Path steps) throws IOException {
    return fieldOf(steps, "lacks_some").equals("true");
  }

  /** Returns a field of a file's first object, or nothing if it has none or is not JSON. */
  private static String fieldOf(Path file, String name) throws IOException {
    try (JsonParser json = JSON.createParser(file.toFile())) {
      json.nextToken();
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        if (json.currentName().equals(name)) {
          json.nextToken();
          return json.getValueAsString("");
        }
        json.nextToken();
        json.skipChildren();
      }
      return "";
    } catch (JsonProcessingException e) {
      return "";
    }
  }
}
