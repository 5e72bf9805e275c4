package io.leeway.commands;

import io.leeway.bench.Bench;
import io.leeway.bench.local.ClockErrors;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.LocalCluster;
import io.leeway.cli.Leeway;
import io.leeway.workload.Fault;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Folders;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.judge.Verdict;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** A small run of real processes. Its workload, record and logs are left under target/runs. */
record RealRun(Workload workload, RecordFolder record, Verdict verdict) {
  static final int SOURCES = 300;

  /** Fills a workload's folder. */
  interface Writer {
    Workload write(Path folder) throws IOException;
  }

  static RealRun of(String name, Recipe recipe, List<Fault> faults, int catalogMembers)
      throws IOException, InterruptedException {
    return of(name, folder -> Generator.write(recipe, faults, folder), catalogMembers);
  }

  static RealRun of(String name, Writer writer, int catalogMembers)
      throws IOException, InterruptedException {
    Path folder = Path.of("target", "runs", name);
    Folders.delete(folder);
    Path workloadFolder = folder.resolve("workload");
    Workload workload = writer.write(workloadFolder);
    LocalCluster.Shape shape =
        new LocalCluster.Shape(
            catalogMembers,
            3,
            OptionalInt.of(256),
            OptionalInt.empty(),
            Optional.empty(),
            ClockErrors.everywhere(Duration.ofMillis(1)),
            1,
            /* hasLoneZone= */ !workload.fleet().changes().isEmpty());
    Bench bench = new Bench(workloadFolder, workload, folder, shape, true, progress -> {});
    Verdict verdict = bench.run(new Launcher.Program(Leeway.class, List.of())).verdict();
    return new RealRun(workload, new RecordFolder(folder), verdict);
  }

  static int steps(int seconds) {
    return seconds * Recipe.STEPS_PER_SECOND;
  }
}
