package io.leeway.daemon.input;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What StatsD lines have said of some chosen names. Other names cost no memory. Any thread may
 * call.
 *
 * <pre>
 * name:12|g    name:+3|g    name:1|c    name:1|c|@0.1    name:1:4|c|#tags:ignored
 * </pre>
 */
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

  synchronized void onLine(String line, long nowUs) {
    String name = line.substring(0, Math.max(0, line.indexOf(':')));
    if (name.isEmpty() || !chosen.contains(name)) {
      return;
    }
    String[] fields = line.substring(name.length() + 1).strip().split("\\|", -1);
    String type = fields.length > 1 ? fields[1] : "";
    for (String text : fields[0].split(":", -1)) {
      double value = number(text);
      if (type.equals("g")) {
        // A change to a gauge that is unknown leaves it unknown.
        boolean isChange = text.startsWith("+") || text.startsWith("-");
        gauges.put(name, new Heard(isChange ? gauge(name, nowUs) + value : value, nowUs));
      } else if (type.equals("c")) {
        count(name, value / sampleRate(fields), nowUs);
      }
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

  private static double sampleRate(String[] fields) {
    for (int i = 2; i < fields.length; i++) {
      if (fields[i].startsWith("@")) {
        double rate = number(fields[i].substring(1));
        return rate > 0 && rate <= 1 ? rate : Double.NaN;
      }
    }
    return 1;
  }

  private static double number(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
