package io.leeway.agent;

import static java.util.stream.Collectors.joining;

import io.leeway.agent.JoinClient.RelayReply;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * Does for a source all that may block: it looks the relays' names up again, gets and renews the
 * key, and logs why the source is not connected. It asks the relays at the start, every five
 * minutes at most, and more often while something is wrong. It runs until its thread is
 * interrupted.
 */
final class ConnectionMonitor implements Runnable {
  private static final System.Logger LOG = System.getLogger(ConnectionMonitor.class.getName());
  private static final long TICK_MS = 1_000;
  private static final long PAUSED_TICK_US = 5_000_000;

  /** Each step of a rotation takes this long to reach every agent. */
  private static final int LONGEST_QUIET_TICKS = 300;

  private static final int LONGEST_RETRY_TICKS = 16;

  /**
   * A source without a key that its relays accept asks about this often, since only its requests
   * show a relay that it is missing.
   */
  private static final long KEYLESS_RETRY_MS = 500;

  /** Enrolment and failover take a few seconds, so only a refusal is logged any sooner. */
  private static final long WARN_AFTER_US = 5_000_000;

  private final SourceConfig config;
  private final Source source;
  private final AgentLoop loop;
  private int retryTicks = 1;
  private boolean isKeyAccepted;
  private long healthyAtUs = Clock.SYSTEM.monotonicUs();
  private String loggedProblem = "";

  ConnectionMonitor(SourceConfig config, Source source, AgentLoop loop) {
    this.config = config;
    this.source = source;
    this.loop = loop;
  }

  @Override
  public void run() {
    Repeater.untilInterrupted(this::check);
  }

  private void check() throws InterruptedException {
    long refused = loop.refused();
    boolean healthy = askRelays();
    if (config.keys() instanceof KeyFile file && file.hasToken() && !isKeyAccepted) {
      Thread.sleep(
          ThreadLocalRandom.current().nextLong(KEYLESS_RETRY_MS / 2, KEYLESS_RETRY_MS * 3 / 2));
      return;
    }
    if (!restWhile(() -> true, retryTicks, Clock.SYSTEM)) {
      return;
    }
    retryTicks = Math.min(2 * retryTicks, LONGEST_RETRY_TICKS);
    if (healthy) {
      awaitTrouble(refused);
      healthyAtUs = Clock.SYSTEM.monotonicUs();
    }
  }

  /** A refused datagram may mean that the relay has switched to a key that this source lacks. */
  private void awaitTrouble(long refused) throws InterruptedException {
    int ticks =
        ThreadLocalRandom.current()
            .nextInt(LONGEST_QUIET_TICKS / 2, LONGEST_QUIET_TICKS - LONGEST_RETRY_TICKS);
    BooleanSupplier isCalm = () -> source.isConnected() && loop.refused() == refused;
    if (isCalm.getAsBoolean()) {
      retryTicks = 1;
      restWhile(isCalm, ticks, Clock.SYSTEM);
    }
  }

  /**
   * Sleeps for up to so many ticks. Returns false if a pause ends that, in which keys may change.
   */
  static boolean restWhile(BooleanSupplier isCalm, int ticks, Clock clock)
      throws InterruptedException {
    for (int left = ticks; left > 0 && isCalm.getAsBoolean(); left--) {
      // The monotonic clock may stand still while the host sleeps.
      long beforeUs = clock.wallUs();
      Thread.sleep(TICK_MS);
      if (clock.wallUs() - beforeUs > PAUSED_TICK_US) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the source is enrolled, connected and has its current keys. */
  private boolean askRelays() {
    try {
      StatedMetrics metrics = new StatedMetrics(config.gauges(), source.series().hasInputs());
      List<RelayReply> replies = JoinClient.ask(config, metrics, Purpose.GET_KEYS);
      source.useRelays(config.lookUpRelays());
      saveKeys(replies);
      return judge(replies);
    } catch (IOException e) {
      warn(String.valueOf(e.getMessage()));
      return false;
    }
  }

  private void saveKeys(List<RelayReply> replies) throws IOException {
    for (RelayReply reply : replies) {
      KeyRing granted = reply.outcome().keys();
      if (granted != null && config.keys() instanceof KeyFile file) {
        file.replace(granted);
        LOG.log(Level.INFO, "Saved the current keys of {0} in {1}", config.id(), file);
        return;
      }
    }
  }

  private boolean judge(List<RelayReply> replies) {
    Verdict verdict = replies.get(0).outcome().verdict();
    isKeyAccepted =
        source.isConnected()
            || verdict == Verdict.ENROLLED
            || verdict == Verdict.NOT_ENROLLED
            || (isKeyAccepted && verdict.kind() == Verdict.Kind.UNAVAILABLE);
    if (verdict == Verdict.ENROLLED && source.isConnected()) {
      if (!loggedProblem.isEmpty()) {
        LOG.log(Level.INFO, "{0} is connected and enrolled", config.id());
        loggedProblem = "";
      }
      return true;
    }
    boolean lasting = Clock.SYSTEM.monotonicUs() - healthyAtUs >= WARN_AFTER_US;
    if (lasting || verdict.kind() == Verdict.Kind.REFUSED) {
      warn(replies.stream().map(RelayReply::toString).collect(joining("; ")));
    }
    return false;
  }

  private void warn(String problem) {
    if (!problem.equals(loggedProblem) && !Thread.currentThread().isInterrupted()) {
      LOG.log(Level.WARNING, "{0} is not reporting as configured: {1}", config.id(), problem);
      loggedProblem = problem;
    }
  }
}
