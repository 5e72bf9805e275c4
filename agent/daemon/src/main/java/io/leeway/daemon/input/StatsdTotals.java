package io.leeway.daemon.input;

import io.leeway.agent.instrument.ExactSum;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What StatsD lines have said of the names chosen for gauges, whatever their tags. Any thread. */
final class StatsdTotals {
  private record Heard(@Nullable ExactSum value, long atUs) {}

  private final Set<String> chosen;
  private final long maxSilenceUs;
  private final Map<String, Heard> gauges = new HashMap<>();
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
      gauges.put(name, new Heard(line.appliedTo(unlessSilent(gauges, name, nowUs)), nowUs));
    } else if (line.type() == StatsdLine.Type.COUNTER) {
      count(name, line.rise(), nowUs);
    }
  }

  synchronized void clear() {
    gauges.clear();
    counters.clear();
  }

  /** NaN if it has been silent too long. */
  synchronized double gauge(String name, long nowUs) {
    return valueOf(unlessSilent(gauges, name, nowUs));
  }

  /** The running total, or NaN if it has been silent too long. */
  synchronized double counter(String name, long nowUs) {
    return valueOf(unlessSilent(counters, name, nowUs));
  }

  /** A rise that makes no sense leaves the total unknown, until it starts again from zero. */
  private void count(String name, double rise, long nowUs) {
    Heard before = counters.get(name);
    if (!Double.isFinite(rise)) {
      counters.put(name, new Heard(null, nowUs));
    } else if (before == null || before.value() != null || isOld(before, nowUs)) {
      ExactSum total = before == null || before.value() == null ? new ExactSum() : before.value();
      total.add(rise);
      counters.put(name, new Heard(total, nowUs));
    }
  }

  private boolean isOld(Heard heard, long nowUs) {
    return nowUs - heard.atUs() > maxSilenceUs;
  }

  private @Nullable ExactSum unlessSilent(Map<String, Heard> kind, String name, long nowUs) {
    Heard heard = kind.get(name);
    return heard == null || isOld(heard, nowUs) ? null : heard.value();
  }

  private static double valueOf(@Nullable ExactSum sum) {
    return sum == null ? Double.NaN : sum.value();
  }
}
