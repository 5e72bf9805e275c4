package io.leeway.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Finds out from chronyd's config how fast it may slew the host's clock. A clock that gains over
 * 200 ppm can make answers wrong, and chronyd's own limit is 83,333.
 */
final class SlewLimit {
  private static final List<Path> USUAL_FILES =
      List.of(Path.of("/etc/chrony/chrony.conf"), Path.of("/etc/chrony.conf"));
  private static final double SAFE_PPM = 200;
  private static final double DEFAULT_PPM = 83_333.333;

  /** As in chronyd, files may include each other only so deeply. */
  private static final int MAX_DEPTH = 10;

  private double ppm = DEFAULT_PPM;

  private SlewLimit() {}

  /** Returns a warning if this host has a chronyd that may slew too fast. */
  static Optional<String> warning() {
    return USUAL_FILES.stream().filter(Files::exists).findFirst().flatMap(SlewLimit::warningOf);
  }

  static void logAnyWarning() {
    warning().ifPresent(LoggerFactory.getLogger(SlewLimit.class)::warn);
  }

  static Optional<String> warningOf(Path config) {
    SlewLimit limit = new SlewLimit();
    try {
      limit.read(config, 0);
    } catch (IOException | IllegalArgumentException e) {
      return Optional.of("Cannot tell whether %s limits maxslewrate: %s".formatted(config, e));
    }
    return limit.ppm <= SAFE_PPM
        ? Optional.empty()
        : Optional.of(
            "chronyd may slew this host's clock by %.0f ppm, which can make answers wrong while it corrects the time. Put 'maxslewrate %.0f' at the end of %s"
                .formatted(limit.ppm, SAFE_PPM, config));
  }

  /** A later directive replaces an earlier one. */
  private void read(Path file, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("its files include each other");
    }
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      List<String> words = List.of(line.strip().split("\\s+"));
      String directive = words.size() < 2 ? "" : words.get(0).toLowerCase(Locale.ROOT);
      if (directive.equals("maxslewrate")) {
        ppm = Double.parseDouble(words.get(1));
      }
      for (Path included : filesNamedBy(directive, words.subList(1, words.size()))) {
        read(included, depth + 1);
      }
    }
  }

  private static Collection<Path> filesNamedBy(String directive, List<String> arguments)
      throws IOException {
    SortedMap<Path, Path> byName = new TreeMap<>();
    if (directive.equals("include")) {
      Path pattern = Path.of(arguments.get(0)).toAbsolutePath();
      addFiles(pattern.resolveSibling("."), String.valueOf(pattern.getFileName()), byName);
    } else if (directive.equals("confdir")) {
      for (String folder : arguments) {
        addFiles(Path.of(folder), "*.conf", byName);
      }
    }
    return byName.values();
  }

  /** Of files with one name, that of the first folder counts. */
  private static void addFiles(Path folder, String glob, SortedMap<Path, Path> byName)
      throws IOException {
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
        files.forEach(file -> byName.putIfAbsent(file.getFileName(), file));
      }
    }
  }
}
