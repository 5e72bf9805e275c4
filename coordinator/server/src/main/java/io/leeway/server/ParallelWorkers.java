package io.leeway.server;

import io.leeway.coordinator.evidence.Workers;
import java.util.List;

/** Runs a coordinator's jobs on its own thread and those of the JVM's common pool. */
final class ParallelWorkers implements Workers {
  /** Some tens of milliseconds' work. Dividing less would cost more than it saves. */
  private static final long LEAST_WORK_PER_JOB = 150_000;

  /** Each job visits every term, so more gain little. */
  private static final int MOST_JOBS = 6;

  private final int mostJobs = Math.min(MOST_JOBS, Runtime.getRuntime().availableProcessors());

  @Override
  public int jobsFor(long members) {
    return (int) Math.max(1, Math.min(mostJobs, members / LEAST_WORK_PER_JOB));
  }

  @Override
  public void runAll(List<Runnable> jobs) {
    jobs.parallelStream().forEach(Runnable::run);
  }
}
