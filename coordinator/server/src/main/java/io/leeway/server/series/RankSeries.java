package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** The series of each entry in a ranking. They exist only while the entry is listed. */
enum RankSeries implements MetricFamily {
  LO("The value of an entry in a ranking is at least this.", entry -> entry.range().lo()),
  HI("The value of an entry in a ranking is at most this.", entry -> entry.range().hi()),
  BEST("The best rank that an entry may have, counting from 1.", Ranked::bestRank),
  WORST("The worst rank that an entry may have.", Ranked::worstRank);

  private static final String SOURCE_LABEL = "source";

  /** An entry, and the labels of its series. */
  record Entry(Map<String, String> track, Ranked ranked) {}

  private final String metricName = "leeway_query_rank_" + name().toLowerCase(Locale.ROOT);
  private final String help;

  @SuppressWarnings("ImmutableEnumChecker") // Each function is stateless.
  private final ToDoubleFunction<Ranked> reading;

  RankSeries(String help, ToDoubleFunction<Ranked> reading) {
    this.help = help;
    this.reading = reading;
  }

  @Override
  public String metricName() {
    return metricName;
  }

  @Override
  public String help() {
    return help;
  }

  double read(Ranked entry) {
    return reading.applyAsDouble(entry);
  }

  /** An answer that is not sure of the roster has none, since its ranks promise nothing. */
  static List<Entry> entriesOf(Answer answer) {
    List<Entry> entries = new ArrayList<>();
    if (answer.reason() != Reason.CATALOG_UNCONFIRMED) {
      answer.result().ranking().forEach(one -> entries.add(entry(answer, Map.of(), one)));
      for (Answer.Group group : answer.groups()) {
        group.result().ranking().forEach(one -> entries.add(entry(answer, group.labels(), one)));
      }
    }
    return entries;
  }

  static Entry entry(Answer answer, Map<String, String> group, Ranked ranked) {
    return new Entry(trackOf(answer.query(), group, ranked.labels(), ranked.source()), ranked);
  }

  static Map<String, String> trackOf(
      String query, Map<String, String> group, Map<String, String> own, String source) {
    Map<String, String> labels = new TreeMap<>(group);
    labels.putAll(own);
    Map<String, String> track = Series.trackOf(query, labels);
    if (labels.equals(group)) {
      String name = SOURCE_LABEL;
      while (track.containsKey(name)) {
        name = ExportedLabels.EXPORTED + name;
      }
      track.put(name, source.isEmpty() ? ExportedLabels.NO_VALUE : source);
    }
    return track;
  }
}
