package io.leeway.commands;

import static io.leeway.commands.RealRun.SOURCES;
import static io.leeway.commands.RealRun.steps;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Operation;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.record.AnswerRow;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The catalog under a steady stream of writes, with real processes and a disk really emptied. */
class CatalogDiskLossIT {
  /** The members go in turn, so the one that lost its disk is later needed for a quorum. */
  private static final List<Fault> FAULTS =
      List.of(
          Fault.ofProcess(steps(6), steps(2), Kind.KILL_CATALOG, true),
          Fault.ofProcess(steps(16), steps(2), Kind.KILL_CATALOG, false),
          Fault.ofProcess(steps(24), steps(2), Kind.KILL_CATALOG, false));

  @Test
  void noAcknowledgedWriteIsLostAndAnswersAreBoundedAgain()
      throws IOException, InterruptedException {
    Recipe recipe = Recipe.of(SOURCES, 38).withWarmup(4).withQueries(200, 1, true);

    RealRun run = RealRun.of("catalog", recipe, FAULTS, 3);

    assertThat(run.verdict().examples()).isEmpty();
    assertThat(run.verdict().figures().operationsUnacked()).isZero();
    assertThat(boundedAfterTheFaults(run)).containsAll(settledByThen(run));
  }

  private static Set<String> boundedAfterTheFaults(RealRun run) throws IOException {
    long endUs = run.record().faults().read().get(FAULTS.size() - 1).endUs();
    return run.record().answers().read().stream()
        .filter(answer -> answer.status() == AnswerRow.Status.BOUNDED)
        .filter(answer -> answer.timestampUs() != null && answer.timestampUs() > endUs)
        .map(AnswerRow::query)
        .collect(toSet());
  }

  /** The queries that were put before the last fault ended, and never deleted. */
  private static Set<String> settledByThen(RealRun run) {
    int endStep = FAULTS.get(FAULTS.size() - 1).endStep();
    List<Operation> operations = run.workload().operations();
    Set<String> ids =
        operations.stream().filter(o -> o.step() < endStep).map(Operation::id).collect(toSet());
    operations.stream().filter(Operation.Delete.class::isInstance).forEach(o -> ids.remove(o.id()));
    return ids;
  }
}
