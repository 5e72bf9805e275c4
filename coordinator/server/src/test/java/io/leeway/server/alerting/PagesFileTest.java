package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Page;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.timeline.Timelines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagesFileTest {
  private static final long DAY_US = CatalogTimes.PAGE_VALIDITY_US;
  private static final List<Firing> ROWS =
      List.of(
          new Firing(
              "hot",
              5,
              "max(heat) by (site) > 80",
              Page.none(new TreeMap<>(Map.of("site", "ams")))
                  .opened(7, Excused.of(List.of("dead")), 3),
              Excused.of(List.of("dead")),
              true));

  private final Path dir;

  PagesFileTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void pagesExpireADayAfterTheyWereLastHeld() {
    PagesFile file = new PagesFile(dir);
    file.save(ROWS, 10);
    assertThat(restored()).isEqualTo(Map.of(10 + DAY_US, ROWS));

    file.save(ROWS, DAY_US);
    assertThat(restored()).isEqualTo(Map.of(2 * DAY_US, ROWS));
  }

  @Test
  void theNextRunDeletesTheFileOnceItsPagesHaveRows() {
    new PagesFile(dir).save(ROWS, 10);
    PagesFile next = new PagesFile(dir);
    next.restore((rows, expiresUs) -> {});

    next.save(List.of(), 20);

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aDamagedFileGivesNoPage() throws IOException {
    new PagesFile(dir).save(ROWS, 10);
    Path file = dir.resolve("pages");
    Files.writeString(file, "AAAA" + Files.readString(file).substring(4));

    assertThat(restored()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-fb4b3ceaa.zip", "state-3247eeff8.zip"})
  void theFileOfEachReleaseIsRead(String name) throws IOException {
    Timelines.unzip(name, dir);
    List<Firing> rows = new ArrayList<>();

    new PagesFile(dir.resolve("state")).restore((saved, expiresUs) -> rows.addAll(saved));

    assertThat(rows)
        .singleElement()
        .extracting(Firing::query, row -> row.page().group(), row -> row.page().phase())
        .containsExactly("hot", Map.of("site", "ams"), Page.Phase.OPEN);
  }

  private Map<Long, List<Firing>> restored() {
    Map<Long, List<Firing>> byExpiry = new HashMap<>();
    new PagesFile(dir).restore((rows, expiresUs) -> byExpiry.put(expiresUs, rows));
    return byExpiry;
  }
}
