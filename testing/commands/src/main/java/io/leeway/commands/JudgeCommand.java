package io.leeway.commands;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.bench.Outcome;
import io.leeway.bench.role.Merger;
import io.leeway.bench.role.Parts;
import io.leeway.workload.Workload;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "judge", description = "Check a record, first merging it from parts if need be.")
final class JudgeCommand implements Callable<Integer> {
  @Mixin WorkloadOption workloadOption;
  @Mixin OutputOption output;

  @Option(names = "--record", required = true, paramLabel = "DIR", description = "The record.")
  Path recordFolder;

  @Option(
      names = "--parts",
      paramLabel = "DIR",
      description = "Write the record from the roles' parts, found anywhere under this folder.")
  @Nullable Path partsFolder;

  @Option(
      names = "--remove-parts",
      description = "Delete the parts once they are merged, to make room.")
  boolean removesParts;

  @Option(
      names = "--allow-lost-shards",
      description =
          "Judge although some of the fleet or the clients did not finish, from what they had recorded.")
  boolean allowsLostShards;

  @Option(
      names = "--clock-slack",
      paramLabel = "DURATION",
      description =
          "Write this into the record as its slack, if you know the recorders' clocks to be closer"
              + " than round trips could show. It can only make the judgement stricter.")
  @Nullable Duration clockSlack;

  @Override
  public Integer call() throws IOException {
    Workload workload = workloadOption.read();
    if (partsFolder != null) {
      Parts parts = new Parts(partsFolder);
      Merger merger = new Merger(workload, parts, RecordFolder.create(recordFolder));
      if (allowsLostShards) {
        for (Path lost : merger.mergeDespiteLosses()) {
          LoggerFactory.getLogger(JudgeCommand.class).warn("{} did not finish", lost);
        }
      } else {
        merger.merge();
      }
      if (removesParts) {
        parts.remove();
      }
    }
    RecordFolder record = new RecordFolder(recordFolder);
    if (clockSlack != null) {
      Run run = record.readRun();
      long slackUs = Math.min(run.clockSlackUs(), MICROSECONDS.convert(clockSlack));
      record.writeRun(new Run(run.startUs(), run.endUs(), slackUs));
    }
    if (!Files.exists(record.catalog().path())) {
      return output.print(
          Outcome.of(Judge.judgeWithoutFinalList(workload, record), List.of(), null)
              .failedBy("the clients did not finish, so a lost write would go unnoticed"));
    }
    return output.print(Outcome.of(Judge.judge(workload, record), List.of(), null));
  }
}
