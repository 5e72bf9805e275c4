package io.leeway.daemon.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.StatsdPort;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A program that sends StatsD, with wild amounts, changes to gauges, and some nonsense. */
final class MessyStatsd implements MessyInput {
  private static final List<String> NONSENSE =
      List.of(":-1|c", ":x|c", ":1|c|@0", ":1|c:x|c", ":1|c|#k:\u00ff");

  private static final List<String> OTHER_DIALECTS =
      List.of(":1|c:1|s", ":1|s", ",peer=10.0.0.1:8080:1|c", ":1|c|T1656581400");

  private final Wild wild;

  /** The tags of the totals that are kept elsewhere, and are sent as gauges. */
  private final List<Map<String, String>> oldTotals = new ArrayList<>();

  private final StatsdPort port;
  private final List<Map<String, String>> tagSets = new ArrayList<>();
  private final Map<Map<String, String>, Real> counters = new LinkedHashMap<>();
  private final Map<Map<String, String>, Real> gauges = new LinkedHashMap<>();
  private final List<Sample> counterHistory = new ArrayList<>();
  private final List<Sample> gaugeHistory = new ArrayList<>();

  MessyStatsd(Wild wild, SeriesStore store) {
    this.wild = wild;
    this.port = new StatsdPort(store);
  }

  @Override
  public void advanceTo(long nowUs) {
    if (tagSets.isEmpty() || wild.oneIn(40)) {
      tagSets.add(wild.labels("s" + tagSets.size()));
    }
    StringBuilder datagram = new StringBuilder();
    for (Map<String, String> tags : tagSets) {
      datagram.append(count(tags)).append(gauge(tags));
    }
    if (wild.trapsOneIn(40)) {
      oldTotals.add(wild.labels("t" + oldTotals.size()));
    }
    oldTotals.forEach(tags -> datagram.append(oldTotal(tags)));
    boolean isSpoilt = wild.oneIn(200);
    datagram.append(
        isSpoilt ? COUNTER + wild.oneOf(wild.setsTraps() ? OTHER_DIALECTS : NONSENSE) : "");
    port.receive(datagram.toString().getBytes(ISO_8859_1), nowUs);
    port.sample(nowUs);
    gaugeHistory.add(sampleOf(gauges, nowUs));
    counterHistory.add(sampleOf(counters, nowUs));
    if (isSpoilt) {
      counterHistory.clear();
    }
  }

  @Override
  public Map<String, String> origin() {
    return Map.of();
  }

  @Override
  public List<Sample> history(String metric) {
    return metric.equals(COUNTER) ? counterHistory : gaugeHistory;
  }

  @Override
  public List<Integer> standing(String metric, long nowUs) {
    return history(metric).isEmpty() ? List.of() : List.of(history(metric).size() - 1);
  }

  @Override
  public Real startOf(Map<String, String> labels) {
    boolean isOld = oldTotals.stream().anyMatch(tags -> fullLabels(tags).equals(labels));
    return isOld ? Real.of(OLD_TOTAL) : Real.ZERO;
  }

  /** Without traps the amounts are whole, so that only a wild one makes the total inexact. */
  private String count(Map<String, String> tags) {
    double amount = wild.oneIn(300) ? wild.oneOf(List.of(1e17, 1e30)) : wild.random.nextInt(9);
    if (wild.trapsOneIn(3)) {
      amount = wild.oneIn(50) ? 1.8e15 : 0.001;
    }
    boolean isSampled = wild.oneIn(5);
    counters.merge(tags, Real.of(isSampled ? 2 * amount : amount), Real::plus);
    return line(COUNTER, amount + (isSampled ? "|c|@0.5" : "|c"), tags);
  }

  private String oldTotal(Map<String, String> tags) {
    Real before = counters.getOrDefault(tags, Real.of(OLD_TOTAL));
    counters.put(tags, before.plus(Real.of(wild.random.nextInt(9))));
    return line(COUNTER, counters.get(tags) + "|g", tags);
  }

  /** A wild change is taken back in the same line, around one that must not be lost. */
  private String gauge(Map<String, String> tags) {
    int amount = wild.random.nextInt(9);
    if (!gauges.containsKey(tags) || wild.oneIn(2)) {
      gauges.put(tags, Real.of(amount));
      return line(GAUGE, amount + "|g", tags);
    }
    gauges.merge(tags, Real.of(amount), Real::plus);
    String change = wild.oneIn(5) ? "+1e100:+" + amount + ":-1e100" : "+" + amount;
    return line(GAUGE, change + "|g", tags);
  }

  private static String line(String metric, String value, Map<String, String> tags) {
    return tags.entrySet().stream()
        .map(tag -> tag.getKey() + ":" + tag.getValue())
        .collect(joining(",", metric + ":" + value + "|#", "\n"));
  }

  private Sample sampleOf(Map<Map<String, String>, Real> values, long nowUs) {
    List<Series> series = new ArrayList<>();
    values.forEach((labels, value) -> series.add(new Series(labels, value)));
    return sampleOf(nowUs, series);
  }
}
