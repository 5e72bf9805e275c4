package io.leeway.agent;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.time.ReportTimes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The windows and offsets of dropped expressions, which go on filling for a few seconds. When a
 * query's expression is replaced, the order that adds the new one may come later, or be lost.
 */
final class DroppedWindows {
  private static final long UNDATED = Long.MAX_VALUE;

  /** When each is given up, which is counted from the first report after it was dropped. */
  private final Map<ServerExpression, Long> keptUntilUs = new LinkedHashMap<>();

  void add(ServerExpression dropped) {
    if (!dropped.looksBack()) {
      dropped.operands().forEach(this::add);
    } else if (keptUntilUs.size() < EncodedReadings.MAX_EXPRESSIONS) {
      keptUntilUs.put(dropped, UNDATED);
    }
  }

  Set<ServerExpression> windows() {
    return keptUntilUs.keySet();
  }

  /** Gives up those whose time has passed, and returns whether there were any. */
  boolean expire(long nowUs) {
    if (keptUntilUs.isEmpty()) {
      return false;
    }
    keptUntilUs.replaceAll(
        (window, untilUs) -> untilUs == UNDATED ? nowUs + ReportTimes.DROPPED_WINDOW_US : untilUs);
    return keptUntilUs.values().removeIf(untilUs -> untilUs <= nowUs);
  }
}
