package io.leeway.agent;

import java.lang.System.Logger.Level;

/**
 * Keeps one of the agent's threads at its work whatever is thrown, since the program around it may
 * run out of heap or stack for a moment and then recover.
 */
public final class Repeater {
  /** One turn of a thread's work, which must be safe to begin again after it has failed. */
  public interface Turn {
    void take() throws Exception;
  }

  private static final System.Logger LOG = System.getLogger(Repeater.class.getName());
  private static final long PAUSE_MS = 100;

  /** A failure that lasts is logged about once a minute. */
  private static final int FAILURES_PER_LOG = 600;

  private Repeater() {}

  /**
   * Takes turns until one throws {@link InterruptedException}, or the thread is interrupted after
   * one fails.
   */
  public static void untilInterrupted(Turn turn) {
    for (long failures = 0; ; ) {
      try {
        turn.take();
      } catch (InterruptedException e) {
        return;
      } catch (Throwable failure) {
        if (!recoverFrom(failure, failures++ % FAILURES_PER_LOG == 0)) {
          return;
        }
      }
    }
  }

  /** Waits a little, and returns false if it was interrupted. */
  private static boolean recoverFrom(Throwable failure, boolean isLogged) {
    try {
      Thread.sleep(PAUSE_MS);
      if (isLogged) {
        LOG.log(Level.ERROR, Thread.currentThread().getName() + " failed, and goes on", failure);
      }
      return true;
    } catch (Throwable another) {
      // Logging needs memory too.
      return !(another instanceof InterruptedException);
    }
  }
}
