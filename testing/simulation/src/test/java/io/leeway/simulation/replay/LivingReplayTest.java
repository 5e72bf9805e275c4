package io.leeway.simulation.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.workload.Workload;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.generator.SeriesGenerator;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.judge.Offence;
import io.leeway.workload.judge.Verdict;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A living fleet is replayed and judged, and then judged again on forgeries of its record. */
class LivingReplayTest {
  private static final Replay.Setup SETUP =
      new Replay.Setup(Allocator.PRICED, 100, OptionalLong.empty(), Settings.DEFAULT, 0, 2);

  @TempDir Path folder;

  @Test
  void gaugesAreTrueAndUsable() throws IOException {
    check(Generator.write(Recipe.of(600, 45).withLiving(true), List.of(), folder), 0.98);
  }

  @Test
  void seriesAreTrueAndUsable() throws IOException {
    check(
        SeriesGenerator.write(SeriesGenerator.recipe(240, 44).withLiving(true), List.of(), folder),
        0.8);
  }

  private void check(Workload workload, double leastUsableShare) throws IOException {
    RecordFolder record = RecordFolder.create(folder.resolve("record"));

    Verdict verdict = Replay.run(workload, SETUP, record).verdict();

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.figures().whileMissing().usableShare()).isGreaterThan(leastUsableShare);
    assertThat(record.retirements().read()).isNotEmpty().allMatch(row -> row.ackedUs() != null);
    assertThat(record.agents().read())
        .anyMatch(run -> run.id().equals("n0") && run.heardUs() != null && run.readyUs() != null)
        .anyMatch(run -> run.run() == 1 && run.readyUs() != null)
        .anyMatch(run -> run.retiredUs() != null);
    assertThat(offencesIfMoved(workload, record, run -> run.id().equals("n1"), -8))
        .contains(Offence.MEMBERS);
    assertThat(offencesIfMoved(workload, record, run -> run.run() == 1, 25))
        .contains(Offence.MEMBERS);
  }

  /** Judges the same answers as if some runs had started so many seconds later. */
  private static Set<Offence> offencesIfMoved(
      Workload workload, RecordFolder record, Predicate<AgentRow> which, int seconds)
      throws IOException {
    List<AgentRow> runs = record.agents().read();
    record
        .agents()
        .write(
            runs.stream()
                .map(run -> which.test(run) ? moved(run, seconds * 1_000_000L) : run)
                .toList());
    Set<Offence> offences = Judge.judge(workload, record).offences().keySet();
    record.agents().write(runs);
    return offences;
  }

  private static AgentRow moved(AgentRow run, long byUs) {
    long atUs = run.startedUs() + byUs;
    return new AgentRow(run.id(), run.run(), atUs, atUs, atUs, null, null, null);
  }
}
