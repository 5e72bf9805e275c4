package io.leeway.daemon.input;

import io.leeway.agent.instrument.ExactSum;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What StatsD lines have said of the names chosen for gauges. Any thread may call. */
final class StatsdTotals {
  /** The share of a rise that rounding its total may hide. */
  private static final double LARGEST_ROUNDING = 1e-3;

  private record Heard(@Nullable ExactSum value, long atUs) {}

  /**
   * Lines with different tags or origins are of several gauges, so none is known while another is
   * sent.
   */
  private record HeardGauge(StatsdGauge gauge, long atUs, List<?> sender, long isSharedUntilUs) {}

  private final Set<String> chosen;
  private final long maxSilenceUs;
  private final Map<String, HeardGauge> gauges = new HashMap<>();
  private final Map<String, Heard> counters = new HashMap<>();

  StatsdTotals(Collection<String> chosen, long maxSilenceUs) {
    this.chosen = Set.copyOf(chosen);
    this.maxSilenceUs = maxSilenceUs;
  }

  synchronized void onLine(StatsdLine line, long nowUs) {
    String name = line.name();
    if (!chosen.contains(name)) {
      return;
    }
    if (line.type() == StatsdLine.Type.GAUGE) {
      set(line, nowUs);
    } else if (line.type() == StatsdLine.Type.COUNTER) {
      count(name, line.rise(), nowUs);
    } else if (line.type() == StatsdLine.Type.UNREADABLE) {
      gauges.remove(name);
      count(name, Double.NaN, nowUs);
    }
  }

  synchronized void clear() {
    gauges.clear();
    counters.clear();
  }

  /** NaN if it has been silent too long. */
  synchronized double gauge(String name, long nowUs) {
    HeardGauge heard = gauges.get(name);
    return heard == null || isOld(heard.atUs(), nowUs) || nowUs <= heard.isSharedUntilUs()
        ? Double.NaN
        : heard.gauge().value();
  }

  /** The running total, or NaN if it has been silent too long. */
  synchronized double counter(String name, long nowUs) {
    Heard heard = counters.get(name);
    return heard == null || heard.value() == null || isOld(heard.atUs(), nowUs)
        ? Double.NaN
        : heard.value().value();
  }

  private void set(StatsdLine line, long nowUs) {
    HeardGauge before = gauges.get(line.name());
    StatsdGauge gauge = new StatsdGauge();
    long isSharedUntilUs = Long.MIN_VALUE;
    List<?> sender = List.of(line.tagSet(), line.origin());
    if (before != null && !before.sender().equals(sender)) {
      isSharedUntilUs = before.atUs() + maxSilenceUs;
    } else if (before != null && !isOld(before.atUs(), nowUs)) {
      gauge = before.gauge();
      isSharedUntilUs = before.isSharedUntilUs();
    }
    gauge.take(line);
    gauges.put(line.name(), new HeardGauge(gauge, nowUs, sender, isSharedUntilUs));
  }

  /**
   * A rise that makes no sense, or is lost in rounding, leaves the total unknown, until it starts
   * again from zero.
   */
  private void count(String name, double rise, long nowUs) {
    Heard before = counters.get(name);
    if (!Double.isFinite(rise) || rise < 0) {
      counters.put(name, new Heard(null, nowUs));
    } else if (before == null || before.value() != null || isOld(before.atUs(), nowUs)) {
      ExactSum total = before == null || before.value() == null ? new ExactSum() : before.value();
      total.add(rise);
      boolean hidesRise =
          rise != 0
              && total.residual().lo() != 0
              && Math.ulp(total.value()) > LARGEST_ROUNDING * Math.abs(rise);
      counters.put(name, new Heard(hidesRise ? null : total, nowUs));
    }
  }

  private boolean isOld(long heardAtUs, long nowUs) {
    return nowUs - heardAtUs > maxSilenceUs;
  }
}
