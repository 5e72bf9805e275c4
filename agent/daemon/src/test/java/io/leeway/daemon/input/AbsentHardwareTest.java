package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.MetricNames;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node exporter reports a failure for each subsystem that its kernel lacks. */
class AbsentHardwareTest {
  private static final long BOOT_S = 1_799_000_000;

  @TempDir Path root;

  @BeforeEach
  void boot() throws IOException {
    Files.createDirectory(root.resolve("proc"));
    Files.writeString(root.resolve("proc/stat"), "ctxt 1\nbtime " + BOOT_S + "\n");
  }

  @Test
  void aKernelHasNoArraysUntilItHasTheirDriver() throws IOException {
    ExporterHealth health = healthAt("127.0.0.1");
    assertThat(unknownAfterFailure(health, "mdadm", BOOT_S)).rejects("node_md_disks");

    Files.createFile(root.resolve("proc/mdstat"));
    assertThat(unknownAfterFailure(health, "mdadm", BOOT_S)).accepts("node_md_disks");
  }

  @Test
  void theKernelSaysNothingOfAnotherMachine() {
    assertThat(unknownAfterFailure(healthAt("192.0.2.1"), "mdadm", BOOT_S))
        .accepts("node_md_disks");
    assertThat(unknownAfterFailure(healthAt("127.0.0.1"), "mdadm", BOOT_S + 1))
        .accepts("node_md_disks");
  }

  @Test
  void anAgentThatCannotSeeTheDevicesDoesNotTakeThemToBeAbsent() throws IOException {
    ExporterHealth health = healthAt("127.0.0.1");
    assertThat(unknownAfterFailure(health, "hwmon", BOOT_S)).accepts("node_hwmon_temp_celsius");

    Files.createDirectories(root.resolve("sys/class"));
    assertThat(unknownAfterFailure(health, "hwmon", BOOT_S)).rejects("node_hwmon_temp_celsius");
    assertThat(unknownAfterFailure(health, "filesystem", BOOT_S)).accepts("node_filesystem_files");
  }

  private ExporterHealth healthAt(String host) {
    URI url = URI.create("http://" + host + ":9100/metrics");
    return new ExporterHealth(MetricNames.ANY, SeriesFilter.NONE, new ExportersKernel(root, url));
  }

  private static Predicate<String> unknownAfterFailure(
      ExporterHealth health, String collector, long bootS) {
    Scrape.Builder page =
        new Scrape.Builder(any -> true)
            .add("node_boot_time_seconds", Labels.NONE, (double) bootS)
            .add("node_scrape_collector_success", Labels.of(Map.of("collector", collector)), 0);
    health.judge(page, Scrape.EMPTY, metric -> 1);
    UnknownMetrics.Doubt unseen = health.unseen();
    return unseen == null ? metric -> false : unseen.metrics();
  }
}
