package io.leeway.network;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.MalformedMessageException;
import io.netty.handler.codec.DecoderException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts input that was malformed, forged or replayed, or that met a bug. Logging is rate-limited,
 * so a flood cannot fill a disk.
 */
public final class MalformedInput {
  private static final Logger LOG = LoggerFactory.getLogger(MalformedInput.class);
  private static final int LINES_AT_ONCE = 5;
  private static final double LINES_PER_SECOND = 0.1;

  private final TokenBucket lines =
      new TokenBucket(LINES_AT_ONCE, LINES_PER_SECOND, Clock.SYSTEM.monotonicUs());
  private long count;
  private @Nullable RuntimeException lastBug;

  MalformedInput() {}

  public synchronized long count() {
    return count;
  }

  /** Returns the latest exception that was no refusal of bad input, if there has been one. */
  public synchronized Optional<RuntimeException> lastBug() {
    return Optional.ofNullable(lastBug);
  }

  synchronized void note(Object sender, RuntimeException problem) {
    count++;
    boolean isBug =
        !(problem instanceof MalformedMessageException || problem instanceof DecoderException);
    lastBug = isBug ? problem : lastBug;
    if (!lines.tryTake(Clock.SYSTEM.monotonicUs())) {
      return;
    }
    if (isBug) {
      LOG.error("Dropped a message from {}. Please report this bug.", sender, problem);
    } else {
      LOG.warn(
          "Refused a message from {} ({} refused so far): {}. Check that it is meant to use this port, runs a compatible version of Leeway, and has the current keys.",
          sender,
          count,
          String.valueOf(problem.getMessage()).replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
