package io.leeway.server;

import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.coordinator.thread.Threads;
import io.leeway.model.roster.Progress;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.protocol.time.StateMachine;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that a coordinator gets beside its own, by the cores of its process. */
final class HostThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostThreads.class);

  /** With more, the part of a beat that they share is too short to gain from them. */
  private static final int MOST_WORKERS = 7;

  private static final int MOST_EVALUATORS = 4;

  /** Each evaluator keeps its own copy of the roster, which takes time. */
  private static final int CORES_PER_EVALUATOR = 2;

  private final WorkerPool workers;
  private final EventLoops evaluatorLoops;
  private final Threads threads;

  HostThreads(MachineRunner coordinator, EventLoops loops) {
    int cores = Runtime.getRuntime().availableProcessors();
    int evaluators = evaluatorsFor(cores);
    this.workers = new WorkerPool(Math.min(MOST_WORKERS, cores - 1));
    this.evaluatorLoops = loops.more("evaluator", Math.max(1, evaluators));
    this.threads =
        new Threads(
            workers, evaluators, AnsweredQueries.FEW_QUERIES, this::start, coordinator::execute);
    LOG.info(
        "Can use {} workers and {} evaluators, on {} cores", workers.count(), evaluators, cores);
  }

  /** From three on there is one more, which starts only for the queries that share terms. */
  private static int evaluatorsFor(int cores) {
    int usual = Math.min(MOST_EVALUATORS, cores / CORES_PER_EVALUATOR);
    return usual < 3 ? usual : usual + 1;
  }

  Threads forCoordinator() {
    return threads;
  }

  @Override
  public void close() {
    workers.close();
    evaluatorLoops.close();
  }

  private Mailbox start(Function<Progress, StateMachine> maker) {
    StateMachine machine = maker.apply(Progress.IGNORED);
    MachineRunner runner = evaluatorLoops.newRunner();
    runner.execute(() -> runner.start(machine));
    return runner::execute;
  }
}
