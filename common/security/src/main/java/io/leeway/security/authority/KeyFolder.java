package io.leeway.security.authority;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.datagram.Names;
import io.leeway.security.Credentials;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where everything lies in the folder that {@code leeway init} makes. Each machine is given a copy
 * of its own part, and no more.
 *
 * <pre>
 * authority.pem          stays here
 * ca.pem, admin.token    for clients
 * catalog/               for each catalog member
 * coordinator/           for each coordinator
 * relays/ZONE/           for that zone's relays
 * sources/ZONE/ID.key    for that one server
 * </pre>
 */
public record KeyFolder(Path root) {
  private static final String KEY_SUFFIX = ".key";

  public Path authorityCertificate() {
    return root.resolve(Credentials.AUTHORITY_FILE);
  }

  public Path adminToken() {
    return root.resolve("admin.token");
  }

  public Path catalog() {
    return root.resolve("catalog");
  }

  public Path coordinator() {
    return root.resolve("coordinator");
  }

  public Path relay(String zone) {
    return root.resolve("relays").resolve(escape("zone name", zone));
  }

  public Path zoneKey(String zone) {
    return relay(zone).resolve(Credentials.ZONE_KEY_FILE);
  }

  public Path sourceKey(String zone, String source) {
    return sourcesOf(zone).resolve(escape("source id", source) + KEY_SUFFIX);
  }

  List<String> zones() throws IOException {
    return names(root.resolve("relays"), "");
  }

  /** Those that were issued a key. */
  List<String> sources(String zone) throws IOException {
    return names(sourcesOf(zone), KEY_SUFFIX);
  }

  Path authorityKey() {
    return root.resolve("authority.pem");
  }

  Path lockFile() {
    return root.resolve(".lock");
  }

  Path tokens() {
    return coordinator().resolve(Credentials.TOKENS_FILE);
  }

  private Path sourcesOf(String zone) {
    return root.resolve("sources").resolve(escape("zone name", zone));
  }

  private static List<String> names(Path folder, String suffix) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> name.endsWith(suffix) && !name.startsWith("."))
          .map(name -> name.substring(0, name.length() - suffix.length()))
          .map(name -> URLDecoder.decode(name, UTF_8))
          .sorted()
          .toList();
    }
  }

  /** A name may be any text, including one that would lead out of the folder. */
  private static String escape(String what, String name) {
    Names.checkText(what, name);
    return URLEncoder.encode(name, UTF_8).replaceFirst("^\\.", "%2E");
  }
}
