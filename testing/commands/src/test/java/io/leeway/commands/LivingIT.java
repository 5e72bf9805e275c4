package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Change;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Real servers join by a token, are relabelled, say goodbye and crash, and every answer is checked.
 */
class LivingIT {
  @Test
  void everyChangeIsMadeAndNoPromiseIsBroken() throws IOException, InterruptedException {
    RealRun run = RealRun.of("living", LivingIT::write, 1);

    assertThat(run.verdict().examples()).isEmpty();
    assertThat(run.verdict().figures().whileMissing().usableShare()).isPositive();
    assertThat(run.record().retirements().read())
        .singleElement()
        .matches(row -> row.ackedUs() != null);
    assertThat(run.record().agents().read())
        .anyMatch(row -> row.id().equals("s1") && row.readyUs() != null)
        .anyMatch(row -> row.run() == 1 && row.readyUs() != null)
        .anyMatch(row -> row.retiredUs() != null);
  }

  /** One server is cut off from before its agent starts, so the clients must not wait for it. */
  private static Workload write(Path folder) throws IOException {
    Recipe recipe = Recipe.of(60, 30);
    Fault cut =
        Fault.ofSources(
            -RealRun.steps(600),
            RealRun.steps(630),
            Fault.Kind.CUT_SOURCES,
            Selector.of(Server.ID, List.of("s0")));
    Workload calm = Generator.write(recipe, List.of(), folder);
    List<Change> changes =
        List.of(
            new Change(RealRun.steps(8), Change.Kind.JOIN, "s1"),
            new Change(RealRun.steps(9), Change.Kind.RELABEL, "s2", Map.of("pool", "new")),
            new Change(RealRun.steps(10), Change.Kind.LEAVE, "s3"),
            new Change(RealRun.steps(11), Change.Kind.CRASH, "s4"),
            new Change(RealRun.steps(17), Change.Kind.RETIRE, "s4"));
    WorkloadFolder.write(
        folder,
        new Workload(
            calm.outline(),
            new Fleet(calm.fleet().servers(), changes),
            calm.values(),
            calm.operations(),
            List.of(cut),
            Optional.empty()));
    return WorkloadFolder.read(folder);
  }
}
