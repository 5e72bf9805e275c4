package io.leeway.daemon.otlp;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells the processes that may have taken one sender's place from its siblings. A successor did not
 * run beside it, and then started, whether before or after its last collection.
 */
final class Succession {
  private static final long NEVER = Long.MIN_VALUE;

  private final long maxSilenceUs;
  private final long firstAtUs;
  private long lastAtUs = NEVER;
  private long previousAtUs = NEVER;

  /** Its silences since then have been no longer than a live sender's. */
  private long runningSinceUs;

  /** When those started that may be taking over while it still runs. */
  private final Map<Succession, Long> successorsAtUs = new HashMap<>();

  /** When one took over, if this sender has not been heard since. */
  private long relievedAtUs = NEVER;

  Succession(long maxSilenceUs, long firstAtUs) {
    this.maxSilenceUs = maxSilenceUs;
    this.firstAtUs = firstAtUs;
  }

  void onAccepted(long nowUs) {
    runningSinceUs = lastAtUs < nowUs - maxSilenceUs ? nowUs : runningSinceUs;
    previousAtUs = lastAtUs;
    lastAtUs = nowUs;
    relievedAtUs = NEVER;
  }

  /** Takes another process of the job, whose latest collection may be its first since a start. */
  void onStarted(Succession rival) {
    long bothKnownUs = Math.max(rival.previousAtUs, runningSinceUs);
    if (rival.previousAtUs < firstAtUs || lastAtUs > bothKnownUs + maxSilenceUs) {
      relievedAtUs = rival.lastAtUs;
      // Those that start together are all heard before any of them pushes again.
      if (lastAtUs > firstAtUs + Sender.EXPORT_US) {
        successorsAtUs.put(rival, rival.lastAtUs);
      }
    }
  }

  /** Takes a process for which this one may have stood in, and which has been heard again. */
  void onReturned(Succession rival) {
    relievedAtUs = Math.max(relievedAtUs, rival.lastAtUs);
  }

  /** A process that has gone first has taken nobody's place. */
  void onForgotten(Succession rival) {
    successorsAtUs.remove(rival);
  }

  /** Returns whether a successor started at about the time of its last collection, or later. */
  boolean isRelieved() {
    return lastAtUs != NEVER && successorAtUs() >= lastAtUs - maxSilenceUs;
  }

  /** Returns when its latest successor started, or {@link Long#MIN_VALUE}. */
  long successorAtUs() {
    return successorsAtUs.values().stream().reduce(relievedAtUs, Math::max);
  }
}
