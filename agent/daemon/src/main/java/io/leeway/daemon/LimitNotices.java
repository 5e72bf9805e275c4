package io.leeway.daemon;

import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.graph.PassedLimit;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.TokenBucket;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which of the agent's limits its expressions are over. It tells the log, and lists each limit
 * among the failing inputs, which the cluster shows beside a missing server. Any thread may call.
 */
final class LimitNotices {
  private static final Logger LOG = LoggerFactory.getLogger(LimitNotices.class);
  private static final int WARNINGS_IN_A_BURST = 5;
  private static final double WARNINGS_PER_SECOND = 1 / 60.0;
  private static final int LONGEST_EXPRESSION = 300;
  private static final long REVIEW_US = 2_500_000;

  private final TokenBucket warnings;
  private final Set<PassedLimit> logged = EnumSet.noneOf(PassedLimit.class);
  private long dueAtUs = Long.MIN_VALUE;

  LimitNotices(long nowUs) {
    this.warnings = new TokenBucket(WARNINGS_IN_A_BURST, WARNINGS_PER_SECOND, nowUs);
  }

  /** Tells the listener whether each limit is passed, unless it has lately done so. */
  synchronized void review(SeriesStore store, BiConsumer<String, Boolean> listener, long nowUs) {
    if (nowUs < dueAtUs) {
      return;
    }
    dueAtUs = nowUs + REVIEW_US;
    Map<PassedLimit, ServerExpression> passed = store.passedLimits();
    logged.retainAll(passed.keySet());
    for (PassedLimit limit : PassedLimit.values()) {
      ServerExpression example = passed.get(limit);
      listener.accept("over the limit on " + limit.subject(), example != null);
      if (example != null && !logged.contains(limit) && warnings.tryTake(nowUs)) {
        String text = example.text();
        logged.add(limit);
        LOG.warn(
            "{} is unknown, because it is over the limit on {}",
            text.substring(0, Math.min(text.length(), LONGEST_EXPRESSION)),
            limit.subject());
      }
    }
  }
}
