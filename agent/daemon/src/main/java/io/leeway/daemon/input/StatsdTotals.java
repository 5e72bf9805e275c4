package io.leeway.daemon.input;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What StatsD lines have said of the names chosen for gauges, whatever their tags. Any thread. */
final class StatsdTotals {
  private record Heard(double value, long atUs) {}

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
      gauges.put(name, new Heard(line.appliedTo(gauge(name, nowUs)), nowUs));
    } else if (line.type() == StatsdLine.Type.COUNTER) {
      count(name, line.rise(), nowUs);
    }
  }

  /** NaN if it has been silent too long. */
  synchronized double gauge(String name, long nowUs) {
    return unlessSilent(gauges, name, nowUs);
  }

  /** The running total, or NaN if it has been silent too long. */
  synchronized double counter(String name, long nowUs) {
    return unlessSilent(counters, name, nowUs);
  }

  private void count(String name, double rise, long nowUs) {
    if (Double.isFinite(rise)) {
      Heard before = counters.get(name);
      counters.put(name, new Heard(before == null ? rise : before.value() + rise, nowUs));
    }
  }

  private double unlessSilent(Map<String, Heard> kind, String name, long nowUs) {
    Heard heard = kind.get(name);
    return heard == null || nowUs - heard.atUs() > maxSilenceUs ? Double.NaN : heard.value();
  }
}
