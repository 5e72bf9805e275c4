package io.leeway.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactory.Feature;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads what Prometheus's file and HTTP service discovery read, and joins it into one document. */
final class DiscoveryFiles {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

  /** Label names could be chosen to overflow Jackson's table of field names, so it keeps none. */
  private static final ObjectMapper JSON =
      new ObjectMapper(JsonFactory.builder().disable(Feature.CANONICALIZE_FIELD_NAMES).build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private final DiscoveryService service;

  DiscoveryFiles() {
    this(FETCH_TIMEOUT);
  }

  DiscoveryFiles(Duration fetchTimeout) {
    service = new DiscoveryService(fetchTimeout);
  }

  /**
   * Fails unless every one of the files and URLs can be read, since a part is no inventory. A
   * pattern is matched anew at each call.
   */
  String read(List<String> places) throws InterruptedException {
    ArrayNode groups = JSON.createArrayNode();
    for (String place : places) {
      if (DiscoveryService.isUrl(place)) {
        groups.addAll(fetch(place));
      } else {
        filesOf(place).forEach(file -> groups.addAll(readFile(file)));
      }
    }
    return groups.toString();
  }

  private ArrayNode fetch(String url) throws InterruptedException {
    try {
      return groupsOf(JSON.readTree(service.fetch(url)));
    } catch (IOException e) {
      throw cannotRead(DiscoveryService.withoutPassword(url), e);
    }
  }

  /** As in Prometheus, only the last part of a path may be a pattern. */
  private static List<Path> filesOf(String place) {
    Path path = Path.of(place).toAbsolutePath();
    String name = String.valueOf(path.getFileName());
    if (Files.exists(path) || !WILDCARD.matcher(name).find()) {
      return List.of(Path.of(place));
    }
    try (Stream<Path> all = Files.list(path.resolveSibling(""))) {
      PathMatcher pattern = path.getFileSystem().getPathMatcher("glob:" + name);
      return all.filter(file -> pattern.matches(file.getFileName())).sorted().toList();
    } catch (IOException e) {
      throw cannotRead(place, e);
    }
  }

  private static ArrayNode readFile(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    boolean isYaml = name.endsWith(".yml") || name.endsWith(".yaml");
    try {
      byte[] content = Files.readAllBytes(file);
      return groupsOf(isYaml ? YamlTargets.read(content) : JSON.readTree(content));
    } catch (IOException e) {
      throw cannotRead(file.toString(), e);
    }
  }

  private static ArrayNode groupsOf(JsonNode document) throws IOException {
    if (document instanceof ArrayNode groups) {
      return groups;
    } else if (document.isNull()) {
      return JSON.createArrayNode();
    }
    throw new IOException("it is not a list of target groups");
  }

  private static CommandFailure cannotRead(String place, IOException failure) {
    return new CommandFailure(
        Exit.FAILED,
        "cannot read %s, so the last inventory stays: %s".formatted(place, describe(failure)));
  }

  private static String describe(IOException failure) {
    if (failure instanceof JsonProcessingException damaged) {
      JsonLocation where = damaged.getLocation();
      return "it is damaged" + (where == null ? "" : " at line " + where.getLineNr());
    }
    return failure instanceof NoSuchFileException
        ? "there is no such file"
        : Objects.toString(failure.getMessage(), failure.toString());
  }
}
