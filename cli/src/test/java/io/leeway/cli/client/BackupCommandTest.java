package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupCommandTest {
  private final StubCoordinator coordinator = new StubCoordinator();

  @TempDir Path dir;

  BackupCommandTest() throws IOException {
    coordinator.reply("GET /v1/settings", 200, "{}");
    coordinator.reply("GET /v1/backup", 200, "{\"queries\":[{\"cluster\":5}],\"cluster\":1}");
    coordinator.reply("GET /v1/backup/steps", 200, "{\"steps\":\"first\",\"next\":\"b\"}");
    coordinator.reply("GET /v1/backup/steps?from=b", 200, "{\"steps\":\"second\"}");
    coordinator.reply("POST /v1/backup/steps", 200, "{}");
    coordinator.reply("PUT /v1/backup", 200, "{}");
  }

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void theStepsAreSavedBesideTheCatalogAndRestoredWithIt() throws IOException {
    assertThat(run("backup")).isZero();
    assertThat(run("restore")).isZero();

    assertThat(Files.readAllLines(dir.resolve("saved.steps"))).hasSize(2);
    assertThat(coordinator.received.get("POST /v1/backup/steps")).contains("second");
    assertThat(coordinator.received.get("PUT /v1/backup")).contains("cluster");
  }

  @Test
  void stepsThatWereCutShortStopTheRestoreBeforeTheCatalogs() throws IOException {
    run("backup");
    Path steps = dir.resolve("saved.steps");
    Files.write(steps, Files.readAllLines(steps).subList(0, 1));

    assertThat(run("restore")).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(coordinator.received).doesNotContainKey("PUT /v1/backup");
  }

  @Test
  void theBackupOfAnEmptyNewCatalogErasesNoEarlierOne() {
    run("backup");
    run("backup");
    coordinator.reply("GET /v1/backup", 200, "{\"queries\":[],\"cluster\":2}");
    coordinator.reply("GET /v1/backup/steps", 200, "{}");

    assertThat(run("backup")).isZero();

    assertThat(dir.toFile().list())
        .containsOnly("saved", "saved.earlier-1", "saved.earlier-1.steps");
    assertThat(dir.resolve("saved.earlier-1")).content().contains("\"cluster\":1");
  }

  @Test
  void theBackupOfAnUnfinishedRestoreReplacesOnlyOneOfItsKind() throws IOException {
    run("backup");
    coordinator.reply("GET /v1/backup", 200, "{\"cluster\":1,\"partly_restored\":true}");

    assertThat(run("backup")).isEqualTo(Exit.CONFLICT.code());
    assertThat(dir.toFile().list()).containsOnly("saved", "saved.steps");
    assertThat(dir.resolve("saved")).content().contains("queries");

    Files.delete(dir.resolve("saved"));
    assertThat(run("backup")).isZero();
    assertThat(run("backup")).isZero();
  }

  @Test
  void stepsWithLossesEraseNoWholeOnes() {
    run("backup");
    coordinator.reply("GET /v1/backup/steps", 200, "{\"steps\":\"few\",\"lacks_some\":true}");

    run("backup");
    run("backup");

    assertThat(dir.toFile().list()).containsOnly("saved", "saved.steps", "saved.steps.earlier-1");
    assertThat(dir.resolve("saved.steps.earlier-1")).content().contains("second");
  }

  @Test
  void stepsWithAFurtherLossEraseNoneThatLackedFewer() {
    String part = "{\"steps\":\"%s\",\"lacks_some\":true,\"lost_steps\":%d}";
    coordinator.reply("GET /v1/backup/steps", 200, part.formatted("most", 3));
    run("backup");
    coordinator.reply("GET /v1/backup/steps", 200, part.formatted("few", 40_000));
    run("backup");
    coordinator.reply("GET /v1/backup/steps", 200, part.formatted("more", 38_000));
    run("backup");

    assertThat(dir.toFile().list()).containsOnly("saved", "saved.steps", "saved.steps.earlier-1");
    assertThat(dir.resolve("saved.steps.earlier-1")).content().contains("most");
  }

  private int run(String command) {
    return coordinator.leeway(command, dir.resolve("saved").toString()).exit();
  }
}
