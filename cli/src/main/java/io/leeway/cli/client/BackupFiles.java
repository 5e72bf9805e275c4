package io.leeway.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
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

  /** Keeps a backup from being replaced by the part of it that a restore has brought so far. */
  static void requireNoLessWhole(Path earlier, Path next) throws IOException {
    if (Files.isRegularFile(earlier) && isPartlyRestored(next) && !isPartlyRestored(earlier)) {
      throw new CommandFailure(
          Exit.CONFLICT,
          "a restore of this cluster has not finished, so %s is not replaced; run that restore again, or back up to another file"
              .formatted(earlier));
    }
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

  /** Renames steps that some with more losses are about to replace, and returns their new name. */
  static Optional<Path> setAsideIfFuller(Path earlier, Path next) throws IOException {
    return Files.isRegularFile(earlier) && lostIn(next) > lostIn(earlier)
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

  private static boolean isPartlyRestored(Path catalog) throws IOException {
    return fieldOf(catalog, "partly_restored").equals("true");
  }

  private static long lostIn(Path steps) throws IOException {
    String count = fieldOf(steps, "lost_steps");
    long least = fieldOf(steps, "lacks_some").equals("true") ? 1 : 0;
    return count.matches("\\d{1,18}") ? Math.max(least, Long.parseLong(count)) : least;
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
