package io.leeway.server.timeline;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.keeper.StepDisk;
import io.leeway.coordinator.keeper.StepDisk.Reading;
import io.leeway.coordinator.keeper.StepRecord;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.StepTimes;
import io.leeway.server.store.SmallFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StepFilesTest {
  private static final long HOUR_US = StepTimes.DAY_US / 24;

  private final Troubles troubles = new Troubles(file -> {});
  private final ManualClock clock = new ManualClock(20_000 * StepTimes.DAY_US);
  private Path folder;
  private StepFiles files;

  @BeforeEach
  void open(@TempDir Path temporary) {
    folder = temporary.resolve("steps");
    files = newFiles();
  }

  @AfterEach
  void close() {
    files.close();
  }

  @Test
  void stepsAndTheMarkOutlastARestart() {
    assertThat(requireNonNull(read("a")).markUs()).isEqualTo(StepDisk.NO_MARK);
    files.write(
        List.of(record("a", 1)), List.of(record("a", 2), record("b", 3)), 4, clock.wallUs());
    restart();

    assertThat(timesOf("a")).containsExactly(1L, 2L);
    assertThat(requireNonNull(read("b")).markUs()).isEqualTo(4);
    assertThat(troubles.current()).isEmpty();
  }

  @Test
  void stepsAreKeptADayLongerThanTheirWindowsReachAndThenGoWithoutAnyMoreBeingWritten() {
    files.write(List.of(record("brief", 1)), List.of(record("lasting", 1)), 2, clock.wallUs());
    pass(47);
    assertThat(timesOf("brief")).hasSize(1);
    pass(12);
    assertThat(timesOf("brief")).isEmpty();
    pass(36 * 24 - 60);
    assertThat(timesOf("lasting")).hasSize(1);
    pass(12);

    assertThat(timesOf("lasting")).isEmpty();
  }

  @Test
  void stepsWaitInMemoryWhileTheDiskFailsAndTheMarkIsPastThemMeanwhile() throws IOException {
    files.write(List.of(), List.of(record("a", 1)), 2, clock.wallUs());
    files.whenTidied().join();
    Path moved = Files.move(folder.resolve("lasting"), folder.resolve("moved"));
    Path obstacle = Files.createFile(folder.resolve("lasting"));
    clock.pass(4 * HOUR_US);
    files.write(List.of(), List.of(record("a", 2)), 3, clock.wallUs());

    assertThat(timesOf("a")).containsExactly(1L, 2L);
    assertThat(requireNonNull(new SmallFile(folder.resolve("mark")).read()).getLong())
        .isEqualTo(clock.wallUs());
    assertThat(troubles.current()).singleElement().asString().contains("steps of windows");
    Files.delete(obstacle);
    Files.move(moved, obstacle);
    restart();
    assertThat(timesOf("a")).containsExactly(1L, 2L);
    assertThat(requireNonNull(read("a")).markUs()).isEqualTo(3);
  }

  @Test
  void aDiskThatFailedUntilTheStopStillVouchesForTheTimeAfterIt() throws IOException {
    files.write(List.of(), List.of(record("a", 1)), 2, clock.wallUs());
    files.whenTidied().join();
    Path moved = Files.move(folder.resolve("lasting"), folder.resolve("moved"));
    Path obstacle = Files.createFile(folder.resolve("lasting"));
    clock.pass(4 * HOUR_US);
    files.write(List.of(), List.of(record("a", 2)), 3, clock.wallUs());
    stop(files);

    Files.delete(obstacle);
    Files.move(moved, obstacle);
    files = newFiles();

    assertThat(requireNonNull(read("a")).markUs()).isNotEqualTo(StepDisk.NO_MARK);
    assertThat(requireNonNull(read("a")).markUs()).isEqualTo(clock.wallUs());
  }

  @Test
  void noMarkIsEarlierThanStepsThatWereDropped() {
    long nowUs = clock.wallUs();
    StepRecord huge = new StepRecord("a", 1, new byte[65 << 20]);
    StepFiles rival = newFiles();
    read("a");
    rival.write(List.of(huge), List.of(), 0, nowUs);
    rival.write(List.of(record("a", nowUs + 5)), List.of(), 0, nowUs);
    stop(files);
    stop(rival);
    files = newFiles();

    assertThat(requireNonNull(read("b")).markUs()).isEqualTo(nowUs + 6);
    assertThat(troubles.current()).anyMatch(trouble -> trouble.contains("dropped steps"));
  }

  @Test
  void damagedStepsAreLeftOutAndReported() throws IOException {
    files.write(List.of(), List.of(record("a", 1), record("a", 2)), 3, clock.wallUs());
    stop(files);
    try (Stream<Path> logs = Files.list(folder.resolve("lasting"))) {
      Path log = logs.sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(log);
      bytes[20] ^= 1;
      Files.write(log, bytes);
    }
    files = newFiles();

    assertThat(timesOf("a")).containsExactly(2L);
    assertThat(troubles.current()).singleElement().asString().contains("damaged");
  }

  @Test
  void aFolderThatCannotBeOpenedFailsEachRead() throws IOException {
    Files.createFile(folder);

    assertThat(read("a")).isNull();
    assertThat(troubles.current()).hasSize(1);
  }

  @Test
  void aBackupInPartsGivesEveryStepToAnEmptyFolderOnceHoweverOftenItIsRestored() {
    List<StepRecord> large =
        LongStream.range(1, 500).mapToObj(at -> new StepRecord("b", at, new byte[10_000])).toList();
    files.write(List.of(record("a", 1)), large.subList(200, 499), 0, clock.wallUs());
    pass(4);
    files.write(List.of(), large.subList(0, 200), 0, clock.wallUs());
    files.write(List.of(), List.of(record("c", 2)), 0, clock.wallUs());
    List<byte[]> parts = new ArrayList<>();
    String next = null;
    do {
      StepBackup.Part part = files.save(next).join();
      parts.add(requireNonNull(part.steps()));
      next = part.next();
    } while (next != null);
    folder = folder.resolveSibling("new");
    restart();

    for (int round = 0; round < 2; round++) {
      parts.forEach(part -> files.restore(part).join());
    }
    restart();

    assertThat(parts).hasSize(4);
    assertThat(timesOf("b")).containsExactlyElementsOf(LongStream.range(1, 500).boxed().toList());
    assertThat(timesOf("a")).containsExactly(1L);
    assertThat(timesOf("c")).containsExactly(2L);
    assertThat(requireNonNull(read("a")).markUs()).isEqualTo(StepDisk.NO_MARK);
    parts.get(0)[9] ^= 1;
    assertThatThrownBy(() -> files.restore(parts.get(0)).join()).hasMessageContaining("damaged");
  }

  private StepFiles newFiles() {
    return new StepFiles(folder, Runnable::run, history -> 0, troubles, clock);
  }

  private void restart() {
    stop(files);
    files = newFiles();
  }

  /** Closing waits only briefly, so all is written first. */
  private static void stop(StepFiles open) {
    open.whenTidied().join();
    open.close();
  }

  private void pass(int hours) {
    for (int left = hours; left > 0; left -= 4) {
      clock.pass(Math.min(4, left) * HOUR_US);
      files.whenTidied().join();
    }
  }

  private @Nullable Reading read(String sequence) {
    CompletableFuture<@Nullable Reading> done = new CompletableFuture<>();
    files.read(sequence, 0, Long.MAX_VALUE, done::complete);
    return done.join();
  }

  private List<Long> timesOf(String sequence) {
    return requireNonNull(read(sequence)).records().stream().map(StepRecord::timeUs).toList();
  }

  private static StepRecord record(String sequence, long timeUs) {
    return new StepRecord(sequence, timeUs, new byte[] {7});
  }
}
