package io.leeway.commands;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.role.Parts;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every role that writes a part of the record is told. */
@Command
final class RoleOptions {
  @Mixin WorkloadOption workload;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "SECONDS",
      description = "When the first step begins, in Unix time: the same for every role.")
  BigDecimal startSeconds;

  @Option(
      names = "--parts",
      required = true,
      paramLabel = "DIR",
      description = "Where to leave this role's part of the record.")
  Path partsFolder;

  Timeline timeline() throws IOException {
    Timeline timeline =
        new Timeline(
            startSeconds.movePointRight(6).longValue(),
            WorkloadFolder.readOutline(workload.folder));
    if (timeline.endUs() < Timeline.nowUs()) {
      throw new IllegalArgumentException("that run is over: give a --start in the future");
    }
    return timeline;
  }

  Parts parts() {
    return new Parts(partsFolder);
  }
}
