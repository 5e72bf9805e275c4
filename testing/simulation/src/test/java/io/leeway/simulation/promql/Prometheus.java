package io.leeway.simulation.promql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.simulation.promql.RandomFleet.Series;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A real Prometheus that has the series of some fleets, each fleet at an instant of its own. */
final class Prometheus implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long FIRST_INSTANT_S = 1_700_006_400;

  /** The gap between two fleets' samples is longer than the lookback, so a query sees one fleet. */
  private static final long APART_S = 10;

  private final List<Long> seeds;
  private final String address;
  private final Process process;

  Prometheus(List<RandomFleet> fleets, Path folder) throws IOException, InterruptedException {
    seeds = fleets.stream().map(RandomFleet::seed).toList();
    Files.write(folder.resolve("samples"), openMetricsOf(fleets));
    Files.writeString(folder.resolve("prometheus.yml"), "");
    if (start(folder, "promtool tsdb create-blocks-from openmetrics samples data").waitFor() != 0) {
      throw new IOException(Files.readString(folder.resolve("log")));
    }
    try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
    process =
        start(
            folder,
            "prometheus --config.file=prometheus.yml --storage.tsdb.path=data"
                + " --storage.tsdb.retention.time=100y --query.lookback-delta=5s"
                + " --web.listen-address="
                + address);
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!isReady()) {
      if (!process.isAlive() || Instant.now().isAfter(deadline)) {
        close();
        throw new IOException(Files.readString(folder.resolve("log")));
      }
      Thread.sleep(50);
    }
  }

  static boolean isInstalled() {
    List<String> folders = List.of(System.getenv("PATH").split(File.pathSeparator, -1));
    return Stream.of("prometheus", "promtool")
        .allMatch(name -> folders.stream().anyMatch(in -> Files.isExecutable(Path.of(in, name))));
  }

  /** Each series' value by its labels, without the metric's name. Empty if the query fails. */
  Optional<Map<Map<String, String>, Double>> query(RandomFleet fleet, String text) {
    return query(fleet, text, 0);
  }

  /** Asks about one second of the fleet's histories. */
  Optional<Map<Map<String, String>, Double>> query(RandomFleet fleet, String text, int second) {
    JsonNode data;
    try {
      HttpURLConnection request =
          open(
              "/api/v1/query?time="
                  + (instantOf(fleet) + second)
                  + "&query="
                  + URLEncoder.encode(text, UTF_8));
      try (InputStream body =
          request.getResponseCode() == 200 ? request.getInputStream() : request.getErrorStream()) {
        data = JSON.readTree(body.readAllBytes()).path("data");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<Map<String, String>, Double> vector = new HashMap<>();
    for (JsonNode series : data.path("result")) {
      Map<String, String> labels = new TreeMap<>();
      series
          .path("metric")
          .properties()
          .forEach(it -> labels.put(it.getKey(), it.getValue().asText()));
      labels.remove("__name__");
      String value = series.path("value").path(1).asText();
      vector.put(labels, Double.parseDouble(value.replace("Inf", "Infinity")));
    }
    return data.isMissingNode() ? Optional.empty() : Optional.of(vector);
  }

  boolean isVersion2() throws IOException {
    try (InputStream body = open("/api/v1/status/buildinfo").getInputStream()) {
      return JSON.readTree(body).path("data").path("version").asText().startsWith("2.");
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private List<String> openMetricsOf(List<RandomFleet> fleets) {
    List<String> lines = new ArrayList<>();
    for (RandomFleet fleet : fleets) {
      fleet.servers().stream()
          .flatMap(server -> server.scraped().stream())
          .forEach(series -> lines.add(lineOf(series) + " " + instantOf(fleet)));
      for (RandomFleet.Server server : fleet.servers()) {
        for (int second = 0; second < server.history().size(); second++) {
          long instant = instantOf(fleet) + second;
          server.scraped(second).forEach(series -> lines.add(lineOf(series) + " " + instant));
        }
      }
    }
    lines.add("# EOF");
    return lines;
  }

  private static String lineOf(Series series) {
    String labels =
        series.labels().entrySet().stream()
            .map(label -> label.getKey() + "=\"" + label.getValue() + '"')
            .collect(joining(",", "{", "} "));
    return series.metric() + labels + Double.toString(series.value()).replace("Infinity", "Inf");
  }

  private long instantOf(RandomFleet fleet) {
    // A history is followed by a gap as long, so that no partial window reaches the one before.
    int seconds = 2 * fleet.servers().get(0).history().size();
    return FIRST_INSTANT_S + (APART_S + seconds) * seeds.indexOf(fleet.seed());
  }

  private boolean isReady() {
    try {
      return open("/-/ready").getResponseCode() == 200;
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private HttpURLConnection open(String path) throws IOException {
    return (HttpURLConnection) URI.create("http://" + address + path).toURL().openConnection();
  }

  private static Process start(Path folder, String command) throws IOException {
    return new ProcessBuilder(command.split(" ", -1))
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }
}
