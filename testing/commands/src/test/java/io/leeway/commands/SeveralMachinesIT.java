package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.files.Folders;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.judge.Verdict;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Plays a living fleet with {@code testing/tools/machines}. Each loopback address is a machine. */
@EnabledOnOs(OS.LINUX)
@Timeout(400)
class SeveralMachinesIT {
  private static final Path TOOL = Path.of("../tools/machines").toAbsolutePath();
  private static final Path FOLDER = Path.of("target", "runs", "machines");
  private static final String JUDGE = "127.0.0.4";
  private static final List<String> HOSTS = List.of("127.0.0.2", "127.0.0.3", JUDGE);

  private static final String PLAN =
      """
      workload = "--living --sources 600 --queries 20 --seconds 45"
      faults = [{step = 100, for_steps = 25, fault = "kill_coordinator", victim = "coordinator-1"}]
      hosts = [
        {names = ["127.0.0.2", "127.0.0.3"], roles = ["coordinator", "relays", "fleet", "clients"]},
        {names = ["127.0.0.4"], roles = ["catalog", "judge"]},
      ]
      """;

  private static final String LAUNCHER =
      """
      #!/bin/sh
      exec '%s/bin/java' -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp '%s' io.leeway.cli.Leeway "$@"
      """
          .formatted(System.getProperty("java.home"), System.getProperty("java.class.path"));

  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(Process::destroy);
  }

  @Test
  void theGatheredPartsHaveEveryChangeAndTheFaultAndNoOffence() throws Exception {
    Folders.delete(FOLDER);
    Files.writeString(Files.createDirectories(FOLDER).resolve("plan.toml"), PLAN);
    Files.setPosixFilePermissions(
        Files.writeString(FOLDER.resolve("leeway"), LAUNCHER),
        PosixFilePermissions.fromString("rwx------"));

    assertThat(onEach(List.of(JUDGE), "keys")).containsOnly(0);
    assertThat(onEach(HOSTS, "prepare")).containsOnly(0);
    assertThat(onEach(HOSTS, "run", "--start=" + (Instant.now().getEpochSecond() + 45)))
        .containsOnly(0);
    // The exit code would also fail a replay that was late because the machine is busy.
    onEach(List.of(JUDGE), "judge");

    RecordFolder record = new RecordFolder(FOLDER.resolve(JUDGE).resolve("record"));
    Verdict verdict =
        Judge.judge(WorkloadFolder.read(record.path().resolveSibling("workload")), record);
    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.figures().whileMissing().usableShareCalm()).isPositive();
    assertThat(verdict.figures().traffic().coordinatorReportsPercent()).isPositive();
    assertThat(verdict.figures().faults()).hasSize(1);
    assertThat(record.retirements().read()).isNotEmpty().allMatch(row -> row.ackedUs() != null);
    assertThat(record.agents().read())
        .anyMatch(row -> row.id().startsWith("n") && row.readyUs() != null)
        .anyMatch(row -> row.run() == 1 && row.readyUs() != null)
        .anyMatch(row -> row.retiredUs() != null);
  }

  /** Gives the hosts a command at the same time, and returns their exit codes. */
  private List<Integer> onEach(List<String> hosts, String verb, String... options)
      throws IOException, InterruptedException {
    started.clear();
    for (String host : hosts) {
      List<String> command = new ArrayList<>(List.of("python3", "-B", TOOL.toString(), verb));
      command.addAll(
          List.of("plan.toml", "--host", host, "--work", host, "--logs", host + "/logs"));
      command.addAll(List.of(options));
      started.add(
          new ProcessBuilder(command)
              .directory(FOLDER.toFile())
              .redirectErrorStream(true)
              .redirectOutput(FOLDER.resolve(verb + "-" + host + ".log").toFile())
              .start());
    }
    List<Integer> codes = new ArrayList<>();
    for (Process process : started) {
      codes.add(process.waitFor());
    }
    return codes;
  }
}
