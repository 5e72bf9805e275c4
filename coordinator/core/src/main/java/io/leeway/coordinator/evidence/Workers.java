package io.leeway.coordinator.evidence;

import java.util.List;

/**
 * Runs jobs that share nothing changeable, perhaps on several cores. The coordinator's thread waits
 * for them all, so its state still has one owner, and a simulation can run them in turn.
 */
public interface Workers {
  /** Divides nothing. */
  Workers NONE = inTurn(1);

  /** Divides any work into so many jobs, and runs them on the caller's thread. */
  static Workers inTurn(int jobs) {
    return new Workers() {
      @Override
      public int jobsFor(long members) {
        return jobs;
      }

      @Override
      public void runAll(List<Runnable> all) {
        all.forEach(Runnable::run);
      }
    };
  }

  /** Into how many jobs to divide summaries that have so many members in all; at least one. */
  int jobsFor(long members);

  /** Returns when all have ended. */
  void runAll(List<Runnable> jobs);
}
