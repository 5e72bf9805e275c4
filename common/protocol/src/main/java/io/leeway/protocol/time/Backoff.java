package io.leeway.protocol.time;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Keeps a remedy that did not help from being tried again at once. The wait doubles with each use,
 * and starts afresh when the remedy has not been needed for a minute after the wait.
 *
 * @param uses how often it has been used in a row
 */
public record Backoff(int uses, long lastUsedUs) {
  public static final Backoff UNUSED = new Backoff(0, 0);

  /** Longer than a default beat, so that a beat can show whether the remedy helped. */
  private static final long FIRST_WAIT_US = 3_000_000;

  /** The longest wait is a little over three minutes. */
  private static final int MOST_USES = 7;

  private static final long RESET_US = 60_000_000;

  public boolean allows(long nowUs) {
    return sinceUs(nowUs) >= waitUs();
  }

  public Backoff usedAt(long nowUs) {
    boolean inARow = sinceUs(nowUs) < waitUs() + RESET_US;
    return new Backoff(inARow ? Math.min(uses + 1, MOST_USES) : 1, nowUs);
  }

  private long waitUs() {
    return uses == 0 ? 0 : FIRST_WAIT_US << (uses - 1);
  }

  /** A use that was stamped by a clock far ahead does not bar the remedy until then. */
  private long sinceUs(long nowUs) {
    return Math.abs(nowUs - lastUsedUs);
  }

  public void write(WireWriter out) {
    out.unsigned(uses).signed(lastUsedUs);
  }

  public static Backoff read(WireReader in) {
    return new Backoff(in.index(), in.signed());
  }
}
