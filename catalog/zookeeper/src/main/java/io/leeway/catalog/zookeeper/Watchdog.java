package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.zookeeper.MemberStatus.Stage;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a member that has hung, so that its service starts it again.
 *
 * <p>It is a last resort, because a member that restarts must wait for any other that is away. So
 * it leaves alone a member that is idle, is copying, is cut off, or is waiting for others to elect.
 */
final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  static final long REVIEW_MS = 5_000;

  /** Reviews are counted in the place of time, so that a pause of the process is not a hang. */
  private static final int STUCK_REVIEWS = 12;

  interface Surveyor {
    StatusSurvey takeSurvey() throws IOException, InterruptedException;
  }

  private final int id;
  private final LongSupplier durableZxid;
  private final Surveyor surveyor;

  Watchdog(int id, LongSupplier durableZxid, Surveyor surveyor) {
    this.id = id;
    this.durableZxid = durableZxid;
    this.surveyor = surveyor;
  }

  /** Runs until it is interrupted, or has given the reason to stop. */
  void watch(long reviewMs, Consumer<String> stop) {
    try {
      int stuckReviews = 0;
      while (stuckReviews < STUCK_REVIEWS) {
        long before = durableZxid.getAsLong();
        Thread.sleep(reviewMs);
        // A busy member takes its survey too, which shows who answers for each of the others.
        boolean isStuck = isStuck();
        stuckReviews = isStuck && durableZxid.getAsLong() == before ? stuckReviews + 1 : 0;
      }
    } catch (InterruptedException e) {
      return;
    }
    LOG.error("Catalog member {} makes no progress. Its threads are:{}", id, stacks());
    stop.accept(
        "it has made no progress for %d s. Check its disk, and that the members reach each other's four ports, and start it again."
            .formatted(MILLISECONDS.toSeconds(STUCK_REVIEWS * reviewMs)));
  }

  private boolean isStuck() throws InterruptedException {
    try {
      return isStuckIn(surveyor.takeSurvey());
    } catch (IOException e) {
      // Only this member's own status can fail, when its disk does not keep up.
      return true;
    }
  }

  private boolean isStuckIn(StatusSurvey survey) {
    MemberStatus own = survey.statuses().getOrDefault(id, MemberStatus.EMPTY);
    MemberStatus leader = survey.leaderOfMajority().orElse(null);
    if (leader != null) {
      return !own.copies()
          && (own.stage() != Stage.SERVING || own.historyZxid() < leader.historyZxid());
    }
    // A sound member notices within seconds that its quorum has gone.
    return own.stage() == Stage.SERVING
        && survey.statuses().size() > survey.size() / 2
        && !survey.isServingIn(own.promisedEpoch());
  }

  private static String stacks() {
    StringBuilder text = new StringBuilder();
    Thread.getAllStackTraces()
        .forEach(
            (thread, frames) -> {
              text.append("\n\"%s\" %s".formatted(thread.getName(), thread.getState()));
              for (StackTraceElement frame : frames) {
                text.append("\n\tat ").append(frame);
              }
            });
    return text.toString();
  }
}
