package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.protocol.time.Clock;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what earlier releases really wrote. Each archive has a catalog member's folder, with a
 * snapshot and a tail of entries, and the backup that the release made of it.
 * testing/upgrade/store.py makes one.
 */
@Timeout(180)
class StoredDataTest {
  /** These catalogs wait for their relays, which are long gone, unless that is waived. */
  private static final List<String> LIST_THEIR_WITNESSES = List.of("3247eeff8");

  @TempDir Path folder;

  static List<String> releases() {
    return List.of(
        "fa388a0",
        "bbc28c73",
        "5f83fb2f",
        "version-7",
        "version-8",
        "version-9",
        "149041e4",
        "524638c4",
        "0414671e9",
        "295e4b20d",
        "0c237e072",
        "fb4b3ceaa",
        "3247eeff8");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsCatalogOpensWholeAndStaysSoThroughARestart(String release) throws Exception {
    JsonNode saved = unpack(release);
    try (Cluster cluster = new Cluster(folder.resolve("catalog"))) {
      if (LIST_THEIR_WITNESSES.contains(release)) {
        waiveWitnesses(cluster, "c1");
        waiveWitnesses(cluster, "c3");
      }
      for (CoordinatorHost host : List.of(cluster.coordinator("c1"), cluster.coordinator("c3"))) {
        assertHolds(backupOf(host), saved);
      }
    }
    try (Cluster cluster = new Cluster(folder.resolve("catalog"))) {
      // Everything has restarted, and the relays that the stored catalog lists are long gone.
      waiveWitnesses(cluster, "c1");
      CoordinatorHost host = cluster.coordinator("c1");
      // A coordinator at a new address writes nothing until all that were established have moved.
      cluster.coordinator("c2");
      cluster.coordinator("c3");
      assertHolds(backupOf(host), saved);
      assertThat(byName(get(host, "/v1/status").path("coordinators"), "id"))
          .hasEntrySatisfying(
              "c2", drained -> assertThat(drained.path("draining").asBoolean()).isTrue());
      assertAnswers(cluster, host, saved);
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsBackupIsRestoredWhole(String release) throws Exception {
    JsonNode saved = unpack(release);
    try (Cluster cluster = new Cluster(folder.resolve("new"))) {
      CoordinatorHost host = cluster.coordinator("c1");
      Http http = new Http(host.httpAddress());
      Cluster.await(() -> http.get("/readyz"), reply -> reply.status() == 200);

      Http.Reply reply = http.send("PUT", "/v1/backup", saved.toString());

      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      assertHolds(backupOf(host), saved);
      assertAnswers(cluster, host, saved);
    }
  }

  private static void waiveWitnesses(Cluster cluster, String id) throws IOException {
    Files.createFile(
        Files.createDirectories(cluster.stateDir(id)).resolve(WitnessWait.WAIVER_FILE));
  }

  private static void assertHolds(JsonNode now, JsonNode saved) {
    saved
        .path("settings")
        .properties()
        .forEach(
            setting ->
                assertThat(now.path("settings").get(setting.getKey()))
                    .isEqualTo(setting.getValue()));
    assertThat(now.path("revision").asLong())
        .isGreaterThanOrEqualTo(saved.path("revision").asLong());
    assertThat(now.path("metrics")).containsExactlyInAnyOrderElementsOf(saved.path("metrics"));
    assertThat(queriesOf(now)).hasSizeGreaterThan(8).isEqualTo(queriesOf(saved));
    assertThat(sourcesOf(now)).hasSize(1_205).isEqualTo(sourcesOf(saved));
    assertThat(inventoryOf(now)).isEqualTo(inventoryOf(saved));
    assertThat(metricsOfRetired(now)).isEqualTo(metricsOfRetired(saved));
    assertThat(windowsOf(now)).isEqualTo(windowsOf(saved));
    assertThat(marksOf(now)).containsAll(marksOf(saved));
    assertThat(now.findValues("server_labels"))
        .containsExactlyInAnyOrderElementsOf(saved.findValues("server_labels"));
    assertThat(byName(now.path("pages"), "query").keySet())
        .containsAll(byName(saved.path("pages"), "query").keySet());
    assertThat(byName(now.path("pages"), "query").keySet())
        .containsAll(byName(saved.path("episodes"), "query").keySet());
  }

  /** The server "hot" was last heard far above its range, and stays silent. */
  private static void assertAnswers(Cluster cluster, CoordinatorHost host, JsonNode saved)
      throws Exception {
    RelayHost relay = cluster.relay("ams", host);
    cluster.agent("a1", relay.address(), 10);
    cluster.agent("a2", relay.address(), 20);

    for (String age : List.of("early", "late")) {
      JsonNode sum = awaitBounded(host, age + "-gauge");
      assertThat(30.0).isBetween(sum.path("lo").asDouble(), sum.path("hi").asDouble());
      assertThat(awaitBounded(host, age + "-none").path("alert").asText()).isEqualTo("firing");
      assertThat(answerOf(host, age + "-alert").path("hi").isNumber()).isFalse();
      if (queriesOf(saved).containsKey(age + "-tolerant")) {
        assertThat(answerOf(host, age + "-tolerant").path("groups"))
            .isNotEmpty()
            .allMatch(group -> group.path("alert").asText().equals("unknown"));
      }
    }
  }

  private static JsonNode awaitBounded(CoordinatorHost host, String query) throws Exception {
    return Cluster.await(
        () -> answerOf(host, query), answer -> answer.path("status").asText().equals("bounded"));
  }

  /** A text may differ in how it says that none counts as 0, and in its notes for the compiler. */
  private static Map<String, List<Object>> queriesOf(JsonNode backup) {
    Map<String, List<Object>> queries = new TreeMap<>();
    for (JsonNode query : backup.path("queries")) {
      String text =
          query
              .path("query")
              .asText()
              .replace("count_or_zero", "count")
              .replaceFirst(" series \\(.*", "");
      queries.put(
          query.path("id").asText(),
          List.of(
              text,
              query.path("revision"),
              query.path("owner"),
              query.path("labels"),
              query.path("annotations")));
    }
    return queries;
  }

  /** The stand-in for a refused twin is no source. */
  private static Map<String, List<JsonNode>> sourcesOf(JsonNode backup) {
    Map<String, List<JsonNode>> sources = new TreeMap<>();
    for (JsonNode zone : backup.path("zones")) {
      byName(zone.path("sources"), "id")
          .forEach(
              (id, source) ->
                  sources.put(
                      id,
                      List.of(
                          zone.path("name"),
                          source.path("labels"),
                          source.path("metrics"),
                          source.path("limits"),
                          source.path("salt"))));
    }
    if (backup.path("format").asInt() == 1) {
      sources.remove("a1@fra~duplicate");
    }
    return sources;
  }

  private static Map<String, JsonNode> inventoryOf(JsonNode backup) {
    Map<String, JsonNode> inventory = byName(backup.path("inventory"), "id");
    inventory.replaceAll((id, source) -> source.path("labels"));
    return inventory;
  }

  private static JsonNode metricsOfRetired(JsonNode backup) {
    Map<String, JsonNode> entries = byName(backup.path("inventory"), "id");
    entries.putAll(byName(backup.path("retired"), "id"));
    return entries.getOrDefault("retired", Http.JSON.missingNode()).path("metrics");
  }

  /** A window lasts a month at most. ConversionTest covers windows whatever the date. */
  private static Map<String, JsonNode> windowsOf(JsonNode backup) {
    long soonUs = Clock.SYSTEM.wallUs() + TimeUnit.HOURS.toMicros(1);
    Map<String, JsonNode> windows = byName(backup.path("maintenance"), "name");
    windows.values().removeIf(window -> window.path("until_us").asLong() < soonUs);
    return windows;
  }

  private static Set<String> marksOf(JsonNode backup) {
    Set<String> all = new TreeSet<>();
    for (JsonNode saved : backup.path("outliers")) {
      for (JsonNode source : saved.path("sources")) {
        saved
            .path("marks")
            .properties()
            .forEach(
                ofMetric ->
                    ofMetric
                        .getValue()
                        .forEach(mark -> all.add(source + ofMetric.getKey() + mark)));
      }
    }
    return all;
  }

  private static Map<String, JsonNode> byName(JsonNode items, String field) {
    Map<String, JsonNode> byName = new TreeMap<>();
    items.forEach(item -> byName.put(item.path(field).asText(), item));
    return byName;
  }

  private static JsonNode backupOf(CoordinatorHost host) throws Exception {
    return get(host, "/v1/backup");
  }

  private static JsonNode answerOf(CoordinatorHost host, String query) throws Exception {
    return get(host, "/v1/queries/" + query + "/answer");
  }

  private static JsonNode get(CoordinatorHost host, String path) throws Exception {
    Http http = new Http(host.httpAddress());
    return Http.JSON.readTree(
        Cluster.await(() -> http.get(path), reply -> reply.status() == 200).text());
  }

  /** Unpacks a release's archive into the folder, and returns its backup. */
  private JsonNode unpack(String release) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/stored/" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = folder.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive, file);
        }
      }
    }
    return Http.JSON.readTree(folder.resolve("backup.json").toFile());
  }
}
