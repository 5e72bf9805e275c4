package io.leeway.cli.keys;

import static java.util.stream.Collectors.joining;

import io.leeway.security.authority.KeyFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tomlj.Toml;

/**
 * The options of each process of a new cluster, as files for {@code --config}. They name the folder
 * by its absolute path, so each machine keeps its part at that same path.
 *
 * @param hosts each runs a catalog member and a coordinator
 */
record StarterConfig(KeyFolder folder, List<String> hosts) {
  static final int HTTP_PORT = 7400;
  private static final int LINK_PORT = 7410;
  private static final int RELAY_PORT = 7420;
  private static final int CATALOG_PORT = 7430;

  StarterConfig {
    if (hosts.size() % 2 == 0 || hosts.stream().distinct().count() < hosts.size()) {
      throw new IllegalArgumentException("give 1, 3 or 5 different hosts, for a majority's sake");
    }
  }

  /** Hosts are numbered from 1. */
  Path writeCatalog(int number) throws IOException {
    return write(
        folder.catalog().resolve(number + ".toml"),
        "id = " + number,
        setting("members", all(CATALOG_PORT)),
        setting("data", folder.root().resolve("data").resolve("catalog-" + number)),
        setting("credentials", folder.catalog()));
  }

  Path writeCoordinator(int number) throws IOException {
    return write(
        folder.coordinator().resolve(number + ".toml"),
        setting("id", "c" + number),
        setting("listen", address(hosts.get(number - 1), LINK_PORT)),
        setting("http", address(hosts.get(number - 1), HTTP_PORT)),
        setting("catalog", all(CATALOG_PORT)),
        setting("credentials", folder.coordinator()),
        (needsChrony() ? "" : "# ") + setting("clock_error", "chrony"));
  }

  /** Returns false for a trial on one machine. The hosts' names need not resolve yet. */
  boolean needsChrony() {
    return !hosts.stream().allMatch(host -> host.matches("localhost|::1|127(\\.\\d+){3}"));
  }

  /** Both of a zone's relays can use it, so it leaves their ids to the command line. */
  Path writeRelay(String zone) throws IOException {
    return write(
        folder.relay(zone).resolve("relay.toml"),
        setting("zone", zone),
        setting("listen", "0.0.0.0:" + RELAY_PORT),
        setting("coordinators", all(LINK_PORT)),
        setting("credentials", folder.relay(zone)));
  }

  String all(int port) {
    return hosts.stream().map(host -> address(host, port)).collect(joining(","));
  }

  private static String address(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  private static Path write(Path file, String... settings) throws IOException {
    return Files.write(file, List.of(settings));
  }

  private static String setting(String key, Object value) {
    return key + " = \"" + Toml.tomlEscape(value.toString()) + '"';
  }
}
