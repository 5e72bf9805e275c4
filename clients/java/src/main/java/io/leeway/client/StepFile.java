package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A backup of the steps of windows. Each line is a part as the API gave it, in order. */
final class StepFile {
  private static final String PATH = "/v1/backup/steps";

  /** Only the last has no {@code next}, which shows that a file is whole. */
  record Part(@Nullable String steps, @Nullable String next, boolean lacksSome, long lostSteps) {}

  private StepFile() {}

  /** Returns whether there were any steps. */
  static boolean save(Requests requests, Path file) throws IOException {
    boolean hasAny = false;
    try (BufferedWriter out = Files.newBufferedWriter(file)) {
      for (String path = PATH; path != null; ) {
        Part part = requests.getPatiently(path, Part.class);
        out.append(Json.write(part)).append('\n');
        hasAny |= part.steps != null;
        path = part.next == null ? null : PATH + "?from=" + URLEncoder.encode(part.next, UTF_8);
      }
    }
    return hasAny;
  }

  static void restore(Requests requests, Path file) throws IOException {
    Part part = null;
    try (BufferedReader in = Files.newBufferedReader(file)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        part = parse(line, file);
        if (part.steps != null) {
          requests.ask(PATH, Map.of("steps", part.steps), Object.class);
        }
      }
    }
    if (part == null || part.next != null) {
      throw damaged(file);
    }
  }

  private static Part parse(String line, Path file) {
    try {
      return Json.read(line.getBytes(UTF_8), Part.class);
    } catch (IOException e) {
      throw damaged(file);
    }
  }

  private static LeewayException damaged(Path file) {
    return new LeewayException(
        LeewayException.Kind.BAD_REQUEST,
        "bad_request",
        file
            + " is damaged or cut short; use another copy, or move it away to go without its steps",
        0);
  }
}
